# Review of received batches, the key file, terminals and the council

| Change | Method | Result |
|---|---|---|
| Received batches, step timeouts, the stalled freeze | Reading | No fault. A received batch enters `holdings.fetched`, so R15 verifies it and R4 logs it |
| Adoption (R21), also with received batches | Reading | No fault. A received batch is in no chain, so no honest status names it. Beyond the fault bound, a validator still votes for an adopted batch whose late verification has failed |
| The key file and the replay | 5 processes | No loss and no wrong balance |
| Terminals (R22) | Reading | Against a terminal without a stored state, over two fifths of the keys of any past configuration suffice. KB821 names only those of the genesis |
| The council | Reading, one test | In its first version, a candidate that declared itself ready just before the end of the notice voided its expulsion, and that of the other seats of the motion |

The last release created 70,000 accounts, which fill two chunks of keys. Its validators were killed and upgraded, and then killed again between the two chunks of the migration.
The key file then got flipped bits and a truncation, each on a stopped and on a running validator, and was finally deleted on all five. After each restart, 400 sampled balances were right.
A running validator exits when it reads the damage; after a truncation that is a SIGBUS that names no file.

Each of those recoveries used an image of the last release, which holds its own keys. Later, both images share the key file, so one damaged chunk invalidates both. Neither that case nor a power loss was run.
