# Certificates, page faults and backlogs in the event loop

**Problem.** [512 real validators congested](full-scale.md#a-smaller-network-for-the-collapse) at 15,000 checkouts/s. This entry covers what their profiles show outside the counting of votes.
