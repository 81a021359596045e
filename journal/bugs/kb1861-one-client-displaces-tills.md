# KB1861: one client within its limits makes the gateway close waiting tills

**Found by** a model tester, on real processes, in the fix of [KB185](kb185-memory-of-many-clients.md). 6,000 tills waited over HTTP/2 and TLS, and one further address held 6,000 waits. The tills lost about 2,500 connections in 24 s.

**Cause.** The largest class yielded, and tills make that the connections, whoever has filled the limit. A connection also counted as unused from the moment its wait ended, because its last input was as old as that wait.

**Fix.** Before a connection in use is closed, any client whose requests hold more than the connections of its owner loses a request. The end of a request counts as use. Unused connections still go first.

**Failed attempt.** With the first rule alone, the tills lost 1,583 and 1,808 connections. In the second run, each was closed as unused.

With both rules, no till lost a connection or got 429 in one run, at 559 MiB resident. Another address's payments took at most 109 ms.

**Cost.** At the total limit, a client with more than a few open requests gets 429 or a reset before a till loses its connection.

**Tests.** `TestRequestsOfALargerClientYieldBeforeBusyConnections`, `TestConnectionBetweenTwoWaitsIsInUse`.
