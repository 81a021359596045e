# KB2065: a relay that drops data is drawn again and again

**Found by** a model tester, on real processes. One link was cut, and one validator of five relayed only the searches. 7% and 5% of the payments took over 2 s.

**Cause.** A random route replaced the present one every 10 s, even if that had lost nothing.

**Fix.** Only a loss causes a new route: a quarter of the data at once, or 4 packets in 10 s. The second bound removes a relay that drops only chosen packets.
In the finder's script, 8 of 1,200 payments were then late, all in the first 10 s of the load (one run).

That relay still returned while the other routes lost packets too. An echo now tells a loss of over a quarter from a smaller one.
The relays of a route with such a loss replace no route without them for 10 minutes.

**Limit.** Nothing shows a faulty relay before it has dropped data, so its first use can still delay payments for a few seconds.

**Tests.** `TestRouteWithoutLossIsKept`, `TestRelayThatHasDroppedDataIsNotDrawnAgain`.
