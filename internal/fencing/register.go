// Package fencing implements R19: a register outside the data directory names the one process that may speak for a
// validator key, and the end of that key's write-ahead log. docs/restarts.md has the argument.
//
// No decision depends on a clock. Timeouts only select when a request is repeated or reported as failed.
package fencing

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
)

// The versions of state have the same fields. A release before wire version 10 rejects the second, and so fences no process that it could not replace.
const (
	initialStateVersion = 1
	wire10StateVersion  = 2
)

// Errors of a register. Only ErrUnreachable is temporary.
var (
	ErrUnreachable = errors.New("the fencing register is unreachable")
	ErrFenced      = errors.New("another process has acquired the fencing register")
	ErrMissing     = errors.New("the fencing register has no key for this validator; check fencing.endpoints and fencing.key_prefix; " +
		"run 'voltra node register init' for a new register, or 'voltra node register reset' on the newest data directory if etcd has lost the key")
	ErrRolledBack = errors.New("the fencing register was rolled back; stop all other processes of this validator, " +
		"and run 'voltra node register reset' on the newest data directory")
	ErrOtherDirectory = errors.New("the fencing register was initialized for another data directory; start the validator on that directory first, " +
		"or run 'voltra node register reset' if it is lost")
	ErrExists       = errors.New("this validator already has a fencing register; a standby or a new disk needs no command, so start it")
	ErrInvalidValue = errors.New("the fencing register has an invalid value; check fencing.key_prefix, or run 'voltra node register reset'")
)

// Register is one linearizable value. The empty string stands for a missing key. Each method has a timeout.
type Register interface {
	LoadValue() (string, error)
	// CompareAndSwap stores next if the value is expected, and returns the value after the operation.
	// After an error the operation can have taken effect, or can do so at any later time.
	CompareAndSwap(expected, next string) (string, error)
}

// state is the value of a Register.
type state struct {
	Version int `json:"version"`
	// ID is random, and changes only when an operator resets the register.
	ID string `json:"id"`
	// Sequence counts the writes under ID, so no value recurs and a delayed CompareAndSwap has no effect.
	Sequence uint64 `json:"sequence"`
	// Owner identifies the process that has last acquired the register.
	Owner string `json:"owner"`
	// LogHash is that of the last registered stamp.
	LogHash string `json:"log_hash"`
	// LastEpoch is at least the epoch of every released vote.
	LastEpoch uint64 `json:"last_epoch"`
}

func (s state) encode() string {
	encoded, _ := json.Marshal(s) // Strings and integers always have an encoding.
	return string(encoded)
}

func decodeState(value string) (decoded state, err error) {
	if value == "" {
		return state{}, ErrMissing
	}
	if json.Unmarshal([]byte(value), &decoded) != nil || decoded.Version < initialStateVersion || decoded.Version > wire10StateVersion || decoded.encode() != value {
		return state{}, fmt.Errorf("%w (the value is %.200q, expected version %d or %d)", ErrInvalidValue, value, initialStateVersion, wire10StateVersion)
	}
	return decoded, nil
}

// NewInitialValue returns the value of a new register and its ID. The first process to acquire it needs a data directory with that ID.
func NewInitialValue() (value, registerID string) {
	initial := state{Version: initialStateVersion, ID: rand.Text()}
	return initial.encode(), initial.ID
}
