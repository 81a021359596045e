package promises

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"voltra.dev/voltra/payment"
)

const (
	minProbeInterval = 200 * time.Millisecond
	// probeSpacing limits the probes of a large network to 500 per second in all.
	probeSpacing     = 2 * time.Millisecond
	probesPerMetrics = 10
	// maxRejectionTime limits the time of a 503 to an account read, which waits up to 600 ms.
	maxRejectionTime = Millis(1000)
)

func (r *Recorder) startObserver(validator int) {
	ctx, stop := context.WithCancel(r.observerContext)
	interval := max(minProbeInterval, time.Duration(len(r.honest))*probeSpacing)
	r.stopObserver[validator] = stop
	r.observers.Go(func() { r.observeValidator(ctx, validator, interval) })
}

// observeValidator reads an account, every checkpoint and the memory use of one validator until ctx ends.
func (r *Recorder) observeValidator(ctx context.Context, validator int, interval time.Duration) {
	wallets := [...]uint32{r.getFrequentPayer(0), r.getFrequentPayer(1), r.getShop(0)}
	var nextNumber uint64
	var isMeasured, wasRejectionSlow bool
	for probeIndex := rand.IntN(probesPerMetrics); SleepFor(ctx, addJitter(interval)); probeIndex++ {
		answer := Answer{Validator: validator, SentAt: r.GetElapsed()}
		answer.HTTPStatus = r.readAccount(ctx, validator, wallets[probeIndex%len(wallets)], false)
		answer.ReceivedAt = r.GetElapsed()
		isRejectionSlow := answer.HTTPStatus == http.StatusServiceUnavailable && answer.ReceivedAt-answer.SentAt > maxRejectionTime
		if isRejectionSlow && wasRejectionSlow {
			r.editRecord(func(record *Record) { record.SlowRejections = append(record.SlowRejections, answer) })
		}
		wasRejectionSlow = isRejectionSlow
		if latest, status := r.readCheckpoint(ctx, validator, "latest"); status == http.StatusOK {
			for number := nextNumber; nextNumber > 0 && number < latest; number++ {
				r.readCheckpoint(ctx, validator, strconv.FormatUint(number, 10))
			}
			nextNumber = latest + 1
		}
		if probeIndex%probesPerMetrics == 0 || !isMeasured {
			isMeasured = r.readResidentBytes(ctx, validator) || isMeasured
		}
	}
	if !isMeasured {
		r.editRecord(func(record *Record) { record.Unmeasured = append(record.Unmeasured, validator) })
	}
}

func (r *Recorder) readAccount(ctx context.Context, validator int, wallet uint32, isAudit bool) (status int) {
	var account payment.Account
	path := "/v1/accounts/" + deriveKey(wallet).GetAddress().String()
	read := AccountRead{Validator: validator, Wallet: wallet, IsAudit: isAudit, SentAt: r.GetElapsed()}
	if status = r.sendRequest(ctx, validator, path, nil, &account); status != http.StatusOK {
		return status
	}
	read.ReceivedAt, read.Balance, read.NextSequence = r.GetElapsed(), account.Balance, account.NextSequence
	r.editRecord(func(record *Record) { record.Accounts = append(record.Accounts, read) })
	return status
}

func (r *Recorder) readCheckpoint(ctx context.Context, validator int, name string) (number uint64, status int) {
	var checkpoint payment.Checkpoint
	sentAt := r.GetElapsed()
	if status = r.sendRequest(ctx, validator, "/v1/checkpoints/"+name, nil, &checkpoint); status != http.StatusOK {
		return 0, status
	}
	read := CheckpointRead{
		Validator: validator, SentAt: sentAt, ReceivedAt: r.GetElapsed(), IsLatest: name == "latest", Number: checkpoint.Number,
		TotalSupply: checkpoint.TotalSupply, Cutoff: ConvertToMillis(checkpoint.Cutoff.Sub(r.record.Start)), Root: checkpoint.SnapshotRoot,
	}
	r.editRecord(func(record *Record) {
		record.Checkpoints, r.highestCheckpoint = append(record.Checkpoints, read), max(r.highestCheckpoint, read.Number)
	})
	return checkpoint.Number, status
}

func (r *Recorder) readResidentBytes(ctx context.Context, validator int) (isServed bool) {
	var metrics []byte
	r.sendRequest(ctx, validator, "/metrics", nil, &metrics)
	_, rest, _ := bytes.Cut(metrics, []byte("\nprocess_resident_memory_bytes "))
	text, _, _ := bytes.Cut(rest, []byte("\n"))
	value, err := strconv.ParseFloat(string(text), 64)
	if err == nil {
		r.editRecord(func(record *Record) { record.MaxResidentBytes = max(record.MaxResidentBytes, int64(value)) })
	}
	return err == nil
}
