# KB2220: an informed reply let the old key of a handover confirm an image

**Found by** a model, by reading the argument for [handovers](../../docs/safety.md#handovers). **Fixed from wire version 10 on.** It was shown only with scripted replies.

**Cause.** An old key that lacks checkpoint B-5 can run beside its successor, so its reply must not count once certificate B exists. The argument said that an honest signer of B replies with at least B-1, after which the old key is over 4 checkpoints behind.
But where n+f is odd, that signer can be an informed validator with a stale disk, whose number can be B-2. An old key at B-6 then still counted, and an image of B-2 could pass although it had voted with the new key, the liars and the absent validators.

**Fix** (`recovery/staleness.go`). A test that needs informed replies counts no validator that is 4 checkpoints behind.

**Open at version 9,** also for an [informed old key](kb2361-informed-old-key.md). The limit was first built for both versions, and [halted a bare quorum](kb2360-lagging-voter-beside-an-informed-reply.md) beside a voter of dce93572, which stops its catch-up at that lag.

**Tests.** `TestInformedReplyDoesNotCountBesideAPossibleOldKey`, and its mutation. `TestPossibleOldKeyConfirmsNoImageBeforeWireVersion10` is expected to fail.
