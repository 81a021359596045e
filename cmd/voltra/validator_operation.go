package main

import (
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/inputfile"
	"voltra.dev/voltra/internal/keyfile"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/operator"
)

// governanceTimeout allows several times the four checkpoints that an operation takes.
const governanceTimeout = time.Minute

// governanceFlags selects the source of the governance state: the gateways, or a file.
type governanceFlags struct {
	clientFlags
	snapshotPath string
}

// governanceSession has no Client.SDK if snapshot is from a file.
type governanceSession struct {
	operator.Client
	ctx      context.Context
	snapshot *operator.Snapshot
}

func (f *governanceFlags) addFlags(command *cobra.Command) {
	f.addGatewayFlags(command, governanceTimeout)
}

func (f *governanceFlags) addSnapshotFlag(command *cobra.Command) {
	command.Flags().StringVar(&f.snapshotPath, "state", "", "read the state from this `file` of 'list --save', and contact no gateway")
}

func (f *governanceFlags) runWithSnapshot(command *cobra.Command, run func(governanceSession) error) error {
	if _, err := f.loadNetwork(); err != nil {
		return err
	}
	network, err := genesis.Load(f.genesisPath)
	if err != nil {
		return err
	}
	session := governanceSession{Client: operator.Client{Genesis: network}}
	if f.snapshotPath != "" {
		if session.snapshot, err = loadSnapshot(network, f.snapshotPath); err != nil {
			return fmt.Errorf("--state %s: %w", f.snapshotPath, err)
		}
		return addGovernanceExitCode(run(session))
	}
	return addGovernanceExitCode(f.runSession(command, func(connected clientSession) error {
		session.SDK, session.ctx = connected.Client, connected.ctx
		if session.snapshot, err = session.FetchSnapshot(session.ctx, 0); err != nil {
			return addExitCode(err)
		}
		return run(session)
	}))
}

func loadSnapshot(network *genesis.Genesis, path string) (*operator.Snapshot, error) {
	content, err := inputfile.ReadText(path, client.MaxGovernanceBytes)
	if err != nil {
		return nil, err
	}
	var source client.Governance
	if err := json.Unmarshal(content, &source); err != nil || source.Checkpoint == 0 {
		return nil, fmt.Errorf("expected a file of 'voltra validator list --save': %w", cmp.Or(err, errors.New("the field checkpoint is missing")))
	}
	return operator.DecodeSnapshot(network, source)
}

func addGovernanceExitCode(err error) error {
	if _, isRejected := errors.AsType[*operator.RejectedError](err); isRejected {
		return cli.ExitError{Code: cli.ExitRefused, Err: err}
	} else if errors.Is(err, operator.ErrOutcomeUnknown) {
		return cli.ExitError{Code: cli.ExitUnknown, Err: err}
	}
	return err
}

// addSeatFlag adds --seat to command. The result returns nil if it is not set.
func addSeatFlag(command *cobra.Command, usage string) (getSeatID func() *membership.SeatID) {
	id := command.Flags().Uint32("seat", 0, usage)
	return func() *membership.SeatID {
		if !command.Flags().Changed("seat") {
			return nil
		}
		return new(membership.SeatID(*id))
	}
}

// operationInput is what the body of an operation can depend on.
type operationInput struct {
	arguments []string
	snapshot  *operator.Snapshot
}

