# Traffic at 2,000 validators

## Problem

The budget of an honest validator is 4.7 MB/s and 5,500 datagrams/s each way, with shards of 4 KB. Only `silent` met it.

A first attempt wrote the code of four options. Its measurements were lost in a shutdown of the machine, so every figure here is new.
