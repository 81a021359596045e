# KB1606: a gateway's old proof marked an honest rider as dishonest

**Found** by a model tester, with the TypeScript SDK on five validator processes. The only reachable gateway replayed proofs from before a top-up, and a funded fare became `unfunded`. The Go SDK had the same rule.

**Cause.** The balance only had to follow the last epoch of the capture, which the same gateway had chosen by an old header.

**Invariant: a loss needs a current checkpoint that follows the start of the call.** The fares were signed before that start, so it holds their deposits. Without one, the result is `unknown`.

**Cost.** A depot whose clock is over 13 s wrong still captures, but reports its losses as `unknown`.

**Tests:** `TestOldProofsDenyNoRider`, `TestReserveModel`.
