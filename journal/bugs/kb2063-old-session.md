# KB2063: a session from before an upgrade disables the routes

**Found by** a model tester, on real processes. Three links failed in one direction during a rolling upgrade. No checkpoint formed in the 50 s after its end.

**Cause.** A peer with a session of wire version 9 got no envelope, and only an envelope could replace that session.

**Fix.** The version of a session counts only while the peer answers in it. In the finder's script, none of 100 payments was then late (one run).

**Cost.** A silent peer of version 9 gets searches, which it counts as invalid packets.

**Test.** `TestSessionOfAnEarlierProcessDisablesNoRoute`.
