# KB2264: five commands always cancelled kept payments

**Found** by a model tester, on real processes. `reserve open`, `payment refund` and `set-recovery-key` voided the payments that shops held for a later submission. `refund-service run` and `rotate-key` had the same code.

**Cause.** Only `payment send` and `payment sign` had `--keep-signed`. The SDKs apply `KeepSigned` to all of these calls.

**Fix.** Each command that signs with a wallet has the flag. The default stays, because an abandoned sale must not remain chargeable ([KB10](kb10-abandoned-sale.md)).

**Tests.** `TestEachCommandThatPaysCanKeepSignedPayments`, and the refund with the key in `TestRetailCommands`. Both fail without the flag, and the second also if the flag has no effect.
