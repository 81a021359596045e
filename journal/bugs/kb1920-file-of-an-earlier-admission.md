# KB1920: a key that returned by a handover claimed no lost reservation

**Found by** a model, in reading the code for [KB1060](kb1060-quorum-needs-a-handover.md). **Fixed.** It was shown in a unit test only.

**Cause.** A new key is stale at its first start, because it lacks the reservations that the seat's old key has acked. A start counted as the first if the directory had no reservations file of the series.
A key that had held a seat earlier in that series has one. Its replies could then let another validator's old image pass.

**Fix** (`recovery/boundary.go`). A start also counts as the first unless the disk has recovered, or was vouched for, after the key's latest handover.

**Test.** `TestNewKeyWithTheFileOfAnEarlierAdmissionIsStale`.
