# KB31: an absent leader stops payments for 35 s after a long outage

**Found** by two model testers. After an outage of 3 to 13 minutes, the first payment took 35 to 38 s if the next leaders stayed down.

**Cause.** The timeout was a function of the view number. The timer view rises while no quorum exists, and it survives a restart.

**Fix.** The timeout grows only with the views that this validator has waited through. The count starts again at each start, and when validators return after 10 s without a quorum.

| Option | Result |
|---|---|
| A lower cap | Not built. A network with slow disks or a large proposal needs the long timeouts |
| No growth while the sample shows no quorum | Not built. With a bare quorum, half of the partial samples show none, and so does a sample whose statuses wait for a slow fsync. The timeout would never grow there |
| A reset at the return | Chosen |

**Cost.** A quorum that needs validators which are silent for 10 s again and again gets no timeout above about 4 s.

**Tests.** `TestAbsentLeaderAfterLongOutageCostsBaseTimeout` (5 and 10 validators; 33 s without the fix) and `TestViewTimeoutIsResetOnlyAfterAbsence` (130).
