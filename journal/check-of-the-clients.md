# Check of the clients by reading

A model that wrote none of the code read the promises of the manual and then both SDKs, so its verdicts are model-labelled. It looked only for lost or doubled money, wrong answers and lost data:
with one lying gateway of three, a crash or an unknown outcome and its repeat, two processes at once, an outage, and a change of the validators. Each finding has a test that failed first, on fake gateways.

## Fixed

| Finding | Invariant | Rejected |
|---|---|---|
| A crash or an outage leaves up to 128 captures pending. Beyond the retention, which is 11 minutes at peak load, nothing proves that one did not apply (KB12). Each repeat left it unknown, so its fare expired. It also held one of the 128 slots: for 6 minutes in Go, and for the whole call in TypeScript | The register resolves every capture. A resumed one gets the ordinary timeout, and the checkpoint of its last epoch then ends it like a refusal | Ending at the claim `forgotten`, which one silent gateway delays. Skipping the submission, which loses the proof of a final one |
| A second reserve file opened if the only gateway that answered denied the reserve. It then signed the numbers of the first file, which loses fares and puts the rider on the deny list | A file signs only after a proof that no other one does. That exists after the first deposit, and until then the file has no deadline | Requiring the absence from all gateways: one silent gateway would block every new reserve |
| A list accepted the reference `January 2027`. Excel is known to save that as `Jan-27`, and the repeated command would pay every row again. No spreadsheet was run | A reference is the same after saving, or an error. That now covers English month names, times, formulas and signed numbers | Month names of every language, which collide with ordinary prefixes |

A rejected second file can have paid its deposit, which stays in the owner's reserve.

The TypeScript recipe of the manual then ran once, from the packed SDK, on a devnet of 5 validators without faults. The depot exited with 101 of 200 captures pending and unsent.
A repeat 35 s later captured all 200, a further one captured none, and the operator had exactly 10.00 more. That was within the retention.

## Open at that time

Both are fixed since.

- KB1301: of two first recovery records within two epochs, both are final and the earlier one counts. A client cannot list the records of an account, so it cannot prove that its own is the first.
  Requiring that the account spends no other coin meanwhile would fail for every busy account. A fix needs a change of R26.
- KB1302: the derived reference of a deposit or a key record makes the wallet return its forgotten payment for ever. A proven balance after its last epoch would allow a new reference, but a reserve or a record that the payment has not created has no proof.

## Read without a finding

| Area | Checked |
|---|---|
| TypeScript wallet | Its state machine, host, compaction and error mapping; the Go wallet's calls and results, but not its state machine |
| Reserves | The order of the reads of registers and balances, the reuse of numbers, endorsements, releases, and the attribution of losses |
| Refunds | The reservation before signing, its release, repeats, duplicates and the daily limits |
| Batches | The mapping of lines to payments, and payments that leave their group |
| Histories | Hidden or repeated rows, leaf indexes, JSON types in TypeScript, resumption, and proof files |
| Waits | Claims, receipts as a fallback, renewals, and the parsers of the usual responses. Batch certificates were not read |
