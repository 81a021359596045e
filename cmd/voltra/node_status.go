package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/config"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/linksurvey"
	"voltra.dev/voltra/internal/node"
)

const statusTimeout = 3 * time.Second

type nodeStatusResult struct {
	*api.Status
	APIURL    string        `json:"api_url"`
	Diagnosis api.Diagnosis `json:"diagnosis"`
	// StopCheck is nil without --safe-to-stop.
	StopCheck *api.StopCheck `json:"safe_to_stop,omitempty"`
}

func newNodeStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show whether a validator is healthy, and if not, whether it or the network is at fault",
		Long:  "Show whether a validator is healthy, and if not, whether it or the network is at fault.\nThe exit code is 0 only if it is healthy, or with --safe-to-stop, only if the network tolerates its stop.",
		Args:  cobra.NoArgs,
	}
	configPath := addConfigFlag(command)
	apiURL := command.Flags().String("api", "", "the validator's API `URL`, instead of --config")
	peerURLs := command.Flags().StringArray("peer", nil, "the API `URL` of another validator to compare with; repeatable")
	checksStop := command.Flags().Bool("safe-to-stop", false, "ask all other validators whether enough of them vote and reach each other without this one")
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx, remoteClient := command.Context(), &http.Client{Timeout: statusTimeout}
		result, ownClient := nodeStatusResult{APIURL: *apiURL}, remoteClient
		var configuration *config.Config
		var err error
		if result.APIURL == "" {
			if configuration, err = config.Load(*configPath); err != nil {
				return fmt.Errorf("%w; pass --config or --api", err)
			}
			result.APIURL = configuration.API.GetLocalURL()
			if configuration.Monitoring.ListenAddress != "" {
				result.APIURL, ownClient = configuration.Monitoring.GetLocalURL(), &http.Client{Timeout: statusTimeout, Transport: &http.Transport{}}
			} else if ownClient, err = newLocalClient(command, &configuration.API); err != nil {
				return err
			}
		}
		if result.Status, err = api.FetchStatus(ctx, ownClient, result.APIURL); err == nil && configuration != nil {
			err = checkStatusIdentity(result.Status, configuration)
		}
		if err != nil {
			result.Status = nil
			result.Diagnosis = api.Diagnosis{Fault: api.FaultValidator, Code: "unreachable", Message: fmt.Sprintf("the validator does not answer: %v", err)}
		} else {
			result.Diagnosis = node.CompareWithPeers(result.Status, fetchPeerStatuses(command, remoteClient, *peerURLs))
		}
		isSuccess := result.Diagnosis.Fault == api.FaultNone
		if *checksStop {
			result.StopCheck = fetchStopCheck(ctx, *ownClient, &result)
			isSuccess = result.StopCheck.IsSafe
		}
		if err := cli.Print(command, result, formatNodeStatus(&result)); err != nil || isSuccess {
			return err
		}
		return cli.ExitError{Code: cli.ExitFailure}
	}
	return command
}

// fetchStopCheck reports a stop as not safe if the validator gives no answer.
func fetchStopCheck(ctx context.Context, httpClient http.Client, result *nodeStatusResult) *api.StopCheck {
	if result.Status == nil {
		return &api.StopCheck{Message: "the state of the others is unknown, because the validator does not answer"}
	}
	httpClient.Timeout += linksurvey.MaxWait
	check, err := api.FetchStopCheck(ctx, &httpClient, result.APIURL)
	if err != nil {
		return &api.StopCheck{Message: fmt.Sprintf("the state of the others is unknown: %v", err)}
	}
	return check
}

// checkStatusIdentity returns an error if status is not that of the configured validator.
// It omits a comparison whose file does not load, because a monitoring user has no access to the key.
func checkStatusIdentity(status *api.Status, configuration *config.Config) error {
	if network, err := genesis.Load(configuration.GenesisPath); err == nil && status.NetworkID != network.NetworkID {
		return fmt.Errorf("api.listen_address %s is held by a validator of network %s, expected network %s", configuration.API.ListenAddress, status.NetworkID, network.NetworkID)
	}
	if identity, err := node.LoadIdentity(configuration); err == nil {
		if index := identity.Membership.GetLatest().FindIndex(identity.Self); status.ValidatorIndex != index {
			return fmt.Errorf("api.listen_address %s is held by validator %d, expected validator %d", configuration.API.ListenAddress, status.ValidatorIndex, index)
		}
	}
	return nil
}

