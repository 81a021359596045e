# Two faulty seats block all governance

**Found by** models: a reviewer, and then a tester on real processes.

**Symptom.** Two of ten seats kept sending valid motions of 16 KiB, each with another last epoch. No other operation applied, including their own expulsion.

**Cause.** The pool was first come, first served. A replacement kept its place, and removal compared bytes, so those two entries stayed first and filled each proposal and relay.

**Fix.** Proposals and relays are fair queues by bytes (`operationPool`). It changes no message or rule. Every validator charges the author of each valid operation of a proposal, and ranks the pool by that use plus the operation's size.
Entries are verified again for each checkpoint, lazily and in a job, because one that has become invalid would take a slot without a charge.

**Rejected.**

- Smallest first: 400 faulty seats fill the 64 slots with small operations for ever.
- Charging only what left the own pool: in a large network a validator rarely leads, and has seen none of the flood.
- Charging every signed operation: a faulty leader could repeat an honest seat's late approval, which never advances its counter.

**Limit.** A proposal has 64 slots, so 400 faulty seats still delay a small operation by up to 7 proposals for each of their counters, once. A reviewer corrected the first claim of 7 in all. One slot for each seat would let a stolen voting key hold back its operator. A restart forgets the use.

**Tests.** `TestFaultySeatsCannotExcludeTheOperationsOfOtherSeats`, `TestManyFaultySeatsDelayAnOperationByFewProposals` and `TestOnlyAValidOperationCostsItsAuthorAndOnlyOnce`.
