# KB207: open waits delayed a browser's payments

**Found** by a model tester. In Chromium over HTTP/1.1, eight open waits raised the time of `submitPayment` from 0.2 to 2.5 s.

**Cause.** They held all six connections to each gateway.

**Fix.** In a browser, waits hold three connections to a gateway without TLS. Further ones poll.

**Cost.** Such a wait sends four requests a second to each of its gateways, and ends up to 250 ms later. Tabs do not share the count, and a TLS proxy without HTTP/2 is not detected.

**Tests.** "in a browser, waits hold three connections of a gateway without TLS" in `wait.test.js`.