// newLocalClient returns a client for the validator's own API. With TLS it accepts the configured certificate, whose
// names need not include the loopback address, and with a warning one that it has renewed. The client sends no secret.
func newLocalClient(command *cobra.Command, settings *config.API) (*http.Client, error) {
	transport := &http.Transport{}
	if settings.TLSCertificatePath != "" {
		certificate, err := node.ReadLeafCertificate(settings.TLSCertificatePath)
		if err != nil {
			return nil, fmt.Errorf("api.tls_certificate_path %s: %w", settings.TLSCertificatePath, err)
		}
		transport.TLSClientConfig = &tls.Config{
			InsecureSkipVerify: true, // VerifyConnection replaces the check of the chain and the name.
			VerifyConnection: func(state tls.ConnectionState) error {
				switch served := state.PeerCertificates[0]; {
				case served.Equal(certificate):
				case hasCommonName(served, certificate):
					command.PrintErrf("the validator does not serve the certificate in %s yet; SIGHUP reloads it\n", settings.TLSCertificatePath)
				default:
					return fmt.Errorf("the server's certificate is not %s, and has none of its names", settings.TLSCertificatePath)
				}
				return nil
			},
		}
	}
	return &http.Client{Timeout: statusTimeout, Transport: transport}, nil
}

func hasCommonName(first, second *x509.Certificate) bool {
	return first.Subject.CommonName != "" && first.Subject.CommonName == second.Subject.CommonName ||
		slices.ContainsFunc(first.DNSNames, func(name string) bool { return slices.Contains(second.DNSNames, name) }) ||
		slices.ContainsFunc(first.IPAddresses, func(address net.IP) bool { return slices.ContainsFunc(second.IPAddresses, address.Equal) })
}

// fetchPeerStatuses returns the statuses of the peers that answer, and reports the others on stderr.
func fetchPeerStatuses(command *cobra.Command, httpClient *http.Client, urls []string) []*api.Status {
	var statuses []*api.Status
	for _, url := range urls {
		if status, err := api.FetchStatus(command.Context(), httpClient, url); err != nil {
			command.PrintErrf("skipping peer: %v\n", err)
		} else {
			statuses = append(statuses, status)
		}
	}
	return statuses
}

func formatNodeStatus(result *nodeStatusResult) string {
	var text strings.Builder
	addRow := func(label, format string, arguments ...any) {
		fmt.Fprintf(&text, "%-12s%s\n", label, fmt.Sprintf(format, arguments...))
	}
	if status := result.Status; status != nil {
		addRow("Validator", "%d of %d (index, not seat ID), at %s", status.ValidatorIndex, status.ValidatorCount, result.APIURL)
		addRow("Network", "%s", status.NetworkID)
		addRow("Wire", "version %d; the binary supports %s", cmp.Or(status.ActiveWireVersion, status.WireVersion), status.GetWireVersions())
		addRow("State", "%s", status.State)
		addRow("Checkpoint", "%d, applied %.1f s ago; highest agreed %d", status.Checkpoint, float64(status.CheckpointAgeMillis)/1000, status.HighestCertificate)
		addRow("Peers", "%d heard; %.0f%% of the sample answers", status.HeardPeerCount, 100*status.SampleResponseRate)
		addRow("Pending", "%d entries, the oldest for %d ms; %d open conflicts", status.PendingEntryCount, status.OldestPendingAgeMillis, status.OpenConflictCount)
		addRow("Machine", "fsync %.1f ms; clock offset %+d ms", status.FsyncMillis, status.ClockOffsetMillis)
	}
	addRow("Fault", "%s (%s): %s", result.Diagnosis.Fault, result.Diagnosis.Code, result.Diagnosis.Message)
	if check := result.StopCheck; check != nil && check.IsSafe {
		addRow("Stop", "safe: %s", check.Message)
	} else if check != nil {
		addRow("Stop", "not safe: %s", check.Message)
	}
	return text.String()
}
