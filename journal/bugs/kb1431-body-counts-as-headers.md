# KB1431: an idle gateway resets HTTP/1.1 batches

**Found by** a model tester. Once 22 connections of one address had each sent a batch of 256 payments, the gateway reset every further one.

**Cause.** Each byte of an HTTP/1.1 connection counted as incomplete headers, at 24 times its size, until the next request began. So a body held up to 1.4 MiB of the client's 32 MiB.

**Fix.** No input counts from the start of a handler until its connection is idle again. That includes the rest of a body that net/http discards. The request's own reservation covers what a route keeps.

**Cost.** None. The tester's script passes, with 64 of 64 batches.

**Test.** `TestHTTP1BodyTakesNoHeaderMemory`.
