# KB2065: a relay that drops data is drawn again and again

**Found by** a model tester, on real processes. One link was cut, and one validator of five relayed only the searches. 7% and 5% of the payments took over 2 s. **Narrowed.**

**Cause.** A random route replaced the present one every 10 s, even if that had lost nothing.

**Fix.** Only a loss causes a new route: a quarter of the data at once, or 4 packets in 10 s. The second bound removes a relay that drops only chosen packets.
In the finder's script, 8 of 1,200 payments were then late, all in the first 10 s of the load (one run).

**Still open.** Nothing remembers a relay that has dropped data. So it can be the first one drawn, and it returns while the other routes lose packets too.
A list of relays to avoid was not built. It needs the loss of each route, and an echo has one loss for all routes since the last one.

**Tests.** `TestRouteWithoutLossIsKept`. `TestRelayThatHasDroppedDataIsNotDrawnAgain` is expected to fail.
