package promises

// checkRequests checks that at most one signature of a request is final, and that every duplicate repeats that one.
// checkAccounts finds a payment that was applied twice.
func (c *checker) checkRequests() {
	payers := map[uint32]*outcome{} // by request
	for index := range c.outcomes {
		current := &c.outcomes[index]
		if current.Request == 0 || current.firstFinal == nil {
			continue
		}
		if other := payers[current.Request]; other != nil {
			c.AddViolation(PromisePayOnce, "%s and %s are both final", other, current)
		}
		payers[current.Request] = current
	}
	for index := range c.outcomes {
		current := &c.outcomes[index]
		if current.duplicate == nil {
			continue
		}
		c.DuplicateCount++
		switch first := payers[current.Request]; {
		case current.firstFinal != nil:
			c.AddViolation(PromisePayOnce, "%s: final on validator %d and a duplicate on validator %d", current, current.firstFinal.Validator, current.duplicate.Validator)
		case first == nil:
			c.AddViolation(PromisePayOnce, "%s: a duplicate on validator %d, but no payment of its request is final", current, current.duplicate.Validator)
		case first.audited != nil && first.audited.Epoch > current.duplicate.Epoch:
			c.AddViolation(PromiseCutoff, "%s: a duplicate in snapshot %d, but checkpoint %d paid its request", current, current.duplicate.Epoch, first.audited.Epoch)
		}
	}
}
