# KB119: rivals behind a gap lacked `contested`

**Found** by a model tester. Two payments of one coin waited for an earlier one, and neither answer named the conflict.

**Cause.** Only live entries counted as rivals.

**Fix.** The gateway compares the payments that it tracks.

**Tests.** `TestRivalsBehindAGapAreContested`, `TestRivalsInThePayersWindowAreContested`.
