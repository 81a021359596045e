package load

import (
	"bytes"
	"context"
	"net/http"
	"sync"
	"time"

	"voltra.dev/voltra/internal/lab/adversary"
	"voltra.dev/voltra/internal/lab/monitor"
	"voltra.dev/voltra/internal/lab/workload"
	"voltra.dev/voltra/payment"
)

const maxQueuedPairs = 1024

// dishonestPayers hands each double spend to a lying validator, so that both rivals reach the vote.
// A nil value hands over nothing.
type dishonestPayers struct {
	pairs chan [2]payment.Signed

	mutex  sync.Mutex // guards pairer
	pairer adversary.Pairer
}

// startDishonestPayers posts to the validator at accompliceURL until ctx ends.
func startDishonestPayers(ctx context.Context, accompliceURL string) *dishonestPayers {
	if accompliceURL == "" {
		return nil
	}
	payers := &dishonestPayers{pairs: make(chan [2]payment.Signed, maxQueuedPairs)}
	go func() {
		httpClient := monitor.NewHTTPClient()
		defer httpClient.CloseIdleConnections()
		for {
			select {
			case <-ctx.Done():
				return
			case pair := <-payers.pairs:
				body := adversary.AppendRivals(nil, pair)
				for range len(payers.pairs) {
					body = adversary.AppendRivals(body, <-payers.pairs)
				}
				postRivals(ctx, httpClient, accompliceURL+adversary.HandOverPath, body)
			}
		}
	}()
	return payers
}

// postRivals ignores failures: the summary counts the double spends that did reach the vote.
func postRivals(ctx context.Context, httpClient *http.Client, url string, body []byte) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return
	}
	if response, err := httpClient.Do(request); err == nil {
		_ = response.Body.Close()
	}
}

// handOver passes on a rival, and returns how long its payer waits before it goes to the shop.
func (d *dishonestPayers) handOver(item workload.Item, signed payment.Signed) time.Duration {
	if d == nil || item.Class != workload.ClassRival {
		return 0
	}
	d.mutex.Lock()
	pair, isComplete := d.pairer.Add(item.Group, signed)
	d.mutex.Unlock()
	if isComplete {
		select {
		case d.pairs <- pair:
		default:
		}
	}
	return adversary.ShopDelay
}
