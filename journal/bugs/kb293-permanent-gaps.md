# KB293: a permanent gap also affects the checkpoints around it

**Found by** a model tester, each part in 2 of 2 runs. **Open;** no fix was built.

| Symptom | Cause | A fix needs |
|---|---|---|
| The checkpoint before a gap is in no range and no gap. Its payments look up as final, but have no receipt, and a statement with it is refused | Its proof is the certificate of the gap's first checkpoint | That certificate, which nobody has |
| A new archive gets nothing that another one holds between such a gap and its own start | Filling executes each checkpoint on the state before it | A transfer of past states between archives |

**Tests.** Expected to fail: both of `archive/permanent_gap_test.go`.
