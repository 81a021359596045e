# Governance: expulsion, addresses and a council

Seats could only admit, leave and replace their keys, and 2,000 operators cannot vote on each newcomer.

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

## The commands

| Problem | Choice | Rejected |
|---|---|---|
| A gateway could show another name for a seat, or claim that a leaked key was replaced | The SDK compares the state with the governance root of a certified header. That costs up to one epoch for each read | The unverified state, which was the first plan |
| Offline signing | `list --save`, any command with `--state --output`, and `submit`. The offline machine runs the ledger's own check, and prints what it signs | An unsigned operation as the file, which the offline machine could neither check nor describe |
| A join request also sets the operator key, and an online machine writes it | `rotate-key` refuses another operator key, and one that is the voting key itself | Printing the key, which nobody compares |

With real processes and epochs of 2 s, three operations took 4.6, 6.2 and 6.1 s. A devnet with the data of 583932b admitted a sixth validator through the commands, which voted 13 s after the last approval.

The first test on processes found one bug. A validator that had moved to an empty disk bound its address of the genesis, because `node init` left `transport.listen_address` empty for a loopback address. It now always sets it.
Binding again after each change of the address was rejected, because an unverified list of peers could then stop a validator.
