# KB2061: relayed packets fill the uploads

**Found by** a model tester, on real processes. One faulty validator of five sent 2 x 44 Mbit/s along routes through the others, whose uploads had 20 Mbit/s. 16% and 36% of the payments took over 2 s.

**Cause.** A relay forwarded what any peer ordered ahead of its own votes, within a fixed budget above the capacity of its link.

**Fix.** Relaying is the last class of `egress`, so its rate falls while the link has a queue. None of 200 payments was then late, in two runs. In the second, the flood raised the median from 7 to 184 ms.

**Cost.** Relayed votes wait behind the relay's answers, down to 256 KiB/s. The rate starts at 1 MiB/s, and adapts only while the relay's replica runs.

**Test.** `TestRelayYieldsToAQueueInItsLink`.
