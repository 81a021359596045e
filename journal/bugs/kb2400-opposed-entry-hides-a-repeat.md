# KB2400 and KB2401: a gateway omitted `repeat` after an entry that it had opposed

**Found** by a model tester, on five validator processes. **The wrong answer is fixed, and a delay remains.**

| Bug | Trigger | Second requests without the mark: before, after |
|---|---|---|
| KB2400 | A payment is submitted 70 ms before its expiry, and reaches a distant gateway after it | 20 of 40, and 0 of 40 each by submission, wait and command |
| KB2401 | The wall clock of one validator steps beyond the expiries, so that it opposes every entry for 6 s | 136 of 210 waits, and 0 of 210 each by wait and submission |

**Cause.** A validator never adopts an entry that it has opposed, although the others can decide it. That payment, and those that need its coin or its credit, became final there by the checkpoint. Without a silence, they got that time.

**Fix** (`replica/opposed_entries.go`). Such a payment is dated by the arrival of its entry. Until that epoch's checkpoint, a payment of an account that it changes is dated by its decision, and passes that on to its payee. No vote changes, and every wire version has the fix.

**Cost.** Both times follow the payment's first submission, so that call gets no false mark. A later call can get it while the payment still waits at the other validators too.

**What remains.** That gateway still answers for those payments only after the checkpoint: 7 to 11 of the payer's 14 to 18 next payments took over 2 s there, as 7 of 15 did before. A model tester also saw 503 `not_ready` there for 39 of 46 resubmissions of the opposed, final payment ([KB2532](kb2532-early-freeze-omits-repeat.md)). That was not traced, and has neither an attempted fix nor a test of its own.
A fix must let a validator adopt an entry that it has opposed. That changes a safety rule, and was not built.
If the expiry divides the votes, the entry holds its coin at every validator. The tester saw 25 of 193 next ranged payments take over 2 s, and up to 7 s, in one run. Five replicas in virtual time show that delay with three votes, and not with five. A [margin at the batcher](kb2404-expired-entry-fails-reads.md) was built for KB2404, and not kept.

**Tests.** `TestOpposedPaymentAndItsDependentsAreDatedBeforeTheirCheckpoint` and `TestPaymentThatAnOpposedEntryDelaysIsARepeatOnlyForALaterRequest`. `TestSuccessorOfAnOpposedPaymentNeedsNoCheckpoint` and `TestDividedVotesAtAnExpiryDelayNoLaterPayment` are expected to fail.
