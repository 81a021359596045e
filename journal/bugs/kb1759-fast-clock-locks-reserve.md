# KB1759: a fast clock locked a reserve for years

**Found** by a model tester, on real processes. With a clock ten years fast, `reserve open` with its default of 720 hours locked the money until 2037.

**Cause.** The deadline came from the device's clock, which `Open` never compared with the checkpoints that it verified.

**Invariant: no deposit or lock is signed by a clock that a certified checkpoint contradicts.** The tolerance is 27 hours, so a clock in the wrong time zone still works, and lengthens the lock by at most that.

**Test:** `TestFastClockLocksNoReserve`, and `reserve_faults.test.js`.
