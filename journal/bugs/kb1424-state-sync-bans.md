# KB1424: a state sync banned honest peers after a change

**Found** by a model reviewer, with a unit test in which all six honest peers were banned.

**Cause.** A validator fetches no change during a state sync. An offer from a later configuration failed its verification, and counted as invalid data.

**Fix.** Such an offer is skipped without a ban, so an image that is already verified can be completed. A faulty peer can use that answer to avoid a ban, but gains no download.

**Test.** `TestOfferOfALaterConfigurationBansNoPeer`.
