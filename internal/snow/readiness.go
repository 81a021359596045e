package snow

// readyPercent is over half, or two groups of batches would take turns and each get every second round.
const readyPercent = 60

// IsStepReady reports whether Step would now raise most of the batches that the last Step raised and did not
// decide, or whether there are none. It affects only the timing of the rounds.
func (v *Voter) IsStepReady() bool {
	risingCount, readyCount := 0, 0
	for _, epoch := range v.epochs {
		if epoch.isFrozen {
			continue
		}
		for index := range epoch.lanes {
			chain := &epoch.lanes[index]
			for _, batch := range chain.batches[chain.firstOpen:] {
				if batch.raisedTick != v.tick || batch.confidence < Voted || batch.confidence == v.beta {
					continue
				}
				risingCount++
				if batch.tally.advanceConfidence(v.config.Parameters, batch.confidence, true) > batch.confidence {
					readyCount++
				}
			}
		}
	}
	return 100*readyCount >= readyPercent*risingCount
}
