package operator

import (
	"encoding/json"
	"fmt"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/inputfile"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/payment"
)

const maxJoinRequestBytes = 64 << 10

// JoinRequest is the file with a signed governance.Descriptor.
type JoinRequest struct {
	NetworkID   payment.NetworkID `json:"network_id"`
	Validator   genesis.Validator `json:"validator"`
	OperatorKey payment.Address   `json:"operator_key"`
	// SeatID is the seat whose keys the validator replaces, or nil for a new seat.
	SeatID    *membership.SeatID `json:"seat_id,omitempty"`
	Signature payment.Signature  `json:"signature"`
}

// GetDescriptor returns the content of r.
func (r *JoinRequest) GetDescriptor() governance.Descriptor {
	validator := membership.Validator{Validator: r.Validator, OperatorKey: r.OperatorKey, SeatID: governance.NewSeatID}
	if r.SeatID != nil {
		validator.SeatID = *r.SeatID
	}
	return governance.Descriptor{Validator: validator, Signature: r.Signature}
}

// Sign sets Signature with the voting key of seed, and checks the result.
func (r *JoinRequest) Sign(seed [32]byte) error {
	descriptor := r.GetDescriptor()
	descriptor.Signature = keyring.New(seed, nil).Sign(descriptor.ComputeDigest(r.NetworkID))
	r.Signature = descriptor.Signature
	return descriptor.Validate(r.NetworkID)
}

// LoadDescriptor returns the descriptor of the JoinRequest at path, if that is validly signed for network.
func LoadDescriptor(network payment.NetworkID, path string) (governance.Descriptor, error) {
	content, err := inputfile.ReadText(path, maxJoinRequestBytes)
	if err != nil {
		return governance.Descriptor{}, err
	}
	var request JoinRequest
	err = json.Unmarshal(content, &request)
	descriptor := request.GetDescriptor()
	switch {
	case err != nil:
	case request.Signature == payment.Signature{}:
		err = fmt.Errorf("the field signature is missing, expected the output of %q", "voltra validator join")
	case request.NetworkID != network:
		err = fmt.Errorf("network_id is %s, expected %s", request.NetworkID, network)
	default:
		err = descriptor.Validate(network)
	}
	if err != nil {
		return descriptor, fmt.Errorf("%s: %w", path, err)
	}
	return descriptor, nil
}
