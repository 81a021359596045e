# KB2062: a faulty origin spends the relay budgets of honest validators

**Found by** a model tester, on real processes. With 10 validators and one bridge, a flood through the honest ones to that bridge made 66% and 33% of the payments take over 2 s.

**Cause.** A relay can authenticate only the previous hop, so it charged that one, once for each remaining hop.

**Fix.** A hierarchical fair queue replaces the budget. Its levels are the earlier hops, the last one first. Each honest relay has checked the hop before it, so a faulty validator can forge hops only below its own branch.
Later hops cost nothing, because each relay limits its own upload. None of 200 payments was then late, nor with a flood to the validators behind the bridge, which raised the median from 13 to 135 ms (one run each).

**Limit.** While k faulty validators flood through an honest one, its own envelopes get 1/(k+1) of its turns at the next relay.

**Test.** `TestFloodTakesNoShareOfAnotherOrigin`. It and `TestRelayForwardsOnlyAuthenticEnvelopes` replace the test of the budget.
