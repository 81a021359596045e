package main

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"github.com/spf13/cobra"

	"voltra.dev/voltra/internal/atomicfile"
	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/keyfile"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/node"
	"voltra.dev/voltra/internal/storage"
	"voltra.dev/voltra/payment"
)

const descriptorFileName = "descriptor.json"

type nodeInitResult struct {
	ConfigPath     string            `json:"config_path"`
	KeyPath        string            `json:"key_path"`
	SeatKeyPath    string            `json:"seat_key_path,omitempty"`
	DescriptorPath string            `json:"descriptor_path"`
	GenesisPath    string            `json:"genesis_path"`
	Descriptor     genesis.Validator `json:"descriptor"`
}

func newNodeInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "init --address HOST:PORT",
		Short:   "Create a validator's key, configuration, data directory and public descriptor",
		Example: "  voltra node init --dir /etc/voltra --name shop-north --address validator.example.com:7401",
		Args:    cobra.NoArgs,
	}
	configuration := config.GetDefault()
	flags := command.Flags()
	directory := flags.String("dir", ".", "the `directory` for the files; no file is overwritten")
	name := flags.String("name", "", "a label for the validator")
	address := flags.String("address", "", "the public `host:port` at which other validators reach this one, by UDP and TCP")
	flags.StringVar(&configuration.API.ListenAddress, "api-address", configuration.API.ListenAddress, "the `host:port` on which the HTTP API listens")
	flags.StringVar(&configuration.Storage.DataDirectory, "data-dir", configuration.Storage.DataDirectory, "the data `directory`, absolute or relative to --dir")
	flags.StringSliceVar(&configuration.Transport.JoinURLs, "join-url", configuration.Transport.JoinURLs, "the API `URL` of a validator of the running network that this one joins; repeat it")
	command.RunE = func(command *cobra.Command, _ []string) error {
		host, port, _ := net.SplitHostPort(*address)
		if err := checkPeerAddress("--address", *address); err != nil {
			return err
		}
		// Behind NAT the public address is not local, so the default is to listen on all interfaces.
		// It is never empty, because a validator that has moved knows only its address in the genesis at first.
		if configuration.Transport.ListenAddress = *address; !net.ParseIP(host).IsLoopback() && host != "localhost" {
			configuration.Transport.ListenAddress = ":" + port
		}
		if err := configuration.Validate(); err != nil {
			return cli.NewUsageError("%w", err)
		}
		result, err := createNodeFiles(*directory, *name, *address, configuration)
		if err != nil {
			return err
		}
		steps := "1. Send the descriptor to whoever runs 'voltra genesis create'.\n2. Save the genesis that you get back as %[4]s, with its accounts file beside it."
		if len(configuration.Transport.JoinURLs) > 0 {
			steps = "1. Save the network's genesis as %[4]s, with its accounts file beside it.\n2. Run 'voltra validator join --config %[2]s', unless you move a validator with its key."
		}
		seatKeyLine := ""
		if result.SeatKeyPath != "" {
			seatKeyLine = fmt.Sprintf("Operator key:   %s (it will control the seat of the new private key; back it up, and move it off this host)\n"+
				"                It controls no existing seat: if you restore an earlier private key, keep that seat's operator key.\n", result.SeatKeyPath)
		}
		return cli.Print(command, result, seatKeyLine+fmt.Sprintf(`Private key:    %s (back it up, and never share it)
Configuration:  %s
Descriptor:     %s

`+steps+`
3. Run 'voltra node run --config %[2]s'.`, result.KeyPath, result.ConfigPath, result.DescriptorPath, result.GenesisPath))
	}
	return command
}

func checkPeerAddress(name, address string) error {
	host, port, _ := net.SplitHostPort(address)
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 || host == "" || net.ParseIP(host).IsUnspecified() {
		return cli.NewUsageError("%s is %q, expected the host:port at which other validators reach this one", name, address)
	}
	return nil
}

func isInsideDirectory(path, directory string) bool {
	absolutePath, pathError := filepath.Abs(path)
	absoluteDirectory, directoryError := filepath.Abs(directory)
	relative, err := filepath.Rel(absoluteDirectory, absolutePath)
	return errors.Join(pathError, directoryError, err) == nil && filepath.IsLocal(relative)
}

func createNodeFiles(directory, name, address string, configuration *config.Config) (*nodeInitResult, error) {
	result := &nodeInitResult{
		ConfigPath:     filepath.Join(directory, config.FileName),
		KeyPath:        filepath.Join(directory, configuration.KeyPath),
		DescriptorPath: filepath.Join(directory, descriptorFileName),
		GenesisPath:    filepath.Join(directory, configuration.GenesisPath),
	}
	// A join request names its operator key, and an existing genesis cannot have the new voting key.
	if _, err := os.Lstat(result.GenesisPath); err != nil && len(configuration.Transport.JoinURLs) == 0 {
		result.SeatKeyPath = filepath.Join(directory, seatKeyFileName)
	}
	for _, path := range []string{result.KeyPath, result.ConfigPath, result.DescriptorPath, result.SeatKeyPath} {
		if _, err := os.Lstat(path); err == nil {
			return nil, fmt.Errorf("%s exists and is not overwritten; choose another --dir", path)
		}
	}
	dataDirectory := configuration.Storage.DataDirectory
	if !filepath.IsAbs(dataDirectory) {
		dataDirectory = filepath.Join(directory, dataDirectory)
	}
	if isInsideDirectory(result.KeyPath, dataDirectory) {
		return nil, cli.NewUsageError("--data-dir %s would contain the key %s, which must survive the loss of that directory", dataDirectory, result.KeyPath)
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	var seed [32]byte
	_, _ = rand.Read(seed[:]) // It never returns an error.
	if err := storage.Format(nil, dataDirectory, keyring.DerivePublicKey(seed)); err != nil {
		return nil, fmt.Errorf("--data-dir: %w", err)
	}
	if err := keyfile.Write(result.KeyPath, seed); err != nil {
		return nil, err
	}
	if result.SeatKeyPath != "" {
		seatSeed, err := keyfile.Create(result.SeatKeyPath)
		if err != nil {
			return nil, err
		}
		configuration.FirstOperatorKey = payment.NewKey(seatSeed).GetAddress().String()
		configuration.FirstVotingKey = payment.NewKey(seed).GetAddress().String()
	}
	result.Descriptor = node.NewDescriptor(name, address, seed)
	encodedDescriptor, err := json.MarshalIndent(result.Descriptor, "", "  ")
	if err != nil {
		return nil, err
	}
	encodedConfig, err := configuration.Encode()
	if err != nil {
		return nil, err
	}
	if err := atomicfile.Create(result.DescriptorPath, 0o644, encodedDescriptor, []byte("\n")); err != nil {
		return nil, err
	}
	return result, atomicfile.Create(result.ConfigPath, 0o644, encodedConfig)
}
