# KB290: a low `max_wait_ms` delays verified outcomes

**Found by** a model tester. With 0 at every gateway, submissions took 5.8 s; with 100, 0.4 to 2.1 s. **Open.**

**Cause.** A gateway collects attestations only while it holds the request, so the client waits for the receipt.

**Not built.** Holding the request longer would ignore the operator's limit, and refusing low values would stop configurations that 78884e1 accepts. Collecting for a later request needs its own memory limit.

**Test.** Expected to fail: `TestZeroMaxWaitLeavesTimeForAttestations`.
