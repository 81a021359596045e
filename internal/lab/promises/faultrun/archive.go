package faultrun

// At 300 payments/s, archiveDiskCapMiB leaves a few seconds of bundles, and a history that outlasts the 8 s between
// two rivals but not the run.
const archiveDiskCapMiB = 3

// injectArchiveGap stops one archive until every log has pruned what it missed. Only the other
// archive has those checkpoints, and it is down when the first one returns.
func injectArchiveGap(r *run) {
	first, second := r.honest[0], r.honest[1]
	waitForDiagnosis := func(validator int, code string) {
		r.waitUntil("the archive's diagnosis is "+code, 2*recoveryTimeout, func() bool { return r.fetchStatus(validator).Diagnosis.Code == code })
	}
	startFirst := interruptByKill(r, first)
	r.sleepFor(2 * faultTime)
	startSecond := interruptByKill(r, second)
	startFirst()
	waitForDiagnosis(first, "archive_gap")
	r.holdFault(0, startSecond)
	waitForDiagnosis(first, "healthy")
	waitForDiagnosis(second, "healthy")
}
