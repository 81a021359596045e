# Hundreds of millions of created accounts

## Problem

Every full-size figure had all accounts in the genesis, but real accounts are created by payments. A soak of 583932b with 40 million created accounts showed:

- Each image had 1.4 GB, because it repeated every key. At 50 Mbit/s and a cap of 3 GiB, peers pruned it before its download ended, and the next download began at zero.
- A restart took 19 s, of which 12.4 s opened the directory.
- All validators doubled their key table in the same checkpoint, for 2 s at 50 million keys.
- 200 million accounts took 12.2 GiB of private memory, and two images exceeded the default disk cap.

## Where the keys are

A complete chunk of 32,768 created keys never changes, and every later manifest has its hash. The rejected options were compared by argument only.

| Option | Verdict |
|---|---|
| A store of all chunks by hash | Needs reference counts and compaction. At peak load every chunk of accounts changes between two images, so only keys would be shared |
| Append keys to a file in each checkpoint | A further fsync on the path of a checkpoint, and a further tail to recover. The log already has those keys |
| A mapped cache beside complete images | Saves memory, but no disk and no download |
| **Complete chunks in one file, written with the images** | Chosen. The manifest verifies it, so it needs no header, checksum or recovery step. An earlier image is one that needs nothing from it, so nothing has to be converted |

The price is that both images now depend on one copy of the keys. Damage to it costs a state sync of the accounts and of the damaged chunks, where the older image used to suffice.

The state reads those chunks through a mapping of the file. Its pages can be evicted and read again, so a verification at the start is not enough: a damaged key would make an account look absent.
Each cache line of two keys therefore has a 4-byte checksum in private memory, and a mismatch stops the process.
