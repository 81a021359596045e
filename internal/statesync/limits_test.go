package statesync

import (
	"testing"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/wire"
)

func TestWireLimitsHoldTheLargestMessages(t *testing.T) {
	const headerBytes = 32
	for kind, sizeBytes := range map[wire.Kind]int{kindOffer: maxOfferBytes, kindChunk: ledger.MaxChunkSize} {
		if spec := kind.GetSpec(); spec.Request != kind-1 || spec.MaxBytes < headerBytes+sizeBytes {
			t.Errorf("kind %d has %+v, expected a limit above %d bytes", kind, spec, sizeBytes)
		}
	}
}
