# KB425: restarts keep the time floor behind

**Fixed. Found by** a model, in a [review](../review-vetoes-clocks-restore.md#findings).

**Symptom.** If most validators restarted at least once a day, the floor never made up an outage. Refusals as `expired`, releases and statements by date stayed late by it.

**Cause.** The 24 hours for which a steady clock observes a lead began again with each replica: at a start, and also at each change of the validators that drains.

**Fix.** Each report logs the period, and a start continues it with the downtime counted as zero. The replica of the next configuration takes over the clock.
A continued period knows nothing of the outage that has just ended, and alone would close that lag up to a day later than before. So a second period begins at each start.

**Cost.** A record of about 25 bytes in each epoch, with no further sync. A clock fault now also counts as unbroken if its break falls into the validator's downtime.

**Tests.** `TestTimeFloorRecoversFromAnOutageDespiteRestarts`, which was the expected failure, `TestSteadyClockOutlastsAChangeOfTheValidators`, `TestRestoredPeriodDelaysNoConfirmationOfALaterOutage` and `TestRestartsNeverPutTheSteadyClockAheadByMoreThanTheExcessOfAFault`.
