package archive

// findNewestStart returns the position from which on at most maxCount candidates lie up to last, and whether one from first on precedes it.
// The index lists positions only in ascending order, so this bisects, and reads no payment.
func (a *Archive) findNewestStart(selected selector, first, last position, maxCount int) (start position, hasEarlier bool, err error) {
	start = last
	for low, probe := first, first; low <= start; probe = low + (start-low)/2 {
		candidates, err := a.listCandidates(selected, probe, last, maxCount+1)
		switch {
		case err != nil:
			return 0, false, err
		case len(candidates) > maxCount:
			low, hasEarlier = position(candidates[0])+1, true
		case len(candidates) == maxCount || probe == low:
			return probe, hasEarlier, nil
		default:
			start = probe
		}
	}
	return start, hasEarlier, nil
}
