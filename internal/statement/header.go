package statement

import (
	"context"
	"time"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/trust"
	"voltra.dev/voltra/payment"
)

// headerVerifier accepts only the headers that a quorum has certified (R12).
type headerVerifier struct{ network *trust.Chain }

func convertMillis(unixMillis uint64) time.Time { return time.UnixMilli(int64(unixMillis)).UTC() }

func (v headerVerifier) verifyHeader(certified CertifiedHeader, number uint64) (*ledger.Header, error) {
	header, err := ledger.DecodeHeader(certified.Header)
	if err != nil {
		return nil, newVerificationError("header of snapshot %d: %w", number, err)
	}
	if header.NetworkID != v.network.NetworkID || header.Number != number {
		return nil, newVerificationError("the header is of snapshot %d of network %s, expected snapshot %d of network %s",
			header.Number, header.NetworkID, number, v.network.NetworkID)
	}
	if err := v.network.VerifyHeader(header, certified.Certificate); err != nil {
		return nil, newVerificationError("snapshot %d: %w", number, err)
	}
	return header, nil
}

// fetchSnapshot returns the verified header of snapshot number, and the unverified proof of the account.
func (v headerVerifier) fetchSnapshot(ctx context.Context, source Source, address payment.Address, number uint64) (*ledger.Header, []byte, error) {
	answer, err := source.ProveBalance(ctx, address, number)
	if err != nil {
		return nil, nil, err
	}
	header, err := v.verifyHeader(answer.CertifiedHeader, number)
	return header, answer.Proof, err
}
