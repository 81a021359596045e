# Private batches fail reads

**Open. Found by** a model, in an audit of [the open leads](../correctness-checks.md#leads).

**Cause.** Not traced.

**Left to try.** A reproduction.

**Test.** None.
