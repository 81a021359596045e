# Processor slack with AVX2

## Problem

With 2,000 validators at 15,000 payments/s on machines with AVX2 only, a validator has 0.75 core. It took 0.54 without liars, and the [model](processor-model.md) gives 0.65 with liars and checkouts.
The slowest machines then saturate, and the network congests.
