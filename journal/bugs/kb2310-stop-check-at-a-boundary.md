# KB2310: a stop check that met a boundary hung, or named every peer

**Found by** a model tester, on real processes, at the activation of wire version 10. `node status --safe-to-stop` waited for 30 s and got status 429, or reported all peers as silent. It never said yes wrongly.

**Cause.** A change of the validators ends the surveyor, which then finished no survey, or one without replies.

**Fix.** The check ends with its configuration, and asks for a repeat.
The same tester took the index in the first line of `node status` for a seat ID, so that line now says which it is. The logs still name peer IDs.

**Test.** `TestStopCheckEndsWithItsConfiguration`.
