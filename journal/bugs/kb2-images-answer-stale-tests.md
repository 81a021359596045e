# KB2: an image answers the stale tests of others

**Found by** a model in [a review](../safety-review.md), and shown by a model tester: four of ten validators on old images, with three that had been down, forked the chain while all survivors were down. **Open.**

**Cause.** A validator must answer before its own test has ended, or a restart of all would deadlock. Above 128 validators, an image that passes can also lack reservations that it has acked.

**No rule prevents it.** The four images and the three lagging validators have the disks and messages of a quorum that stopped together at the time of the images, which must resume.
Likewise, an image of a running validator has the bytes of a crashed one. Discounting every reply after a crash stopped networks of intact disks ([KB30](kb30-unsigned-claims.md)).
It takes more than f images and liars together. A liar can send exactly what such an image sends, so the argument covers any mixture of the two.

**What changed.** An image is now also marked by its own signature in any later checkpoint that it fetches, so it stops answering as soon as one survivor is reachable, whatever reservations were lost.

**Tests.** `TestOwnSignatureInALaterCheckpointMakesADiskStale`. `TestOldImagesDoNotConfirmEachOther` is expected to fail.

**With a register.** A [fencing register](../fencing-register.md) closes this for the validators that have one. The bug stays open for the others.
