# KB1514: after 7 days, one stalling gateway delays each command's payment

**Found by** a model tester, on real processes: 1.3 to 2.8 s instead of 0.3 s.

**Causes.** A command first needs a recent checkpoint. The download from a second gateway waited for the stalled one, for a third of the timeout. After an outage, the client then waited for a still newer checkpoint.

**Fix.** Unless the link is slow, only downloads from the same gateway wait for each other. The first checkpoint that confirms the validators ends the query. One hedge of 300 ms remains.

**Failed attempt.** Ranking a header after its download made it look old on a slow link, and fetched a second certificate.

**Tests.** `TestStalledCertificateDelaysAPaymentByOneHedge`, and one in `updates.test.js`.
