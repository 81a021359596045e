# The back office

**Problem.** A shop had to poll an archive with its spending key, and got unverified rows. A statement's proofs could not be handed to an auditor.

| Question | Options | Choice |
|---|---|---|
| What a stream proves | Each payment by itself. A statement for each range of checkpoints | A statement. A receipt cannot show an omission, and one verifier then serves the export, the list, the stream and the proof file |
| When a payment is passed on | On arrival. With its complete range | With its range, so that one checkpoint number is the whole state of a consumer. The archive ends a range after about 1,000 payments, which bounds the memory of a catch-up |
| The source | Gateways, at finality. Archives | Archives. Only a snapshot proves completeness, which costs about two checkpoints. A till still uses its wait |
| The newest first | A descending search in every index run and in the earlier table. Bisection over the ascending search | Bisection, which reads no payment and adds no second search. The page is unproven, and only selects the range that is then verified |
| Read access | A key record on the ledger, which is revocable. A signed reader key | The reader key: no ledger state and no connection. A leaked grant works until it expires or the account's key is replaced |
| The proof file | A format of its own. A recording of the archive's answers | The recording. Verification repeats the export, and compares the CSV by its hash |

*Wrong guess:* the HTTP layer could stream. It counted all bytes of a response against the client's memory and had one write deadline, so a stream would have ended after some megabytes or 55 s. `httplimit.WriteEvent` limits each event by itself.

**Open.** With 2,000 validators, a range with payments carries its 77 kB certificate twice, for the balance and for the payments. By calculation, a busy shop then receives about 140 kB/s, in base64 within base64.
