package api

import (
	"errors"
	"time"

	"voltra.dev/voltra/internal/archive"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

// listArchivedMatches returns the unexpired payments of awaited among the first maxCandidateCount archived ones with its reference.
// An expired one needs the payee's authorization. A validator without an available archive has none.
func (s *Server) listArchivedMatches(now time.Time, awaited sale, input *saleInput) (matches []payment.Payment) {
	_, _ = queryArchive(s, func(served *archive.Archive) (none struct{}, err error) {
		remainingCount, nowMillis := maxCandidateCount, uint64(now.UnixMilli())
		for _, covered := range served.GetCoverage().Ranges {
			page, err := served.ListPayments(archive.Query{Address: awaited.payee, Period: covered, Reference: &awaited.reference, Limit: remainingCount})
			if errors.Is(err, archive.ErrUncompared) {
				continue // Each range is compared by itself.
			} else if err != nil {
				return none, err
			}
			for _, entry := range page.Payments {
				fields, err := entry.GetFields()
				if err == nil && fields.Payee == awaited.payee && (input.HasOtherAmounts && fields.Amount >= input.MinAmount || fields.Amount == awaited.amount) && !lane.IsExpired(fields.ExpiresAt, nowMillis) {
					matches = append(matches, *fields)
				}
			}
			if remainingCount -= len(page.Payments); remainingCount == 0 {
				break
			}
		}
		return none, nil
	})
	return matches
}
