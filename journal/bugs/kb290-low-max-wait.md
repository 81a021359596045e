# KB290: a low `max_wait_ms` delays verified outcomes

**Found by** a model tester. With 0 at every gateway, submissions took 5.8 s; with 100, 0.4 to 2.1 s.

**Cause.** A gateway collects attestations only while it holds the request, so the client waits for the receipt.

**Fix.** A submission or an observation that names attestors can wait for 1 s at any limit, if it asks for that. A wait for a sale already had that time.
Refusing low values would stop configurations that 78884e1 accepts, and collecting for a later request needs its own memory limit.

**Cost.** A limit below 1 s does not apply to those requests.

**Test.** `TestZeroMaxWaitLeavesTimeForAttestations`.
