package client

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/payment"
)

const (
	governanceStatePath, operationsPath = "/v1/governance/state", "/v1/governance/operations"
	// MaxGovernanceBytes limits the JSON of a Governance. It allows an open motion of the largest size for each of 4,096 seats.
	MaxGovernanceBytes = 128 << 20
)

// Governance is the state of the seats, candidates and motions after one checkpoint. Only the operators of validators need it.
type Governance struct {
	NetworkID  payment.NetworkID `json:"network_id"`
	Checkpoint uint64            `json:"checkpoint"`
	// State has the encoding of docs/formats/membership.md. It is empty before the first valid operation.
	State []byte `json:"state"`
}

// GetGovernance returns a recent state of minCheckpoint or later, verified by its certificate. It waits about one epoch for that.
func (c *Client) GetGovernance(ctx context.Context, minCheckpoint uint64) (Governance, error) {
	getMaxWait := func(Governance) time.Duration { return maxFallbackWait }
	return queryPreferred(ctx, c, getMaxWait, func(ctx context.Context, gateway string) (Governance, uint64, error) {
		result, err := fetchJSON[Governance](ctx, c, gateway+governanceStatePath)
		if err == nil {
			err = c.checkNetworkID(result.NetworkID)
		}
		if err != nil {
			return result, 0, err
		} else if result.Checkpoint < minCheckpoint {
			return result, 0, fmt.Errorf("governance state has checkpoint %d, expected at least %d", result.Checkpoint, minCheckpoint)
		}
		proof, err := awaitCertified[payment.CheckpointProof](ctx, c, fmt.Sprintf("%s/v1/checkpoints/%d/proof?header_only=true", gateway, result.Checkpoint))
		if err != nil {
			return result, 0, err
		}
		header, err := c.decodeHeader(proof.Header)
		if err != nil {
			return result, 0, err
		}
		if header.GovernanceRoot == (payment.Hash{}) {
			result.State = nil
		}
		if header.Number != result.Checkpoint || ledger.HashGovernance(result.State) != header.GovernanceRoot {
			return result, 0, fmt.Errorf("%w: the governance state of checkpoint %d does not match header %d", ErrUnproven, result.Checkpoint, header.Number)
		}
		if isRecent(header) {
			return result, conclusiveRank, c.certifyHeader(ctx, gateway, header)
		}
		return result, rankHeader(header), c.certifyHeader(ctx, gateway, header)
	})
}

// PostOperation passes a signed governance operation to up to three gateways. A nil error is only a gateway's claim that it has queued the operation.
func (c *Client) PostOperation(ctx context.Context, operation []byte) error {
	body, err := json.Marshal(map[string][]byte{"operation": operation})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, DefaultTimeout)
	defer cancel()
	acceptedCount := 0
	for answer := range queryGateways(ctx, c, func(gateway string) ([]byte, error) { return c.sendRequest(ctx, gateway+operationsPath, body) }) {
		if answer.err != nil {
			err = chooseCause(err, answer.err)
		} else if acceptedCount++; acceptedCount == queryFanout {
			break
		}
	}
	if acceptedCount > 0 {
		return nil
	}
	return err
}
