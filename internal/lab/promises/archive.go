package promises

import (
	"context"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hpke"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/payment"
)

// archivedPayment is an element of GET /v1/archive/accounts/{address}/payments.
type archivedPayment struct {
	PaymentID payment.ID        `json:"payment_id"`
	Payee     payment.Address   `json:"payee"`
	Sequence  uint64            `json:"sequence,string"`
	Amount    uint64            `json:"amount,string"`
	ExpiresAt uint64            `json:"expires_at_seconds,string"`
	Reference payment.Reference `json:"reference"`
	payment.RangedFields
}

// CheckArchive checks the promises of the archive at validator against the record. It follows Finish.
func (r *Recorder) CheckArchive(ctx context.Context, validator int, report *Report) {
	var mutex sync.Mutex
	addViolation := func(promise Promise, format string, arguments ...any) {
		mutex.Lock()
		defer mutex.Unlock()
		report.AddViolation(promise, "archive at validator %d: %s", validator, fmt.Sprintf(format, arguments...))
	}
	if !r.waitUntilArchived(ctx, validator) {
		addViolation(PromiseArchive, "it does not cover checkpoints 1 to %d", r.record.AuditNumber)
		return
	}
	byPayee := map[uint32][]int{}
	for index, spend := range r.record.Payments {
		byPayee[spend.Payee] = append(byPayee[spend.Payee], index)
	}
	roots := map[uint64][32]byte{}
	for _, read := range r.record.Checkpoints {
		roots[read.Number] = read.Root
	}
	payees, proofStride := slices.Sorted(maps.Keys(byPayee)), len(r.record.Payments)/maxReceiptCount+1
	runInParallel(len(payees), func(position int) {
		payee := payees[position]
		for _, route := range []string{"/payments", "/balances/1"} {
			for _, authorization := range []string{"", r.signHistoryRequest(payee^1, payee, route)} {
				if status := r.readHistory(ctx, validator, payee, route, authorization, new(any)); status != http.StatusUnauthorized {
					addViolation(PromisePrivacy, "%s of wallet %d has status %d without its signature, expected 401", route, payee, status)
				}
			}
		}
		listed := r.listArchivedPayments(ctx, validator, payee)
		for _, index := range byPayee[payee] {
			result := r.record.summarizeAnswers(r.record.Payments[index])
			switch entries := listed[result.id]; {
			case result.firstFinal != nil && len(entries) != 1, (result.refusal != nil || result.duplicate != nil) && len(entries) > 0:
				addViolation(PromiseArchive, "%s is listed %d times", &result, len(entries))
			case result.firstFinal != nil && index%proofStride == 0:
				if err := r.checkArchivedProof(ctx, validator, index, &entries[0], roots); err != nil {
					addViolation(PromiseArchive, "%s: %v", &result, err)
				}
			}
		}
	})
}

func (r *Recorder) waitUntilArchived(ctx context.Context, validator int) bool {
	ctx, cancel := context.WithTimeout(ctx, r.config.DrainTimeout)
	defer cancel()
	for SleepFor(ctx, minProbeInterval) {
		var coverage struct {
			Ranges []struct {
				First uint64 `json:"first_checkpoint"`
				Last  uint64 `json:"last_checkpoint"`
			} `json:"ranges"`
		}
		r.sendRequest(ctx, validator, "/v1/archive", nil, &coverage)
		if ranges := coverage.Ranges; len(ranges) == 1 && ranges[0].First == 1 && ranges[0].Last >= r.record.AuditNumber {
			return true
		}
	}
	return false
}

// getResponseKey returns the key to which the archive encrypts its responses.
var getResponseKey = sync.OnceValue(func() hpke.PrivateKey {
	key, _ := hpke.DHKEM(ecdh.X25519()).GenerateKey() // It fails only in the FIPS 140-only mode.
	return key
})

func getHistoryTarget(wallet uint32, route string) string {
	return "/v1/archive/accounts/" + deriveKey(wallet).GetAddress().String() + route
}

