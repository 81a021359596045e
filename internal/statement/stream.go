package statement

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"voltra.dev/voltra/internal/limitedjson"
	"voltra.dev/voltra/internal/trust"
	"voltra.dev/voltra/payment"
)

const (
	// StreamLifetime is the time after which a stream ends, so that a follower changes to its next archive.
	StreamLifetime = maxSignatureLifetime / 2
	// IdleEventInterval is the time after which a stream proves that the account has had no payment.
	IdleEventInterval = requestTimeout / 3
)

// Event is one server-sent event of GET /v1/archive/accounts/{address}/events. Consecutive events, up to one
// without NextCursor, hold all payments and voids of their Range.
type Event struct {
	Page
	Closing *BalanceProof `json:"closing,omitempty" doc:"Only in the first event of a range: the account at last_checkpoint"`
}

// eventSource is the Source of one range of a stream.
type eventSource struct {
	readEvent func() (*Event, error)
	first     *Event
	opening   *BalanceProof
}

func (s *eventSource) ProveBalance(_ context.Context, _ payment.Address, number uint64) (*BalanceProof, error) {
	if number == s.first.LastCheckpoint {
		return s.first.Closing, nil
	}
	return s.opening, nil
}

func (s *eventSource) ListPayments(_ context.Context, _ payment.Address, _ Range, cursor string) (*Page, error) {
	if cursor == "" {
		return &s.first.Page, nil
	}
	event, err := s.readEvent()
	if err != nil {
		return nil, err
	}
	return &event.Page, nil
}

// Follow passes handleSegment the consecutive segments after checkpoint afterNumber, until the stream ends. It returns nil after StreamLifetime.
// An account that does not exist has no segment, so handleAbsence gets the verified snapshot root of afterNumber instead.
func (c *Client) Follow(
	ctx context.Context, getNetwork func() *trust.Chain, address payment.Address, afterNumber uint64, handleSegment func(*Segment) error, handleAbsence func(payment.Hash) error,
) error {
	opening, err := c.ProveBalance(ctx, address, afterNumber)
	if err != nil {
		return err
	}
	if len(opening.Proof) == 0 && afterNumber > 0 {
		header, _, err := new(headerVerifier{getNetwork()}).fetchSnapshot(ctx, &eventSource{first: &Event{}, opening: opening}, address, afterNumber)
		if err != nil {
			return err
		} else if err := handleAbsence(header.ComputeRoot()); err != nil {
			return err
		}
	}
	streamContext, timeout := startTransferTimeout(ctx)
	defer timeout.cancelTransfer()
	target := fmt.Sprintf("%s?from=%d", getAccountPath(address, "events"), afterNumber+1)
	response, authorization, err := c.sendRequest(streamContext, target)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }() // The body is read-only.
	if response.StatusCode != http.StatusOK {
		body, _ := io.ReadAll(io.LimitReader(response.Body, maxResponseBytes)) // A failure leaves only the status.
		return newResponseError(c.baseURL+target, response.StatusCode, body)
	}
	lines := bufio.NewScanner(io.TeeReader(response.Body, timeout))
	lines.Buffer(nil, maxResponseBytes)
	lines.Split(scanWholeLine)
	readEvent := func() (*Event, error) {
		timeout.beginMessage()
		defer timeout.timer.Stop()
		return scanEvent(lines, authorization)
	}
	for end := time.Now().Add(StreamLifetime); time.Now().Before(end); {
		first, err := readEvent()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return errors.Join(err, context.Cause(streamContext))
		}
		if first.Closing == nil || first.LastCheckpoint <= afterNumber {
			return newVerificationError("an event that ends at checkpoint %d starts no range after checkpoint %d", first.LastCheckpoint, afterNumber)
		}
		segment, err := readSegment(ctx, getNetwork(), &eventSource{readEvent, first, opening}, address, Range{afterNumber + 1, first.LastCheckpoint})
		if errors.Is(err, ErrNoAccount) && len(opening.Proof) == 0 { // The first proof of the account covers these checkpoints too.
			continue
		} else if err != nil {
			return err
		}
		if err := handleSegment(segment); err != nil {
			return err
		}
		opening, afterNumber = first.Closing, first.LastCheckpoint
	}
	return nil
}

// scanWholeLine is bufio.ScanLines without the incomplete line of an interrupted stream.
func scanWholeLine(data []byte, _ bool) (advance int, token []byte, err error) {
	return bufio.ScanLines(data, false)
}

// scanEvent reads up to the next data line, because an archive writes each event as one.
func scanEvent(lines *bufio.Scanner, authorization Authorization) (*Event, error) {
	for lines.Scan() {
		if data, isData := bytes.CutPrefix(lines.Bytes(), []byte("data:")); isData {
			plaintext, err := authorization.DecryptResponse(data)
			if err != nil {
				return nil, err
			}
			event := new(Event)
			return event, limitedjson.Unmarshal(plaintext, event, maxElementCount)
		}
	}
	if err := lines.Err(); err != nil {
		return nil, err
	}
	return nil, io.EOF
}
