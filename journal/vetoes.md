# Vetoes within the fault bound

**Problem.** In a congested run of 583932b with 2,000 validator processes and 400 liars, two validators logged "this validator withholds its vote in view 1: the proposal for checkpoint 28 would reverse 1 payments that are final here".
Both named one payment, and by the order of their hosts' logs both were honest. docs/safety.md said that R16 never withholds a vote within the bound. So either that sentence was wrong, or a final payment could be reversed.

**Result.** The sentence was wrong, and no rule changed. The argument had covered *certified* proposals, and the sentence claimed it for *valid* ones. [Vetoes](../docs/safety.md#vetoes) now shows that a valid proposal can reverse a final payment in exactly two ways, and is certified in neither.

## Reproductions

`replica/veto_test.go` produces the message in both ways, with 10, 20 and 130 validators. Both scenarios also give it on 583932b. No confidence is injected, and nobody restarts.

| Case | Needs | What prevents a certificate |
|---|---|---|
| A validator passes R15, adopts the rival of a provisional entry, and is asked for its vote again. The stored result of R15 lets the proposal reach R16 | Liars that report locks on everything, a bare quorum of reports, and a leader without a lock on the winner | R15 at every holder of a lock. The test counts two signers |
| The proposal of one view makes a rival eligible by its votes. That of a later view has other reports, excludes it, and is certified. The votes are released, and the other payment becomes final in the open epoch. A validator without that certificate follows the rounds, and then reviews the first proposal | Divided votes, a failed view, and one validator whose checkpoint work is late. No liar | R9: the epoch has its certificate |

## Every caller of the check

| Caller | Reaches a reversal within the bound |
|---|---|
| Prepare vote | In both cases. At the first review R15 and R16 run in one call, so only the second case applies there |
| Commit vote | In the second case, if the superseded proposal had a checkpoint lock that the next quorum lacked |
| A leader's own candidate | In the second case. Its message says "has no valid proposal" |
| Approval | In both, without R15. It records no block reason |
| A certified checkpoint | Never. The validator would stop |

A defect in the code could give the same message, so these parts were read against the argument, and none was found: the lock budget and `FitLane` (no lock is omitted, and no vote is added), the forms of a section, the recount,
omitted and truncated exceptions of statuses, the tallies of patterns, R2 across both epochs and the freeze, `CloseRivals`, and the audit with its cache. A model did that reading, and it is no proof.

A search without a script found nothing. It had 60 simulator runs of 583932b with 30 or 130 validators, a lying fifth, 1 to 15% double spends, loss, reordering and slow checkpoint jobs.
Every honest validator compared its view's proposal with its final payments in each tick. Of 599 proposals, 23 had provisional entries, and none reversed a payment. The runs were overloaded on purpose, and 56 missed their 5 s for convergence.

## What this shows about the logged run

- **It does not show which case occurred, or that one of them did.** The proposal was not kept, and the message had neither the payment's epoch nor its rival.
- Both validators later applied checkpoint 28. They check a certified checkpoint against the same final payments and stop at a reversal, so the certified one kept that payment. The run's checker found no violation either.
- The second case fits better. Checkpoint jobs took 1.5 s on average while rounds took 140 ms, so a validator could follow the rounds with a proposal and a certificate still in its queue.
  The liars, whose reports add to every entry's votes, became honest during that checkpoint, so the views can have counted different votes. The phase's checkpoint left out 14 contested coins.
- The first guess was the first case. It fits worse: the liars' locks make nearly all losing rivals provisional at once, and the leader must then have no lock on any of their winners.

## Options

| Option | Decision |
|---|---|
| Repeat R15 at each request for a vote | No. It only replaces one reason for the same withheld vote by another, leaves the second case, and lets a leader order a check of 138,654 entries with each request |
| Repeat a signed vote without R16 | No. Beyond the bound, a survivor that has adopted a payment since should withhold it |
| Count the kinds of reversed payments in the message | Done, so that the next such line shows its case, or that it is in neither |
| Let the simulator fail only a veto of a proposal that is then certified | No. The vetoes themselves could prevent that certificate, and so hide a defect of another rule. It permits the two cases, the second only after a validator has stored the checkpoint |