// newOperationCommand returns a command that signs one operation of kind, and submits it or writes it to a file.
func newOperationCommand(use, summary string, checkArguments cobra.PositionalArgs, kind governance.Kind, buildBody func(operationInput) ([]byte, error)) *cobra.Command {
	var flags governanceFlags
	command := &cobra.Command{Use: use + " --key FILE", Short: summary, Args: checkArguments}
	flags.addFlags(command)
	flags.addSnapshotFlag(command)
	keyPath := command.Flags().String("key", "", "the `file` with the operator key; a validator's key stands for the "+seatKeyFileName+" beside it")
	getSeatID := addSeatFlag(command, "the `ID` of the seat or council member that signs, if several have the key")
	outputPath := command.Flags().String("output", "", "write the signed operation to this `file` for 'submit', instead of submitting it")
	validity := command.Flags().Duration("valid-for", 7*24*time.Hour, "the least time in which the operation can apply")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		const minValidity, maxValidity = governanceTimeout, governance.LifetimeEpochs * governance.EpochDuration
		switch {
		case *keyPath == "":
			return cli.NewUsageError("--key is required")
		case flags.snapshotPath != "" && *outputPath == "":
			return cli.NewUsageError("--state requires --output, because the command then contacts no gateway")
		case *validity < minValidity || *validity > maxValidity:
			return cli.NewUsageError("--valid-for is %v, expected %v to %v", *validity, minValidity, maxValidity)
		}
		seed, err := keyfile.Load(*keyPath)
		if err = cmp.Or(err, checkOutputPath(*outputPath)); err != nil {
			return err
		}
		return flags.runWithSnapshot(command, func(session governanceSession) error {
			seed, err := session.selectSigningKey(command, *keyPath, seed)
			if err != nil {
				return err
			}
			body, err := buildBody(operationInput{arguments, session.snapshot})
			if err != nil {
				return err
			}
			encoded, err := session.snapshot.SignRequest(seed, operator.Request{Kind: kind, Body: body, AuthorID: getSeatID(), ValidEpochs: governance.CountEpochs(*validity)})
			if err != nil {
				return err
			} else if *outputPath == "" {
				return session.submitOperation(command, encoded)
			}
			if err := writeJSONFile(*outputPath, api.EncodedOperation{Operation: encoded}); err != nil {
				return err
			}
			result, text := session.describeOperation(encoded)
			return cli.Print(command, result, fmt.Sprintf("%sWrote %s, which is valid %s. Pass it to 'voltra validator submit'.", text, *outputPath, result.validity))
		})
	}
	return command
}

func newValidatorSubmitCommand() *cobra.Command {
	var flags governanceFlags
	command := &cobra.Command{
		Use:   "submit FILE",
		Short: "Submit an operation that another command has signed with --output",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			var file api.EncodedOperation
			if err := readJSONFile(command.InOrStdin(), arguments[0], &file); err != nil {
				return err
			} else if len(file.Operation) == 0 {
				return fmt.Errorf("%s lacks the field operation, expected the --output of a command that signs one", arguments[0])
			}
			return flags.runWithSnapshot(command, func(session governanceSession) error { return session.submitOperation(command, file.Operation) })
		},
	}
	flags.addFlags(command)
	return command
}

type operationResult struct {
	Description string `json:"description"`
	LastEpoch   uint64 `json:"last_epoch"`
	MotionID    string `json:"motion_id,omitempty"`
	// Checkpoint is a certified one by which the operation has been applied.
	Checkpoint uint64 `json:"checkpoint,omitempty"`
	Tally      string `json:"tally,omitempty"`
	validity   string
}

// describeOperation takes an operation that is valid in s.snapshot.
func (s governanceSession) describeOperation(encoded []byte) (result operationResult, text string) {
	operation, _ := governance.DecodeOperation(encoded)
	result = operationResult{Description: s.snapshot.DescribeOperation(operation), LastEpoch: operation.LastEpoch, MotionID: operator.GetMotionID(s.Genesis.NetworkID, operation)}
	result.validity = operator.DescribeValidity(operation)
	if text = fmt.Sprintf("Operation: %s\n", result.Description); result.MotionID != "" {
		text += fmt.Sprintf("Motion:    %s\n", result.MotionID)
	}
	return result, text
}

func (s governanceSession) submitOperation(command *cobra.Command, encoded []byte) error {
	applied, err := s.Submit(s.ctx, s.snapshot, encoded)
	if err != nil {
		return err
	}
	result, text := s.describeOperation(encoded)
	result.Checkpoint = applied.Source.Checkpoint
	text += fmt.Sprintf("Applied by checkpoint %d.", result.Checkpoint)
	if id, _ := hex.DecodeString(result.MotionID); len(id) > 0 {
		result.Tally = "closed"
		if motion, err := applied.FindMotion(id); err == nil {
			result.Tally = applied.DescribeTally(motion)
		}
		text += "\nState of the motion: " + result.Tally
	}
	return cli.Print(command, result, text)
}
