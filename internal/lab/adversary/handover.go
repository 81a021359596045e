package adversary

import (
	"fmt"
	"slices"

	"voltra.dev/voltra/internal/batcher"
	"voltra.dev/voltra/payment"
)

// HandOverPath is where a lying lab validator accepts the output of AppendRivals by POST.
const HandOverPath = "/lab/rivals"

// Pairer collects the rivals of double spends that arrive one at a time. The zero value is ready.
type Pairer struct{ firsts map[uint32]payment.Signed }

// Add returns the pair of a group once it has two payments.
func (p *Pairer) Add(group uint32, signed payment.Signed) (pair [2]payment.Signed, isComplete bool) {
	if first, hasFirst := p.firsts[group]; hasFirst {
		delete(p.firsts, group)
		return [2]payment.Signed{first, signed}, true
	}
	if p.firsts == nil {
		p.firsts = map[uint32]payment.Signed{}
	}
	p.firsts[group] = signed
	return pair, false
}

// AppendRivals appends a pair as two forward messages.
func AppendRivals(body []byte, pair [2]payment.Signed) []byte {
	return slices.Concat(body, batcher.EncodeForward(&pair[0]), batcher.EncodeForward(&pair[1]))
}

// DecodeRivals is the inverse of any number of AppendRivals calls.
func DecodeRivals(body []byte) ([][2]payment.Signed, error) {
	size := len(batcher.EncodeForward(&payment.Signed{}))
	var pairs [][2]payment.Signed
	for encoded := range slices.Chunk(body, 2*size) {
		first, isFirstValid := batcher.DecodeForward(encoded[:len(encoded)/2])
		second, isSecondValid := batcher.DecodeForward(encoded[len(encoded)/2:])
		if !isFirstValid || !isSecondValid {
			return nil, fmt.Errorf("pair %d is malformed: expected two forward messages of %d bytes", len(pairs), size)
		}
		pairs = append(pairs, [2]payment.Signed{first, second})
	}
	return pairs, nil
}
