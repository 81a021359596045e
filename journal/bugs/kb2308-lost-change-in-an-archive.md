# KB2308: a lost change stayed in an archive

**Found by** a model reviewer, on real processes. A validator of a restored network took a [lost change](kb2243-lost-change-stops-a-restored-network.md) from a join URL, and copied it into its archive.
After the steps for conflicting checkpoints, the network's own change with that number was never archived. The status was healthy, and a later restore failed.

**Cause.** The archive copied every change of its validator, and accepted any intact file with the right number.

**Fix.** It copies no change that its checkpoints contradict, and replaces a file whose configuration is not that of its validator.

The first version could overwrite the archive's true change by one with a later boundary, which the reviewer saw by reading.

**Tests.** `TestRepairReplacesTheChangeOfAnotherHistory`, `TestArchiveTakesNoChangeThatItsCheckpointsContradict`.