// signHistoryRequest follows docs/reference/archive.md.
func (r *Recorder) signHistoryRequest(signer, wallet uint32, route string) string {
	seed, expiresAt, responseKey := genesis.DeriveTestWalletSeed(uint64(signer)), time.Now().Add(5*time.Minute).Unix(), getResponseKey().PublicKey().Bytes()
	text := fmt.Appendf(nil, "voltra/history/2 %s %s %d %x %s", r.record.NetworkID, deriveKey(wallet).GetAddress(), expiresAt, responseKey, getHistoryTarget(wallet, route))
	return fmt.Sprintf("Voltra %d.%x.%x", expiresAt, ed25519.Sign(ed25519.NewKeyFromSeed(seed[:]), text), responseKey)
}

// readHistory returns the HTTP status of a route under the archived account of wallet, or 0 if no valid response arrived.
func (r *Recorder) readHistory(ctx context.Context, validator int, wallet uint32, route, authorization string, result any) int {
	return retryRateLimited(ctx, func() int {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		location := r.config.APIURLs[validator] + getHistoryTarget(wallet, route)
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, location, nil)
		if err != nil {
			return 0
		}
		request.Header.Set("Authorization", authorization)
		response, err := r.httpClients[validator].Do(request)
		if err != nil {
			return 0
		}
		defer func() { _ = response.Body.Close() }()
		var encrypted struct {
			Ciphertext []byte `json:"ciphertext"`
		}
		if json.NewDecoder(response.Body).Decode(&encrypted) != nil {
			return 0
		}
		if response.StatusCode == http.StatusOK {
			body, err := hpke.Open(getResponseKey(), hpke.HKDFSHA256(), hpke.AES128GCM(), []byte("voltra/history/2"), encrypted.Ciphertext)
			if err != nil || json.Unmarshal(body, result) != nil {
				return 0
			}
		}
		return response.StatusCode
	})
}

// listArchivedPayments stops at a failed request, which leaves final payments unlisted.
func (r *Recorder) listArchivedPayments(ctx context.Context, validator int, wallet uint32) map[payment.ID][]archivedPayment {
	listed := map[payment.ID][]archivedPayment{}
	for cursor, isLast := "", false; !isLast; isLast = cursor == "" {
		var page struct {
			Payments   []archivedPayment `json:"payments"`
			NextCursor string            `json:"next_cursor"`
		}
		route := "/payments?limit=1000&cursor=" + cursor
		r.readHistory(ctx, validator, wallet, route, r.signHistoryRequest(wallet, wallet, route), &page)
		for _, entry := range page.Payments {
			listed[entry.PaymentID] = append(listed[entry.PaymentID], entry)
		}
		cursor = page.NextCursor
	}
	return listed
}

// checkArchivedProof requires that a lookup and a resubmission of a final payment say final, and that its receipt verifies.
func (r *Recorder) checkArchivedProof(ctx context.Context, validator, paymentIndex int, entry *archivedPayment, roots map[uint64][32]byte) error {
	key := deriveKey(r.record.Payments[paymentIndex].Payer)
	fields := payment.Payment{
		Payer: key.GetAddress(), Sequence: entry.Sequence, Payee: entry.Payee, Amount: entry.Amount, ExpiresAt: entry.ExpiresAt, Reference: entry.Reference,
	}
	if err := fields.SetRangedFields(entry.RangedFields); err != nil {
		return err
	}
	signed, id := key.Sign(r.record.NetworkID, fields)
	if id != entry.PaymentID {
		return fmt.Errorf("its listed fields have ID %s", id)
	}
	path := "/v1/payments/" + id.String()
	for target, body := range map[string][]byte{path: nil, "/v1/payments?wait_ms=3000": signed.AppendJSON(nil)} {
		var response payment.Response
		if status := retryRateLimited(ctx, func() int { return r.sendRequest(ctx, validator, target, body, &response) }); response.Status != payment.StatusFinal {
			return fmt.Errorf("%s has HTTP status %d and status %s, expected final", target, status, response.Status)
		}
	}
	var receipt payment.Receipt
	status := retryRateLimited(ctx, func() int { return r.sendRequest(ctx, validator, path+"/receipt", nil, &receipt) })
	read := decodeReceipt(paymentIndex, id, &receipt)
	if root, isRead := roots[read.Number]; !read.IsPathValid || isRead && root != read.Root {
		return fmt.Errorf("its receipt has HTTP status %d, and does not lead to the root of checkpoint %d", status, read.Number)
	}
	if !r.isCertified(read.Number, read.Root, receipt.Certificate) {
		return fmt.Errorf("its receipt has no valid certificate for checkpoint %d", read.Number)
	}
	return nil
}
