# KB1813: validators stayed isolated after every host had moved

**Found** by a model tester on real processes, as a rest of [KB1412](kb1412-lost-hosts.md). Each seat had an address on the ledger, and all hosts were renumbered at once.

**Cause.** An alternate needs one initiation that arrives. A join URL lists only certified and verified addresses, and an edited genesis file had no effect on such seats.

**Fix.** During an outage, a key's address in the genesis file is a hint too. One such key suffices if its validator is a join URL, because it then lists the others.

**Cost.** During an outage, handshakes also go to the former address of a silent peer. If no key of the genesis is left, operators must edit the addresses in `membership/peers.json`.

**Tests.** `TestEditedGenesisConnectsHostsThatHaveAllMoved`, `TestHintsReplaceNoCertifiedAddress`.
