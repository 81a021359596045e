# KB113: faulty peers trickled an image that only they held

**Found by** a model tester, with 60 validator processes of which a fifth was faulty.

**Symptom.** Validators that needed an image selected one of the faulty peers, who released one chunk every 12 s.

**Cause.** Every checkpoint has a valid image, and faulty peers can be over a third of the first offers. Each chunk reset the stall timeout.

**Fix.** Only images at multiples of the image interval are selected, which honest validators write too. They may have pruned an old one, so an attempt also ends
with the first chunk after 10 s if more peers lack the image than can be faulty. The next attempt asks other peers, and keeps the chunks if it selects the same image.

**Cost.** While over a fifth lacks the image, a download repeats its round of offers every 10 s.

**Tests.** `TestImageBetweenTheIntervalsIsNotSelected` and `TestTrickledImageThatHonestPeersLackIsAbandoned` in `internal/statesync`.
