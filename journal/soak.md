# The soak of 30 minutes

## Problem

The [first soak](state-growth.md) had a p99 over 1 s in 8 of 180 windows, and 11.2 s in the worst (KB742). The stalls had not been traced.

## The generator

It appended every result to three slices. After 27 million payments those have 4 GB, most of it in records with a pointer.
Each collection scanned them, and each growth copied them in one step that the runtime cannot preempt. The results are now in anonymous mappings until the run ends.
