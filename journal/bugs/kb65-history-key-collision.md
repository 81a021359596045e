# KB65: 16 chosen IDs hide a final payment

**Found by** a model tester, who searched 16 payments whose IDs share their first 4 bytes with a known one. That one then had no lookup, receipt or sale on any validator.

**Cause.** The history's index hashed only the stored key of 4 bytes, so its seed did not separate them, and a lookup read 16 rows at most. The index by coin had the same flaw.

**Fix.** A generation of the index holds two rows under the hash of a key, and each further one under a seeded hash of the whole ID or coin digest. Lookups have no cap.
The index is rebuilt at each start, so stored histories are repaired without a new format.

**Rejected.** Without the cap alone, each chosen ID would add a disk read to every lookup of that key. Hashing every whole field would make a start read 56 bytes for each payment instead of 8.

**Cost.** A start reads one row for each such collision.

**Tests.** `TestEveryPaymentWithASharedKeyIsFound`, `TestEveryCoinWithASharedKeyIsACandidate`.
