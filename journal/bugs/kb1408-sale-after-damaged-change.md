# KB1408: after a damaged change file, a paid sale was not found

**Found** by a model tester on real processes. A validator restarted with a truncated `membership/1.change`, fetched it again and served, but `GET /v1/sales` omitted a final payment. The log blamed a checkpoint.

**Cause.** The indexing of earlier sales began before the change had arrived, decoded a checkpoint with the previous configuration, and ended at that error.

**Fix.** The indexing waits until the history has the configuration of the stored checkpoint. The log and the status name the file meanwhile. It has no cost.

**Test.** `TestSaleIsFoundAfterAStartWithADamagedChangeFile`.
