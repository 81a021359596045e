# The pace of checkpoints

**Problem.** With 2,000 real validators, checkpoints took up to 12 s and views failed in a row. Longer epochs then enlarged the next execution.
While the rounds stall, a payment waits for up to two checkpoints, so a p99 of 2 s needs one about every 0.75 s.

**Method.** All figures are from the simulator with continental delays, unless they say otherwise. A temporary trace gave the time of each step at each validator.

```sh
common='--validators 130 --wallets 20000 --warm-up 1s --timeout 8s'
voltra-lab simulate $common --checkout --validators-per-machine 8 --processor avx2 --slowdown 1.6 --rate 100 --seconds 10 \
  --fault partition,at=2s,for=8s,targets=30%                                                     # 30% cut off
voltra-lab simulate $common --rate 30 --seconds 10 --fault partition,at=2s,for=8s,targets=38%   # 38% cut off
voltra-lab simulate $common --rate 30 --seconds 24 --fault kill,at=2s,for=24s,targets=0-32      # 33 stopped
```
