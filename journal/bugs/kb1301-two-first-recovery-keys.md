# Two first recovery keys both report success

**Found by** a model in a check of the clients, and shown by another on real processes, in 18 of 20 accounts. Two devices ran `set-recovery-key` at once. Both exited 0, but only one key could replace the signer.

**Cause.** Both records are valid against the snapshot of two epochs earlier, and the first counts. A client cannot list an account's records, so it could not prove that its own was the first.

**Fix.** From wire version 10 on, the execution gives each later first record the sequence number 1, as a register keeps its value there. Both SDKs prove their record anyway, and now fail if it has that mark, before they fund the recovery key.

**Rejected.**

- A second record that does not apply. The fast path would have to agree, so the tracker, the batcher and the gateway would each need the rule.
- A proof that the account has spent no other coin meanwhile. It fails for every busy account.

**Cost.** The losing call still pays the deposit. A network keeps the bug until it activates version 10.

**Tests.** `TestSetRecoveryAccountSucceedsOnlyIfItsRecordCounts`, which was the expected failure, `TestFirstRecoveryRecordsWithoutEffectAreMarkedFromWireVersion10On`, and "of two first recovery keys, only the one that counts is reported as set" in TypeScript.
