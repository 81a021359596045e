# KB821: leaked keys of former validators deceive a terminal

**Open.** **Found** by a model, in the design by which [terminals follow changes](../terminals-follow-changes.md#open). A [review](../review-received-batches-and-keys.md) widened (b). It has been shown only in tests.

**Cause.** A terminal trusts the keys of the configurations that it knows, and removed keys stay valid for their own epochs.

| Trigger | Why no rule of the terminal removes it |
|---|---|
| (a) Liars and leaked keys are f+2, or 420 of 2,000, and the terminal has not heard of the change | They send what that configuration would send if it had never ended. The terminal must accept that, or fail in a network without changes. A shorter period than 7 days only moves the limit |
| (b) Over two fifths of a past configuration, and a terminal without a later state | The same: they sign an update of their own. Only a state from a trusted source tells the two chains apart |
| (c) A quorum of a past configuration, and a stored receipt or statement | The forged bytes are those that an honest quorum would have signed in that epoch |

[Safety](../../docs/safety.md#terminals) has the argument. A request with `last_epoch`, or a begun sale, bounds the epoch of its payment, and so excludes (c) as its outcome.

**Failed attempt.** For the other sales, a build rejected every receipt of an earlier configuration. By (c), that rejects the honest ones too: after any change of the validators, no archive could prove an earlier payment of such a sale, and a till that repeats a submission would never get its outcome. It was not kept.

**Prototype of an accumulator, not kept.** With all snapshot roots in a Merkle tree, the present validators could vouch for an old one, which covers (c) with a connection. Outside the validator, such a tree over 30 days of headers accepted the honest header and rejected a forged one.
It took 2 µs a checkpoint, 82 MB for whoever serves the paths, and 672 bytes in a receipt. But the header's decoder rejects its root as a further field, in version 2 and as version 3, so every released SDK would fail at the activation.
Stored receipts have no path either, so rejecting them is the failed attempt above.

**Prototype of erasure, not kept.** A validator overwrote and deleted its key file once it could stop without a seat. Two of seven validator processes left, and did so. The network was then restored from an archive's backup from before their departure.
Neither could start again, which left the bare quorum of five; a third departure would have left none. So it can lose a key that a restore needs, and it reaches no backup or standby.

**Review.** A model found that the argument holds for (a), if the terminal hears only the adversary, and for (b). It named two further partial fixes, which were not built.
Keys could evolve, which covers only later leaks, as erasure does. For (b), a recent state could ship with the genesis.

**Tests.** `TestRetiredQuorumCannotPayALaterRequest` and `TestRetiredQuorumCannotProveACurrentAccountOrCheckpoint`. Expected to fail: `TestLiarsAndTwoRetiredKeysCannotAttestBeforeAnUpdate`, `TestRetiredKeysCannotMisleadATerminalWithoutAState` and `TestRetiredQuorumCannotForgeAReceipt`.
