package main

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/keyfile"
	"voltra.dev/voltra/internal/keyring"
)

const (
	// seatKeyFileName holds the first operator key of a seat of the genesis. "node init" creates it beside the voting key.
	seatKeyFileName = "seat.key"
	// maxSeatKeyCheckpoints is how long a command waits for a validator to hand its seat to that key.
	maxSeatKeyCheckpoints = 8
)

// selectSigningKey returns seed, which is from keyPath. For a voting key that has lost the control of its seat, it returns the seat key beside it.
// It advances the snapshot while that change is due, because an operation would compete with it for the seat's counter.
func (s *governanceSession) selectSigningKey(command *cobra.Command, keyPath string, seed [32]byte) (_ [32]byte, err error) {
	key, seatKeyPath := keyring.DerivePublicKey(seed), filepath.Join(filepath.Dir(keyPath), seatKeyFileName)
	if _, err := os.Lstat(seatKeyPath); errors.Is(err, fs.ErrNotExist) {
		return seed, nil
	}
	isOperatorKey := func(key [32]byte) bool {
		return slices.ContainsFunc(s.snapshot.ListOperators(), func(author governance.Operator) bool { return author.Key == key })
	}
	isChangeDue := func(seat governance.Seat) bool {
		return seat.IsControlledByVotingKey() && (seat.PublicKey == key || filepath.Base(keyPath) == seatKeyFileName && !isOperatorKey(key))
	}
	for count := 0; count < maxSeatKeyCheckpoints && s.SDK != nil && slices.ContainsFunc(s.snapshot.Seats, isChangeDue); count++ {
		if s.snapshot, err = s.FetchSnapshot(s.ctx, s.snapshot.Source.Checkpoint+1); err != nil {
			return seed, addExitCode(err)
		}
	}
	if isOperatorKey(key) || !slices.ContainsFunc(s.snapshot.Seats, func(seat governance.Seat) bool { return seat.PublicKey == key }) {
		return seed, nil
	}
	seatSeed, err := keyfile.Load(seatKeyPath)
	if err != nil {
		return seed, err
	}
	if !isOperatorKey(keyring.DerivePublicKey(seatSeed)) {
		command.PrintErrf("warning: %s controls no seat, as after a second 'voltra node init' or 'set-operator-key'; pass the seat's operator key as --key\n", seatKeyPath)
		return seed, nil
	}
	command.PrintErrf("warning: %s is a voting key, so %s signs; move that file off the validator's host\n", keyPath, seatKeyPath)
	return seatSeed, nil
}
