# The first wire version of a network

**Problem.** Every genesis started at wire version 9. With version 10, each new network, devnet and test would have begun with the old rules, and paused for an upgrade in its first minute.

**Choice.** Version 2 of the genesis file names `wire_version`.

**First attempt: the network ID covers it.** That changed the batchers and leaders of every seeded test. It also broke each program that computes the ID by the documented format, as seven test harnesses did.

**Now the ID omits it,** like the addresses. Terminals do not depend on it. A validator with another value computes other snapshots, so it counts as faulty, and cannot make the others accept one.
An edit on a running validator would make its log fail the replay, which looks like damage. So the data directory stores the value, and refuses another.
