# A vouch restarts the chain at the genesis

**Found by** a model in an audit, and shown by another on real processes. All five validators started on empty directories, as with unmounted volumes, and four ran `vouch --accept-lost-votes`. A payment with a receipt was gone, and its payer spent the money again.

**Cause.** The vouch did not look at the directory's checkpoint.

**Fix.** It refuses a directory without one unless it has `--restart-from-genesis`, and names that loss. Every vouch prints the checkpoint at which its directory ends.

**Not done.** A confirmation of every checkpoint number. It would break each documented recovery, and the number of an old backup looks like that of a long outage.

**Test.** `TestVouchRestartsNoChainUnasked`.
