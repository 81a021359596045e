# Telling a torn tail from damage

## Problem

R4 makes the write-ahead log the memory of every vote. After a power loss its end is garbage, which is normal. If the same
garbage is a corrupted or truncated *synced* record, the validator has forgotten a vote. Both errors are costly: damage that is
taken for a torn tail breaks R2, and a torn tail that is taken for damage marks every disk stale after a general power loss, so
that the network waits for its operators.

## Options

| Option | Fails when | Verdict |
|---|---|---|
| Stop at the first bad checksum | Any corruption looks like the end | Unsafe |
| Look for a valid frame after the bad one | Unsynced blocks persist out of order (false stale); the file is truncated (missed) | Both errors |
| Write the end offset with the data, under one fsync | The offset persists and the data does not | False stale. As a mutation, it fails the crash test |
| Data, fsync, offset, fsync | Never | Doubles the fsyncs on the latency path; not built |
| **Data, fsync, then the offset without a sync** | The last fsync's records are damaged *and* power is lost before the next | Chosen |

The offset is in the file's header, so truncation and a zeroed tail are caught too. The logs and the images use the same
segment format, so there is one scanner and one set of crash rules.

The log is six files that are reused in place, so a missing file is always damage and rotation needs no rename or extra fsync.
Each header names the highest epoch of the earlier segments and the newest stored checkpoint. With those, recovery proves that it
has every live record, and that the checkpoint log was not lost or rolled back beneath it.

`BenchmarkSync`, 75 KB a tick, one run on a busy machine:

| Layout | p50 | p99 |
|---|---|---|
| Growing file | 595 µs | 1,843 µs |
| Reused slots | 268 µs | 732 µs |

Pebble's `record` package and tidwall/wal were not tried. We need random reads, a header of our own and an injectable file system
in one format.

## What the tests found

- A crash before each of 417 writes, with 0%, 50% and 100% of the unsynced blocks kept, never loses an acknowledged write and
  never sets the stale mark.
- Five mutations checked the tests. Four failed them at once: no offset, the offset before the fsync, reusing a slot one epoch
  early, and no fsync at start. Removing the stored-checkpoint check passed, because in every test a reused slot revealed the lost
  log anyway. A case from before the first reuse now covers it.
- Recovery must itself fsync. A killed process leaves records in the page cache, the next one acts on them, and a later power loss
  would take them back. The tail is written again first, since after a failed fsync the kernel can mark unwritten pages clean.
- Wrong guess: pruning at the end of a start is enough for a full disk. Replay writes the history entry that the full disk had
  refused, so a lowered cap never got its turn. Pruning now also runs before the replay.

## Disks that return EIO

Real validators, one run each. The first three rows shut down an ext4 loop device under the process, and the others inject the error into system calls on the existing files.

| Fault | Data directory | Archive |
|---|---|---|
| All I/O fails while running | Exit 1 with the path, within 7 s | The same |
| All I/O fails at the start | Exit 1 with the path | The same |
| The next start, on the remounted disk | Intact, and votes after 4 s | Healthy, without a gap |
| Only fsync fails | Exit 1 with the path | Exit 1 with the directory |
| Only reads fail, at the start | Marked stale, then exit 1 with the path | Exit 1 with the path |
| Only reads fail, while running | It votes on, logs the path, and serves no such data | Not reached: a query was answered without an error |

None hung, so nothing changed.
