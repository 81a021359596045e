package load

import (
	"context"
	"fmt"
	"strconv"

	"voltra.dev/voltra/internal/lab/history"
	"voltra.dev/voltra/internal/lab/monitor"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/payment"
)

// indexedPaymentCount is the number of the last applied payments that a validator knows, by docs/reference/storage.md.
const indexedPaymentCount = 10_200_000

// fetchRetained fetches a resource of a final payment from up to askedCount targets, or beyond their retention from the archive.
// It marks record as violated if those that must have the resource lack it.
func (a *auditor) fetchRetained(ctx context.Context, record *history.Payment, askedCount int, path string, value any) (isFound bool, err error) {
	first := int(record.Index) % len(a.targets)
	if isFound, err = a.fetchFromAny(ctx, first, askedCount, path, value); isFound || err != nil {
		return isFound, err
	}
	const maxRetryEpochs = 4
	isRequired, err := a.isRetained(ctx, first, uint64(max(record.Epoch, maxRetryEpochs+1)-maxRetryEpochs))
	if err == nil && !isRequired && a.ArchiveURL != "" {
		isFound, err = monitor.FetchJSON(ctx, a.httpClient, a.ArchiveURL+path, value)
		isRequired = true
	}
	if err == nil && isRequired && !isFound {
		if record.AppliedEpoch = history.NotInSnapshot; record.Audit == history.AuditNone {
			record.Audit = history.AuditNotFinal
		}
	}
	return isFound, err
}

// isRetained reports whether the targets from first on must know the payments of epoch. They keep its header for longer than those.
func (a *auditor) isRetained(ctx context.Context, first int, epoch uint64) (bool, error) {
	hasHeader, err := a.fetchFromAny(ctx, first, maxAskedCount, fmt.Sprintf("/v1/checkpoints/%d", epoch), new(payment.Checkpoint))
	if !hasHeader {
		return false, err
	}
	lastUnindexedEpoch, err := a.getLastUnindexedEpoch()
	return epoch > lastUnindexedEpoch, err
}

// findLastUnindexedEpoch returns the last checkpoint with a payment before the last indexedPaymentCount ones, or 0 if no target has its header.
func (a *auditor) findLastUnindexedEpoch(ctx context.Context) (uint64, error) {
	var paymentCount uint64
	for name := "latest"; name != "0"; {
		var proof payment.CheckpointProof
		if isFound, err := a.fetchFromAny(ctx, 0, len(a.targets), "/v1/checkpoints/"+name+"/proof?header_only=true", &proof); !isFound {
			return 0, err
		}
		header, err := ledger.DecodeHeader(proof.Header)
		if err != nil {
			return 0, fmt.Errorf("header of checkpoint %s: %w", name, err)
		}
		if paymentCount += uint64(header.PaymentCount); paymentCount > indexedPaymentCount {
			return header.Number, nil
		}
		name = strconv.FormatUint(max(header.Number, 1)-1, 10)
	}
	return 0, nil
}
