package main

import (
	"fmt"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/governance"
	"voltra.dev/voltra/internal/keyfile"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/node"
	"voltra.dev/voltra/internal/operator"
	"voltra.dev/voltra/payment"
)

func newValidatorCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "validator",
		Short: "List, admit, move, re-key and remove the validators of a running network",
		Long: `List, admit, move, re-key and remove the validators of a running network.

A command that signs an operation submits it, and waits until a certified checkpoint has
applied it. It exits with 3 if the operation is invalid, and with 4 if its outcome is unknown.
To keep the key on a machine without a network:

  voltra validator list --save state.json                                      # connected
  voltra validator leave --key operator.key --state state.json --output op.json  # offline
  voltra validator submit op.json                                              # connected`,
	}
	command.AddCommand(newValidatorListCommand(), newValidatorJoinCommand(), newValidatorSubmitCommand(), newValidatorProposeCommand())
	command.AddCommand(
		newOperationCommand("approve MOTION", "Approve a motion, as a seat or a council member", cobra.ExactArgs(1), governance.KindApprove, parseMotionID),
		newOperationCommand("veto MOTION", "Veto a motion of the council, which more than a fifth of the seats can stop", cobra.ExactArgs(1), governance.KindVeto, parseMotionID),
		newOperationCommand("leave", "Withdraw the seat for good; keep its validator running until it has no seat", cobra.NoArgs, governance.KindLeave,
			func(operationInput) ([]byte, error) { return nil, nil }),
		newOperationCommand("set-address HOST:PORT", "Change the address at which the other validators reach the seat", cobra.ExactArgs(1), governance.KindSetAddress,
			func(input operationInput) ([]byte, error) {
				return []byte(input.arguments[0]), checkPeerAddress("HOST:PORT", input.arguments[0])
			}),
		newOperationCommand("set-operator-key ADDRESS", "Replace the seat's operator key by the key with this address", cobra.ExactArgs(1), governance.KindSetOperatorKey,
			func(input operationInput) ([]byte, error) {
				key, err := parseKeyAddress("ADDRESS", input.arguments[0])
				return key[:], err
			}),
		newOperationCommand("rotate-key REQUEST", "Replace the seat's voting and transport keys by those of a file from 'join --seat'", cobra.ExactArgs(1), governance.KindReplaceKeys, loadReplacement),
	)
	return command
}

func newValidatorListCommand() *cobra.Command {
	var flags governanceFlags
	command := &cobra.Command{Use: "list", Short: "Print the seats, the candidates, the council and the open motions of a certified checkpoint", Args: cobra.NoArgs}
	flags.addFlags(command)
	flags.addSnapshotFlag(command)
	savePath := command.Flags().String("save", "", "also write the state to this `file`, for --state on a machine without a network")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := checkOutputPath(*savePath); err != nil {
			return err
		}
		return flags.runWithSnapshot(command, func(session governanceSession) error {
			if *savePath != "" {
				if err := writeJSONFile(*savePath, session.snapshot.Source); err != nil {
					return err
				}
			}
			return cli.Print(command, session.snapshot.BuildListing(), session.snapshot.FormatListing())
		})
	}
	return command
}

func newValidatorJoinCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "join --operator-key ADDRESS --output FILE",
		Short: "Sign a new validator's request for a seat, with its voting key",
		Long: "Sign a new validator's request for a seat, with its voting key. Run 'voltra node init --join-url' first, and add the genesis.\n" +
			"The request has the name and the address of " + descriptorFileName + ", and no secret.",
		Example: "  voltra validator join --config /etc/voltra/node.toml --operator-key \"$(voltra key show operator.key)\" --output north.json",
		Args:    cobra.NoArgs,
	}
	configPath := addConfigFlag(command)
	operatorKey := command.Flags().String("operator-key", "", "the `address` of the key that will sign the seat's operations, from 'voltra key create'")
	outputPath := command.Flags().String("output", "", "the `file` for the request")
	getSeatID := addSeatFlag(command, "replace the keys of the seat with this `ID`, instead of asking for a new seat")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *operatorKey == "" || *outputPath == "" {
			return cli.NewUsageError("both --operator-key and --output are required")
		}
		key, err := parseKeyAddress("--operator-key", *operatorKey)
		if err != nil {
			return err
		}
		request := &operator.JoinRequest{OperatorKey: key, SeatID: getSeatID()}
		if err := signJoinRequest(*configPath, request); err != nil {
			return err
		}
		if err := writeJSONFile(*outputPath, request); err != nil {
			return err
		}
		nextStep := "A seat or a council member passes it to 'voltra validator propose admit'"
		if request.SeatID != nil {
			nextStep = "The seat's operator passes it to 'voltra validator rotate-key'"
		}
		return cli.Print(command, request, fmt.Sprintf("Wrote %s, with the voting key %x.\n%s.\nStart the validator now; it waits for its admission.", *outputPath, request.Validator.PublicKey, nextStep))
	}
	return command
}

// signJoinRequest completes request from the files of the validator with the configuration at configPath.
func signJoinRequest(configPath string, request *operator.JoinRequest) error {
	configuration, err := config.Load(configPath)
	if err != nil {
		return err
	}
	if len(configuration.Transport.JoinURLs) == 0 {
		return fmt.Errorf("transport.join_urls of %s is empty, expected the API URLs of other validators, from which this one learns of its admission", configPath)
	}
	seed, err := keyfile.Load(configuration.KeyPath)
	if err != nil {
		return fmt.Errorf("key_path: %w", err)
	}
	network, err := genesis.Load(configuration.GenesisPath)
	if err != nil {
		return fmt.Errorf("genesis_path: %w", err)
	}
	described, err := genesis.LoadDescriptors([]string{filepath.Join(filepath.Dir(configPath), descriptorFileName)})
	if err != nil {
		return err
	}
	request.NetworkID, request.Validator = network.NetworkID, node.NewDescriptor(described[0].Name, described[0].Address, seed)
	return request.Sign(seed)
}

