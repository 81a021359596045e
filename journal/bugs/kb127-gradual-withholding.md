# KB127: a gateway raises its delay gradually and keeps the first rank

**Found by** a model tester, with a proxy that withheld each submission for 1% longer than the previous one. With either SDK, 31 of 32 payments then took 2.6 s.

**Cause.** The hedge delay follows the p95, so it followed that delay. The 32nd payment, a probe, took 190 ms. But the withholding gateway learned its outcome as early as the other one, and so lost no race.

**Fix.** A payment that reaches several gateways is compared with the mean of the last 16 that the best gateway had alone. If that is higher by two thirds, within 200 to 600 ms, the gateway moves to the last rank.
The TypeScript SDK now also probes a random gateway, because the second best can collude.

**Cost and limit.** Chance can demote an honest gateway, which moves the terminal to the next one. A gateway can still add up to that margin, and more until the next probe.

**Tests.** `TestGraduallyWithholdingGatewayLosesTheFirstRank`, and its counterpart in `overload.test.js`. The tester's script passes with both SDKs: the latency falls from 0.59 to 0.24 s at the first probe.
