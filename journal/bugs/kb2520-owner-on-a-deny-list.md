# KB2520: an owner's address on a deny list denied nothing

**Found by** a model tester, by reading, and reproduced by a test. The text of `capture` names the owner of a lost fare. An operator who added that address to the deny list got no error, and the readers went on accepting the rider.

**Cause.** A reader looked up only the address of the reserve, and a list cannot tell the two kinds of address apart.

**Fix.** The readers of both SDKs also reject a voucher whose owner is listed. `capture` still adds only reserves.

**Tests.** `TestReaderRejectsTheReservesOfADeniedOwner`, and KB2520 in `fare_requests.test.js`.
