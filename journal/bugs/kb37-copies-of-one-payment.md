# KB37: copies of one payment blocked the event loop

**Found by** a model tester, with one faulty validator of five.

**Symptom.** The faulty validator filled its lane with copies of a payment behind a gap, and forwarded it 1,000 times a second. The median latency rose to 3 s.

**Cause.** For each queued forward in each tick, the batcher searched all entries of the coin for one in its own chain. The peer chose both counts.

**Fix.** A coin with several entries also stores the newest of each chain, so the search reads at most two for each lane. Removing duplicate forwards would not suffice: rivals are as cheap as copies.

The other loops over a coin's entries, in `snow`, run once for each coin and round. Those in `gateway` and `finality` that run for each queued item have a constant limit: 16 listed entries, 32 watches, 64 credits of a witness.

**Cost.** 24 bytes for each chain with an entry of such a coin.

**Test.** `TestRivalCheckReadsNoCopyInAnotherChain`.
