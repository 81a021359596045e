# KB1700: in an overload, a till's requests all ended at silent gateways

**Found by** a model that was fixing [KB23](kb23-congested-large-network.md). After a fault, the p99 of 20 real validators with a silent fifth stayed at 5.3 s for up to 8 s.

**Cause.** Each request of a wait changed its gateway after status 429. Silent gateways send none, so the requests collected there, and waited for the timeout of 5 s.

**Fix.** In both SDKs, the first request stays at its gateway after 429, and has the first turn of a new wait. The others rotate as before. The plateau of 5.3 s was gone in four of four runs.

**Cost.** A faulty gateway that always answers 429 holds that one request, as a silent one does.

**Tests.** `TestWaitKeepsARequestAtAnOverloadedGatewayBesideSilentOnes`, and "a wait keeps a request at an overloaded gateway beside silent ones" in TypeScript.
