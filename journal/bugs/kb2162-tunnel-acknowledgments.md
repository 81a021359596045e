# KB2162: acknowledgments of a tunnel fill the upload

**Found by** a model tester, on real processes. A faulty validator repeated one segment 100,000 times a second. No link was cut.

**Cause.** Each segment got an acknowledgment, without a limit and ahead of the votes. New segments of one byte did too.

**Fix.** A peer gets 100 acknowledgments a second, with a burst of 64. They are cumulative, so the one that waits covers all later segments.
In the finder's script, the validator then sent 2.3 of its 20 Mbit/s, and none of 20,000 payments was late (one run).

**Cost.** In a fast tunnel, an acknowledgment waits for about 10 ms.

**Test.** `TestSegmentFloodGetsFewAcknowledgments`.
