# KB33: a validator with a longer tick served an old balance

**Found by** a model tester, on real processes.

**Symptom.** With a tick of 100 ms among peers with 20 ms, and 200 ms of lost traffic, 46 of 90 reads lacked a payment that had been final for over 1 s.

**Cause.** A status repeats a lock for three of its sender's rounds. The reader took it for complete within three of its own ticks.

**Fix.** Each status states the time for which it repeats locks. The reader compares that with the difference of two readings of the sender's clock,
so neither its own tick nor the error of its clock bound matters. Sending the tick in the lease ack was rejected, because late rounds can be less than a tick apart.

**Cost.** One byte in each status (wire version 6).

**Tests.** `TestReaderWithALongerTickServesNoOldAccount` in `internal/replica`, and the mutations `R13 clock`.
