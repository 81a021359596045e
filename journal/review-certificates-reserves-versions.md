# Review of batch certificates, reserves, versions and renewals

A model that wrote none of this code read each rule, its argument and its code, recomputed the bounds, and ran the named mutations. The verdicts are model-labelled.
Most are by reading. The table says where a test or a run supports one.

## Defects

| Change | Defect | Evidence | State |
|---|---|---|---|
| cfb16226, expired provisional entries (R15) | A halt. After the documented vouch for 2 of 10 validators, a final and expired payment had at most f votes. Survivors without a lock rejected it, and those with one vetoed its omission. The author's test vouched for all, so no quorum needed a survivor | A replica test, which passes without registers | Fixed by 69263cf6: a report states lost votes |
| 4366002a, batch certificates (R23) | A wrong answer in TypeScript. The epoch 2^64 + 4096 is exact as a double, and was hashed as 4096. So a gateway could move an old payment after the start of a sale | The conversion was run; no end-to-end test | Fixed by b3a44a77 |
| 751f11a1, renewals (KB9) | An empty list counted as "unpaid". At peak load the index holds 267 s, which is less than the default lifetime of a request. A request without an expiry was renewed at once | A test for the second | Fixed by bab6c0a8 |
| The design of key records (R26) | "First" and "latest" went by account index, and one checkpoint assigns those by key bytes. A thief could have ground a record that precedes a final one | Reading | Fixed before the code landed |
| 957a3fec, fares | A completion above the captured amount was no reported loss. An absent deadline register, which has no proof, allowed a second reserve file | Reading | Fixed by 32b27722 |
| abc43d87, lists of payments | A reference of 32 decimal digits was hex. A spreadsheet saves it as a shorter number, so a repeated command paid the row again | Both forms were parsed | Fixed by 1aacf820 |
| The design of handovers (R20) | A validator without the change can verify later certificates with the old keys, and so reserve beyond what a new key claims as lost. Validators that lag could wait for each other's replies | Reading | Fixed before the code landed |
| The HTTP/2 server | `Flush` did nothing, so an account's event stream sent nothing until the client sent a frame | A test | Fixed by 3b1057df |
| 68df86a5, the TypeScript wallet | After a failed write that had reached the disk, `signPayment` said that no payment was signed. `resumePayments` could still submit it | Reading | Fixed by 751e2536 |
| 90a4f631, admission | The requests of a pause get status 429 | [The promise check](check-of-wire-version-9.md) | Fixed by 75d231a0 |

## No defect found

| Change | What was checked |
|---|---|
| R23, the argument | 2^-145.9, 2^-137.9 and 2^-107.1 are right, and 10,000 validators give 2^-131.1. With 400 liars a committee lacks 122 honest members with probability 6e-9, and with 30% absent 1.7%. Assumption 2 is stronger than before: 122 keys that are corrupted within an hour deceive every terminal |
| R23 in Go | Domains, distinct signers, the exclusion at the proven index, the draw, and R4. 26 mutations |
| R25 and R26, e9d5d4de | Every field with an effect is in the ID. The audit of R16 uses the same execution as R10. The release time cannot overflow. 39 mutations. *Wrong guess:* a void with a forged `payee_signer` does not stop the payment; the gateway declines it |
| R24 and R22, 027aff8e, c2a88af0, 0b6616da | The claimed epoch bounds each attestation from above, and the start from below. f+2 never exceeds the honest members of a quorum. 12 mutations |
| Handovers (R20), the code | No two adjacent epochs have votes of both keys. A reply counts only from checkpoint B-5 on, where the old key has stopped. A sample of epoch B is revealed at checkpoint B-11, after the change is scheduled. 84 mutations of R20 |
| Steps between rounds, 84769eac and its successor | A step needs the permission to vote, and is logged before its status. Such a status repeats every lock of its window, with a round to spare. Received batches count only toward a first vote |
| Streams and histories of an archive | Each segment is proven between two consecutive certified balances, and a grant needs the present signer. A lying archive can only delay a follower |
| The age of a stall, 00a40ee3 (R13) | The f+1 earliest times include an honest one, and the wait of the stale test is unchanged |
| Slow views, attestors and parity in an outage, and the window of a lane | They change no vote rule or threshold. A leader can now propose twice in one view, but followers vote once. Their measured gains were not checked |
| The normal path of a disk that is ahead (R13) | It only delays the first vote, by at most one checkpoint within the fault bound |
| Refunds, abc43d87 | The sale ID covers the payer, the payee and the amount, and an amount is reserved before it is signed |
| Wire versions, d12f6db7 | A member without the active version stores no checkpoint. The version of a peer is stored before its session is confirmed, which matters once a frame depends on it |
| Motions, 909df370 and e730a8e4 | Encodings, counters and the separate effect of each entry. Two peers can list one transport key, but the MAC covers both peer IDs and the header, so no handshake can be relayed or reflected |
| The drain, 34ee7b8c, 1e70ccd7, f8a8cba5 | They change only times, or withhold votes |
| KB713, 82fb3125 | No other reader of the log inspects a scoped record. `holdAnswers` ignored `KindScoped`, which only delayed requests, and is fixed |
| Roots that a replay takes from the history | With an image every 12 checkpoints, 2,136 power losses at each write and 12,746 further ones during their recoveries lost nothing, and the account proofs of the last two snapshots verified. That test takes 83 s, and was not kept |

## Changed tests

| Test | Against its earlier version |
|---|---|
| Goodput of `sustained-lanes` | Stricter: it keeps 80% of the measured capacity, and adds 90% of the caps |
| Three tests of load shedding | **Weaker by three rounds, or 150 ms.** That is the documented rule, and no promise names the time |
| `TestViewTimeoutFollowsTheLastViewWithAProposal` | As strict: exact values, for one more view |
| `TestRecoveryTimeDoesNotGrowWithDowntimeOfStaleHolder` | As strict: it skips the count of views only if the checkpoint has already formed |
| Three tests of R18 | As strict for votes, but two no longer tell a suspended entry from an opposed one. Five mutations are detected |
| `TestRangedPaymentLeavesAnExactOneItsCoin` | **Weaker:** it now selects fixed rounds, and fails without them. A small network seals the ranged payment at once, so an exact one that arrives later in that tick is refused |
| Three other tests that select fixed rounds | As strict |
| KB210 | As strict. One test now supplies the result of a probe, which a replica test covers |
| KB23 | Stricter: eight seeds instead of one. The remaining expected failure has fixed costs |
| Migration of an archive | Stricter: both earlier versions, a crash at every write, and files of two releases |
