package payment

// positionProbePayer is text, so nobody has its private key, and none of its coins is ever spent.
var positionProbePayer = Address([]byte("voltra/position-probe/1/no-payer"))

// NewPositionProbe returns an expired payment that nobody can sign. Attestors refuse it with the number of a checkpoint whose
// live epochs are the latest with a payment that was final before their request. nonce must be random.
func NewPositionProbe(nonce Reference) Payment {
	return Payment{Payer: positionProbePayer, Payee: positionProbePayer, Amount: 1, Reference: nonce}
}

// IsPositionProbe reports whether p has the payer of NewPositionProbe.
func (p *Payment) IsPositionProbe() bool { return p.Payer == positionProbePayer }
