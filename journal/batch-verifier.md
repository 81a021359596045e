# Batch signature verification with AVX-512 IFMA

## Problem

Every validator verifies every payment. curve25519-voi takes 12 to 19 us a signature in large batches, so 15,000 payments/s
use the whole budget of 0.25 core. The target was at most 5 us, at least 3 times faster than voi, and exactly the same set of valid signatures.

## Result

Microseconds a signature, before (bb6183f) and after (14c744c), in three alternating runs of
`go test ./internal/edverify -run - -bench . -benchtime 250ms -cpu 1`. Zen 5, 32 vCPUs shared with other work (load average 40 to 50).

| Batch | voi | IFMA | Ratio of medians |
|---|---|---|---|
| 2 | 31.6, 32.9, 28.7 | 25.8, 19.7, 20.0 | 1.6 |
| 4 | 23.7, 26.6, 22.4 | 14.4, 10.7, 10.9 | 2.2 |
| 8 | 22.2, 20.8, 19.0 | 8.5, 6.4, 6.4 | 3.2 |
| 16 | 18.9, 20.1, 19.2 | 5.9, 4.3, 4.3 | 4.5 |
| 64 | 19.4, 17.4, 16.5 | 3.5, 2.5, 2.6 | 6.8 |
| 96 | 18.2, 17.5, 15.6 | 3.0, 2.3, 2.3 | 7.6 |
| 200 | 16.9, 16.3, 13.8 | 2.0, 2.0, 2.0 | 8.2 |
| 1,201 | 14.1, 14.2, 12.1 | 1.6, 1.5, 1.6 | 9.1 |
| 2,000 | 13.4, 14.0, 11.7 | 1.5, 1.4, 1.6 | 8.9 |

A call costs about 35 us plus its signatures, so one signature stays with voi (37 us against 46 in one run). A call allocates nothing
once its pooled workspace exists.

**Processors without IFMA gained nothing.** The comparison was meant to run on an idle machine, which turned out to have no IFMA: both commits took 19 to 21 us
at 200 signatures. A second such machine was a Zen 3 with AVX2 only. There 15,000 payments/s need 0.3 core for signatures. The same design with four AVX2 lanes
came later; see [cpu.md](cpu.md). [payment-pipeline.md](payment-pipeline.md) has the later changes: groups of batches, cached keys and faster kernels.

## Design

**One window in each lane.** The obvious layout gives each lane its own signature and table (Straus): by count about 110 field
multiplications a signature, at any batch size. The bucket method needs fewer, but 8 signatures in 8 lanes can hit the same bucket. Instead, one point is
broadcast to all lanes, and each lane handles another 16 bits of its scalar, with buckets of its own. There are no conflicts and no sorting, and large batches
need 42 multiplications a signature. By count Straus would be somewhat better below about 60 signatures; it was not built, to keep one algorithm.

The first plan gave each vector 8 adjacent windows. Then windows of different widths give the lanes different weights in each vector, and the vectors cannot be
combined in parallel. Fixing each lane to 16 bits solved that, and one `VPMOVZXWQ` extracts the digits.

Window widths, by the best of 150 runs for one 128-bit half of the scalars (us):

| Terms | 2 x 8 | 2,2,3,3,3,3 | 3,3,3,3,4 | 4 x 4 | 5,5,6 | 8,8 |
|---|---|---|---|---|---|---|
| 5 | 9.6 | **9.3** | 9.8 | 11.3 | 19.3 | 70 |
| 17 | 20.6 | 17.5 | **16.6** | 16.7 | 23.0 | 72 |
| 65 | 63 | 49 | 43 | **37** | 38 | 80 |
| 401 | 371 | 279 | 236 | 191 | **154** | 159 |
| 2,048 | 1,878 | 1,412 | 1,181 | 945 | 722 | **552** |

One bucket addition of 8 lanes takes 112 ns, with the transposition in and out.

**Points are stored as Y+X, Y-X, Z, T.** IFMA reads 52 bits, and the sum of two reduced 51-bit limbs can just exceed that, so every sum needs a carry before it is
multiplied. Products therefore stay uncarried through the sums that follow, and each factor is carried once.

**The coefficient is drawn as signed digits:** 128 random bits minus a constant. It still has 2^128 values and needs no extra window for a carry.

**The rest is vectorized too.** Square roots run on 8 vectors at a time to hide latency, and SHA-512 runs in 8 lanes. Scalars use plain Go, and are reduced only below
2^254, because the cofactor clears the difference. At 200 signatures the profile is: bucket additions 45%, squarings 20%, other point operations 10%, scalars about 5%,
randomness 2%, SHA-512 2%.

## Limb bounds and tests

Every limb in memory is at most 2^51 + 2^18. `tools/asmgen` carries an upper bound with every register, and generation fails if a sum can exceed 64 bits, a difference can be
negative, a factor can exceed 52 bits, or an output can break the bound. The tests compare each kernel with `math/big` on limbs at that bound. They compare the verifier with
voi on all encodings of small order, all non-canonical y, all 64 pairs of torsion components, S + kl, and each of the 1,024 bit flips. `FuzzVerifyAll` ran 193,000 inputs without a difference.
The kernels have run on Zen 5 only; `VPMULLQ`, which multiplies by 19, is known to be slower on Intel.

avo failed to allocate registers for two reasons: it treats `VPXORQ z, z, z` as a read, and a write to the low half of a register as keeping the high half live.

## Test wallet keys

The same kernels with a table of 32 x 256 multiples derive a public key in 0.8 to 0.9 us, against 9.3 to 11.6 with voi. The table lookups depend on the seed, so this is only
for the public seeds of test wallets. 40 million keys are derived, indexed and cached in 8.2 s on 32 vCPUs.
