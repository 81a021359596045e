package faultrun

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"voltra.dev/voltra/internal/lab/promises"
	"voltra.dev/voltra/payment"
)

const (
	spamRequestTimeout = 4 * time.Second
	// maxSpamRequests in flight bound the memory of a spammer whose requests get no answer.
	maxSpamRequests = 1 << 16
)

// spammer sends payments in an open loop, from each wallet in turn, on connections of its own. It ignores Retry-After:
// a wallet's turn repeats its lowest payment that has failed, if there is one. Its wallets are not the recorder's.
type spammer struct {
	network payment.NetworkID
	urls    []string // by gateway
	clients []*http.Client
	wallets []spamWallet
	turn    int

	slots      chan struct{}
	requests   sync.WaitGroup
	sentCount  atomic.Int64
	finalCount atomic.Int64
}

type spamWallet struct {
	seed [32]byte

	mutex        sync.Mutex
	key          *payment.Key // derived from seed at the first use
	nextSequence uint64
	failed       []spamPayment // by ascending sequence
}

type spamPayment struct {
	sequence uint64
	body     []byte
}

func (r *run) newSpammer(walletCount int, getSeed func(index int) [32]byte) *spammer {
	s := &spammer{network: r.network.Genesis.NetworkID, wallets: make([]spamWallet, walletCount), slots: make(chan struct{}, maxSpamRequests)}
	for index := range s.wallets {
		s.wallets[index].seed = getSeed(index)
	}
	var attestors []uint16
	for _, validator := range r.honest {
		attestors = append(attestors, uint16(validator))
	}
	for _, url := range r.network.GetAPIURLs() {
		client := promises.NewHTTPClient()
		context.AfterFunc(r.ctx, client.CloseIdleConnections)
		s.urls, s.clients = append(s.urls, url+"/v1/payments?wait_ms=3000&attestors="+payment.EncodeAttestors(attestors)), append(s.clients, client)
	}
	return s
}

func (s *spammer) signPayment(key *payment.Key, sequence uint64, payee payment.Address, amount uint64) []byte {
	signed, _ := key.Sign(s.network, payment.Payment{Sequence: sequence, Payee: payee, Amount: amount, ExpiresAt: uint64(time.Now().Add(time.Hour).Unix())})
	return signed.AppendJSON(nil)
}

// submitPayment reports whether the answer says that the payment is final.
func (s *spammer) submitPayment(gateway int, body []byte) (isFinal bool) {
	ctx, cancel := context.WithTimeout(context.Background(), spamRequestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.urls[gateway], bytes.NewReader(body))
	if err != nil {
		return false
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := s.clients[gateway].Do(request)
	if err != nil {
		return false
	}
	defer func() { _ = response.Body.Close() }()
	content, err := io.ReadAll(response.Body)
	return err == nil && response.StatusCode == http.StatusOK && bytes.Contains(content, []byte(`"status":"final"`))
}

// sendNextPayment submits a payment of 1 from a wallet to itself, which costs the wallet nothing.
func (s *spammer) sendNextPayment(walletIndex int, repeatsFailures bool) {
	wallet := &s.wallets[walletIndex]
	wallet.mutex.Lock()
	if wallet.key == nil {
		wallet.key = payment.NewKey(wallet.seed)
	}
	var next spamPayment
	if len(wallet.failed) > 0 {
		next, wallet.failed = wallet.failed[0], wallet.failed[1:]
	} else {
		next = spamPayment{sequence: wallet.nextSequence, body: s.signPayment(wallet.key, wallet.nextSequence, wallet.key.GetAddress(), 1)}
		wallet.nextSequence++
	}
	wallet.mutex.Unlock()

	s.sentCount.Add(1)
	if s.submitPayment(walletIndex%len(s.urls), next.body) {
		s.finalCount.Add(1)
	} else if repeatsFailures {
		wallet.mutex.Lock()
		defer wallet.mutex.Unlock()
		position, _ := slices.BinarySearchFunc(wallet.failed, next.sequence, func(failed spamPayment, sequence uint64) int { return int(failed.sequence) - int(sequence) })
		wallet.failed = slices.Insert(wallet.failed, position, next)
	}
}

// sendLoad sends rate requests per second for duration, and returns the rates of its requests and of its final answers.
func (s *spammer) sendLoad(ctx context.Context, rate int, duration time.Duration, repeatsFailures bool) (sentRate, finalRate int) {
	startedAt, sentCount, finalCount := time.Now(), s.sentCount.Load(), s.finalCount.Load()
	for startedCount := 0; promises.SleepFor(ctx, time.Millisecond) && time.Since(startedAt) < duration; {
		for dueCount := int(time.Since(startedAt).Seconds() * float64(rate)); startedCount < dueCount; startedCount++ {
			walletIndex := s.turn % len(s.wallets)
			s.turn++
			s.slots <- struct{}{}
			s.requests.Go(func() {
				defer func() { <-s.slots }()
				s.sendNextPayment(walletIndex, repeatsFailures)
			})
		}
	}
	seconds := time.Since(startedAt).Seconds()
	return int(float64(s.sentCount.Load()-sentCount) / seconds), int(float64(s.finalCount.Load()-finalCount) / seconds)
}
