# Governance: expulsion, addresses and a council

Seats could only admit, leave and replace their keys, and 2,000 operators cannot vote on each newcomer. Nothing below was measured.

| Problem | Choice | Rejected |
|---|---|---|
| One seat blocked a newcomer by claiming its descriptor or transport key (KB802) | A descriptor signs its seat. Transport keys can repeat, and the handshake's MAC key binds both peer IDs | Only dropping the uniqueness check: a seat could relay its handshakes to the key's holder |
| Each new address or candidate reopens every transport | Three changes at once for each seat, then one a day | Only one a day: a mistyped address could not be corrected |
| Replays across councils | Members take unused seat IDs | Indexes in the council, whose counters would restart |
| An unverified state could show a motion's ID with other content | The decoder computes the ID from the content | Storing the digest of the proposal |
| A council could repeat a vetoed motion | A passed motion counts toward the seat limit, also after a veto | Counting only executed motions |

## KB840: a listed validator voided a motion

An action was atomic, and a due motion that had become invalid was dropped. So a listed candidate voided a council's expulsion by becoming ready just before the notice ended, and a listed newcomer voided an admission by signing a replacement for a faulty seat.
Skipping just those two errors would have left the next one, such as exhausted peer IDs. Now only the proposal is checked as a whole, and a motion that has passed applies each entry by itself.
A scheduled configuration is irrevocable, so an expelled newcomer votes until the next change. A listed seat can still make one proposal fail by leaving first, which its proposer learns at once.

## Open

**No command exists.** The plan for `voltra validator`: `list` saves the state; each other command checks its operation against that state, and either submits it or writes it to a file on an offline machine; `submit` waits until `Progress.LastOperation` is its digest.

Addresses, operator keys, expulsions and the council have only unit and mutation tests. A first change on a data directory of version 6 is untried.
