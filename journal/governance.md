# Governance: expulsion, addresses and a council

Seats could only admit, leave and replace their keys, and 2,000 operators cannot vote on each newcomer. Nothing below was measured.

| Problem | Choice | Rejected |
|---|---|---|
| One seat blocked a newcomer by claiming its descriptor or transport key (KB802) | A descriptor signs its seat. Transport keys can repeat, and the handshake's MAC key binds both peer IDs | Only dropping the uniqueness check: a seat could relay its handshakes to the key's holder |
| Each new address or candidate reopens every transport | Three changes at once for each seat, then one a day | Only one a day: a mistyped address could not be corrected |
| Replays across councils | Members take unused seat IDs | Indexes in the council, whose counters would restart |
| An unverified state could show a motion's ID with other content | The decoder computes the ID from the content | Storing the digest of the proposal |
| A council could repeat a vetoed motion | A passed motion counts toward the seat limit, also after a veto | Counting only executed motions |

## Open

**KB840.** An action is atomic, and a due motion that has become invalid is dropped. So one listed candidate voids a council's expulsion by becoming ready just before the notice ends.
By reading, one listed newcomer voids an admission by signing a replacement for a faulty seat. The fix is to mark a scheduled candidate as leaving, and to skip a descriptor whose key is in use.

**No command exists.** The plan for `voltra validator`: `list` saves the state; each other command checks its operation against that state, and either submits it or writes it to a file on an offline machine; `submit` waits until `Progress.LastOperation` is its digest.

Addresses, operator keys, expulsions and the council have only unit and mutation tests. A first change on a data directory of version 6 is untried.
