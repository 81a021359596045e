# KB232: a pruned log delayed the recovery from overlapping outages

**Found by** a model tester, on 130 validator processes. c669790 has it too, and 78884e1 does not.

**Symptom.** 39 validators stopped until the others had pruned the bundles that they lacked. Then 49 others stopped, and the 39 returned. The first payment was final after 38 s, where 30 s are promised.

**Cause.** A disk applies the bundles of its two live epochs before it takes an image (R16), unless 12 peers have pruned them. About 4 of its 12 providers could answer. The others do so only after 10 s without a certificate,
and were asked one at a time, with a timeout of 700 ms for each stopped one. So the state syncs began after 12 to 25 s, and the stalled path then took its own 10 s.

**Fix.** In a stalled network, a validator with one such answer asks another peer in each tick, until one announces the bundle. The state syncs began after 11 to 16 s, and the first payment was final after 28.8, 28.4 and 29.1 s in three runs. A model reviewer read the change, and found nothing.
Keeping the 10 s of the stalled path across a state sync would add margin, but changes R13, and was not tried.

**Cost.** After a false answer, a bundle can come from each holder that is asked within one round trip.

**Test.** `TestPrunedLogIsDetectedSoonInAStalledNetwork`, which took 30 s of virtual time without the fix.
