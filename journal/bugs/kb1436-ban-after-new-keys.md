# KB1436: one kind of key replacement lifted a ban

**Found** by a model reviewer, by reading.

**Cause.** A drain translated the banned batchers by peer ID, which new keys change. A handover kept them by index.

**Fix.** From wire version 10 on, a ban stays with the seat, because its operator chooses the new keys.

**Cost.** An operator whose key was stolen and banned does not get its lanes back by replacing it.

**Test.** `TestBanStaysWithTheSeatFromWireVersion10On`.