// loadReplacement refuses another operator key, because the machine of the new validator writes the request, and could so take the seat.
func loadReplacement(input operationInput) ([]byte, error) {
	descriptor, err := operator.LoadDescriptor(input.snapshot.Current.NetworkID, input.arguments[0])
	if err != nil {
		return nil, err
	}
	switch seat := input.snapshot.FindSeat(descriptor.SeatID); {
	case descriptor.SeatID == governance.NewSeatID:
		err = fmt.Errorf("%s asks for a new seat, expected the output of 'voltra validator join --seat'", input.arguments[0])
	case seat != nil && seat.OperatorKey == seat.PublicKey:
		err = fmt.Errorf("the voting key of seat %d is also its operator key, and would keep control of the seat; run 'voltra validator set-operator-key' first", seat.SeatID)
	case seat != nil && seat.OperatorKey != descriptor.OperatorKey:
		err = fmt.Errorf("%s has the operator_key %s, expected %s, which is that of seat %d", input.arguments[0], payment.Address(descriptor.OperatorKey), payment.Address(seat.OperatorKey), seat.SeatID)
	default:
		return descriptor.AppendTo(nil), nil
	}
	return nil, cli.ExitError{Code: cli.ExitRefused, Err: err}
}

func newValidatorProposeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "propose",
		Short: "Open and approve a motion, as a seat or a council member",
		Long: "Open and approve a motion, as a seat or a council member. It replaces the proposer's previous motion, unless the council has passed that.\n" +
			"A motion takes effect when a quorum of the seats has approved it. One of a council member also does so after the council's approvals and notice.",
	}
	command.AddCommand(newProposeCouncilCommand(),
		newOperationCommand("admit REQUEST...", "Admit the validators of files from 'join'", cobra.MinimumNArgs(1), governance.KindPropose, func(input operationInput) ([]byte, error) {
			descriptors, err := parseEach(input.arguments, func(path string) (governance.Descriptor, error) {
				return operator.LoadDescriptor(input.snapshot.Current.NetworkID, path)
			})
			return governance.EncodeAdmission(descriptors), err
		}),
		newOperationCommand("expel SEAT...", "Expel seats or candidates", cobra.MinimumNArgs(1), governance.KindPropose, func(input operationInput) ([]byte, error) {
			ids, err := parseEach(input.arguments, parseSeatID)
			return governance.EncodeExpulsion(ids), err
		}))
	return command
}

func newProposeCouncilCommand() *cobra.Command {
	var mandate governance.Mandate
	var notice time.Duration
	var isDissolved bool
	command := newOperationCommand("council ADDRESS... --threshold COUNT", "Appoint the keys with these addresses as the council, which replaces the present one", cobra.ArbitraryArgs, governance.KindPropose,
		func(input operationInput) ([]byte, error) {
			if isDissolved == (len(input.arguments) > 0) {
				return nil, cli.NewUsageError("either the members' addresses or --dissolve is required")
			} else if isDissolved {
				return new(governance.Appointment).Encode(), nil
			}
			keys, err := parseEach(input.arguments, func(text string) ([32]byte, error) { return parseKeyAddress("ADDRESS", text) })
			appointment := governance.Appointment{Mandate: mandate, Keys: keys}
			if appointment.NoticeEpochs = governance.CountEpochs(notice); mandate.MaxSeatCount == 0 {
				appointment.MaxSeatCount = max(1, len(input.snapshot.Seats)/20)
			}
			if invalid := appointment.Validate(); err == nil && invalid != nil {
				err = cli.NewUsageError("%w", invalid)
			}
			return appointment.Encode(), err
		})
	command.Flags().IntVar(&mandate.Threshold, "threshold", 0, "the `count` of members that pass a motion")
	command.Flags().DurationVar(&notice, "notice", 7*24*time.Hour, "the time in which the seats can veto a motion that has passed, counted in epochs of 2 s")
	command.Flags().IntVar(&mandate.MaxSeatCount, "seat-limit", 0, "the `count` of admissions and expulsions that it can pass in 30 days (default a twentieth of the seats)")
	command.Flags().BoolVar(&isDissolved, "dissolve", false, "end the present council without a successor")
	return command
}

func parseEach[T any](texts []string, parseText func(string) (T, error)) ([]T, error) {
	values := make([]T, len(texts))
	for index, text := range texts {
		var err error
		if values[index], err = parseText(text); err != nil {
			return nil, err
		}
	}
	return values, nil
}

func parseSeatID(text string) (membership.SeatID, error) {
	id, err := strconv.ParseUint(text, 10, 31)
	if err != nil {
		return 0, cli.NewUsageError("SEAT is %q, expected a number of the column SEAT of 'voltra validator list'", text)
	}
	return membership.SeatID(id), nil
}

func parseKeyAddress(name, text string) ([32]byte, error) {
	address, err := payment.ParseAddress(text)
	if err != nil {
		return address, cli.NewUsageError("%s: %w", name, err)
	}
	return address, nil
}

func parseMotionID(input operationInput) ([]byte, error) {
	var id payment.Hash
	if err := id.UnmarshalText([]byte(input.arguments[0])); err != nil {
		return nil, cli.NewUsageError("MOTION %w", err)
	}
	return id[:], nil
}
