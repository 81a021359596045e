# KB215: one failure excluded an archive from the search for a paid request

**Found** by a model reviewer, by reading. A second wallet file paid a request again, although its listed archive was answering again.

**Cause.** To keep a silent gateway from delaying each purchase ([KB9](kb9-second-wallet-file.md)), the wallet did not ask it for a minute after a timeout or a 404. An archive that is starting answers 404 too.

**Fix.** After a timeout, the wallet repeats the search in the background, and the first answer ends the exclusion. A 404 excludes for 1 s.

**Failed attempts.** The first version also excluded an archive whose query was cancelled because a validator had proved the payment. The next purchase then paid twice.
The second never excluded a gateway that had sent its coverage. A model reviewer showed that its failing pages then added 2 s to every purchase.

**Limit.** A purchase within 2 s of the archive's return can still omit it.

**Cost.** While the check is due, an open wallet asks up to 16 gateways once a second instead of once a minute, and a failing one up to ten times a second. [KB240](kb240-archive-delays-purchases.md) has the delays that a faulty gateway can cause.

**Tests.** `TestArchiveIsSearchedAfterAFailureInAnEarlierPurchase`, `TestSearchThatAnotherGatewayEndsExcludesNoArchive`.

**Successors.** `TestExactRequestNeedsAConfirmationAfterASkippedCoin` replaces `TestArchiveIsSearchedAfterAFailureInAnEarlierPurchase` and `TestSearchThatAnotherGatewayEndsExcludesNoArchive`. The search for another file's payments is [deleted](../wallet-state-machine.md#replaced-tests).
