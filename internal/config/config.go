// Package config reads and writes the TOML configuration of a validator.
package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"net/netip"
	"path/filepath"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"voltra.dev/voltra/internal/inputfile"
)

// FileName is the usual name of a configuration file.
const FileName = "node.toml"

const maxFileBytes = 1 << 20

// Config is the configuration of one validator. Protocol parameters are in the genesis, not here.
// The comment tags are the documentation that Encode writes into the file.
type Config struct {
	GenesisPath string `toml:"genesis_path" comment:"Relative paths start at the directory of this file.\nThe genesis file of the network."`
	KeyPath     string `toml:"key_path" comment:"The validator's private key. It needs mode 0600, or the owner root and mode 0440."`

	FirstOperatorKey string `toml:"first_operator_key,omitempty" comment:"The address of the key to which the validator hands its seat while its voting key is the operator key, as in the genesis."`
	FirstVotingKey   string `toml:"first_voting_key,omitempty" comment:"The address of the voting key that was created with first_operator_key. Another key in key_path ignores that setting."`

	Storage    Storage    `toml:"storage"`
	Fencing    Fencing    `toml:"fencing"`
	Transport  Transport  `toml:"transport"`
	Timing     Timing     `toml:"timing"`
	API        API        `toml:"api"`
	Monitoring Monitoring `toml:"monitoring"`
	Log        Log        `toml:"log"`
	Runtime    Runtime    `toml:"runtime"`
}

// Storage configures the use of the disk.
type Storage struct {
	DataDirectory  string `toml:"data_directory" comment:"The write-ahead log, checkpoints and images. Keep the key outside of it."`
	CacheDirectory string `toml:"cache_directory" comment:"Indexes that are derived from the genesis. Empty selects the user's cache directory."`
	DiskCapMiB     int64  `toml:"disk_cap_mib" comment:"Old checkpoints are pruned to keep data_directory under this size. What recovery needs is kept even beyond it.\n0 selects 8 GiB, or more if the accounts need it."`

	ArchiveDirectory string `toml:"archive_directory" comment:"A directory outside data_directory selects archive mode, which keeps every payment for statements.\nIt is never pruned, and disk_cap_mib does not cover it."`
}

// Transport configures the sockets between validators.
type Transport struct {
	ListenAddress    string   `toml:"listen_address" comment:"The UDP and TCP address for other validators. Empty selects this validator's address in the genesis."`
	JoinURLs         []string `toml:"join_urls" comment:"API URLs of other validators. A validator that is not in the genesis, or hears too few peers, gets the present ones there."`
	MaxDatagramBytes int      `toml:"max_datagram_bytes" comment:"The largest UDP payload. 1472 fits an MTU of 1,500 bytes. Probes lower it for each path that needs it."`
}

// Timing trades latency for traffic. It never affects safety.
type Timing struct {
	TickMillis          int  `toml:"tick_ms" comment:"Longer intervals save traffic and add latency. All validators of a network should use the same values.\nThe interval between voting rounds. 0 selects 50, or up to about 85 for the sample of a large network."`
	BatchIntervalMillis int  `toml:"batch_interval_ms" comment:"The interval between the batches of a lane. Half a tick less is permitted. 0 selects the default of tick_ms."`
	HasFixedRounds      bool `toml:"fixed_rounds" comment:"Vote and seal batches only at ticks. Up to 61 validators, that halves the processor time at a low load, and doubles the latency."`
}

// API configures the HTTP server for terminals.
type API struct {
	ListenAddress      string   `toml:"listen_address" comment:"The HTTP address for terminals and probes, and for metrics unless monitoring.listen_address is set."`
	TLSCertificatePath string   `toml:"tls_certificate_path" comment:"PEM files. Set both to serve HTTPS instead of HTTP."`
	TLSKeyPath         string   `toml:"tls_key_path"`
	AllowedOrigins     []string `toml:"allowed_origins" comment:"Origins of browser terminals (CORS). '*' allows all, and [] none."`
	MaxConnections     int      `toml:"max_connections" comment:"Beyond it, a new connection displaces an idle one of the client that has the most."`
	MaxWaitMillis      int      `toml:"max_wait_ms" comment:"A larger wait_ms is reduced to this value."`
	MaxWaitingPayments int      `toml:"max_waiting_payments" comment:"Requests over any of the following limits get status 429.\nSubmissions that wait for an outcome."`
	MaxWaitingQueries  int      `toml:"max_waiting_queries" comment:"Lookups and waits for a sale that are held open."`
	PaymentsPerSecond  int      `toml:"payments_per_second" comment:"Submissions from all clients."`
	QueriesPerSecond   int      `toml:"queries_per_second" comment:"GET requests under /v1 from all clients."`
	ClientSharePercent int      `toml:"client_share_percent" comment:"One IPv4 address or IPv6 /64 can use this share of max_connections, and of what other clients leave of these four limits."`
	MaxClientMemoryMiB int      `toml:"max_client_memory_mib" comment:"The estimated memory of the connections and open requests of one such client. It does not apply if client_share_percent is 100."`

	MaxTotalClientMemoryMiB int `toml:"max_total_client_memory_mib" comment:"The same for all clients together. Beyond it, the least used connections are closed, or the oldest waits end.\nThe default suits a host with 4 GiB, and holds about 6,800 waiting tills with HTTP/2 and TLS."`

	TrustedProxies []netip.Prefix `toml:"trusted_proxies" comment:"Reverse proxies, such as ['127.0.0.1/32']. Their requests count for the client in X-Forwarded-For."`
}

// Monitoring configures the HTTP server for operators.
type Monitoring struct {
	ListenAddress string `toml:"listen_address" comment:"A private address, such as 127.0.0.1:7402, that takes over /metrics and /v1/safe-to-stop from api.listen_address.\nIt also serves the status and the probes, without TLS or authentication. Empty disables it."`
}

// Log configures the log, which goes to stderr.
type Log struct {
	Level  string `toml:"level" comment:"debug, info, warn or error."`
	Format string `toml:"format" comment:"text (key=value) or json."`
}

// Runtime configures the Go runtime.
type Runtime struct {
	MaxProcs        int    `toml:"max_procs" comment:"Threads that run Go code. 0 selects 1 to 4 by the load."`
	ResidentHeapMiB int    `toml:"resident_heap_mib" comment:"Heap that stays in memory from the start. 0 selects 512 above 256 validators, and otherwise none."`
	PprofAddress    string `toml:"pprof_address" comment:"A loopback address that serves /debug/pprof. Empty disables it."`
}

// GetDefault returns the values that apply to keys which a file omits.
func GetDefault() *Config {
	return &Config{
		GenesisPath: "genesis.json",
		KeyPath:     "validator.key",
		Storage:     Storage{DataDirectory: "data"},
		Fencing:     Fencing{Endpoints: []string{}, KeyPrefix: "/voltra/"},
		Transport:   Transport{JoinURLs: []string{}, MaxDatagramBytes: 1472},
		API: API{
			ListenAddress:      "127.0.0.1:7400",
			AllowedOrigins:     []string{"*"},
			MaxConnections:     32768,
			MaxWaitMillis:      30000,
			MaxWaitingPayments: 50000,
			MaxWaitingQueries:  20000,
			PaymentsPerSecond:  20000,
			QueriesPerSecond:   10000,
			ClientSharePercent: 50,
			MaxClientMemoryMiB: 280,
			TrustedProxies:     []netip.Prefix{},

			MaxTotalClientMemoryMiB: 1024,
		},
		Log: Log{Level: "info", Format: "text"},
	}
}

// Load reads and validates the file at path, and resolves relative paths against its directory.
func Load(path string) (*Config, error) {
	encoded, err := inputfile.ReadText(path, maxFileBytes)
	if err != nil {
		return nil, fmt.Errorf("read configuration: %w", err)
	}
	config, err := Decode(encoded)
	if err != nil {
		return nil, fmt.Errorf("configuration %s: %w", path, err)
	}
	directory, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	for _, field := range []*string{
		&config.GenesisPath, &config.KeyPath, &config.Storage.DataDirectory, &config.Storage.CacheDirectory, &config.Storage.ArchiveDirectory,
		&config.API.TLSCertificatePath, &config.API.TLSKeyPath,
		&config.Fencing.TLSAuthorityPath, &config.Fencing.TLSCertificatePath, &config.Fencing.TLSKeyPath, &config.Fencing.PasswordPath,
	} {
		if *field != "" && !filepath.IsAbs(*field) {
			*field = filepath.Join(directory, *field)
		}
	}
	if storage := &config.Storage; storage.ArchiveDirectory != "" && filepath.Clean(storage.ArchiveDirectory) == filepath.Clean(storage.DataDirectory) {
		return nil, fmt.Errorf("configuration %s: storage.archive_directory is %q, expected a directory outside storage.data_directory", path, storage.ArchiveDirectory)
	}
	return config, nil
}

// Decode parses and validates TOML. An unknown key is an error.
func Decode(encoded []byte) (*Config, error) {
	const unset = math.MinInt
	config := GetDefault()
	config.API.MaxTotalClientMemoryMiB = unset
	err := toml.NewDecoder(bytes.NewReader(encoded)).DisallowUnknownFields().Decode(config)
	if missing, isMissing := errors.AsType[*toml.StrictMissingError](err); isMissing {
		var unknown []error
		for _, entry := range missing.Errors {
			line, _ := entry.Position()
			unknown = append(unknown, fmt.Errorf("line %d: unknown key %s", line, strings.Join(entry.Key(), ".")))
		}
		return nil, errors.Join(unknown...)
	}
	if syntax, isSyntax := errors.AsType[*toml.DecodeError](err); isSyntax {
		line, _ := syntax.Position()
		return nil, fmt.Errorf("line %d: %w", line, err)
	}
	if err != nil {
		return nil, err
	}
	if config.API.MaxTotalClientMemoryMiB == unset {
		config.API.MaxTotalClientMemoryMiB = max(GetDefault().API.MaxTotalClientMemoryMiB, config.API.MaxClientMemoryMiB)
	}
	return config, config.Validate()
}

// Encode returns the configuration as TOML with a comment on each key.
func (c *Config) Encode() ([]byte, error) { return toml.Marshal(c) }

// Validate returns an error that names every key with an invalid value.
func (c *Config) Validate() error {
	var failures []error
	require := func(isValid bool, key string, value any, expected string) {
		if !isValid {
			failures = append(failures, fmt.Errorf("%s is %#v, expected %s", key, value, expected))
		}
	}
	requireRange := func(key string, value, lowest, highest int) {
		require(lowest <= value && value <= highest, key, value, fmt.Sprintf("%d to %d", lowest, highest))
	}
	// The genesis cap on a batch is sized for maxIntervalMillis, so a longer interval would lower the capacity.
	const maxLimit, minIntervalMillis, maxIntervalMillis = 10_000_000, 20, 100
	requireInterval := func(key string, millis int) {
		require(millis == 0 || minIntervalMillis <= millis && millis <= maxIntervalMillis, key, millis, fmt.Sprintf("0, or %d to %d", minIntervalMillis, maxIntervalMillis))
	}
	require(c.GenesisPath != "", "genesis_path", c.GenesisPath, "a path")
	require(c.KeyPath != "", "key_path", c.KeyPath, "a path")
	require(c.Storage.DataDirectory != "", "storage.data_directory", c.Storage.DataDirectory, "a path")
	requireRange("storage.disk_cap_mib", int(c.Storage.DiskCapMiB), 0, 1<<30)
	c.Fencing.validateKeys(require)
	require(c.Transport.ListenAddress == "" || isHostPort(c.Transport.ListenAddress),
		"transport.listen_address", c.Transport.ListenAddress, "host:port")
	for _, url := range c.Transport.JoinURLs {
		require(strings.HasPrefix(url, "http://") || strings.HasPrefix(url, "https://"), "transport.join_urls", url, "URLs that start with http:// or https://")
	}
	requireRange("transport.max_datagram_bytes", c.Transport.MaxDatagramBytes, 1200, 60000)
	requireInterval("timing.tick_ms", c.Timing.TickMillis)
	requireInterval("timing.batch_interval_ms", c.Timing.BatchIntervalMillis)
	require(isHostPort(c.API.ListenAddress), "api.listen_address", c.API.ListenAddress, "host:port")
	require((c.API.TLSCertificatePath == "") == (c.API.TLSKeyPath == ""),
		"api.tls_key_path", c.API.TLSKeyPath, "a path if and only if api.tls_certificate_path is set")
	requireRange("api.max_connections", c.API.MaxConnections, 1, maxLimit)
	requireRange("api.max_wait_ms", c.API.MaxWaitMillis, 0, 600_000)
	requireRange("api.max_waiting_payments", c.API.MaxWaitingPayments, 1, maxLimit)
	requireRange("api.max_waiting_queries", c.API.MaxWaitingQueries, 1, maxLimit)
	requireRange("api.payments_per_second", c.API.PaymentsPerSecond, 1, maxLimit)
	requireRange("api.queries_per_second", c.API.QueriesPerSecond, 1, maxLimit)
	requireRange("api.max_client_memory_mib", c.API.MaxClientMemoryMiB, 8, 1<<20)
	requireRange("api.max_total_client_memory_mib", c.API.MaxTotalClientMemoryMiB, 8, 1<<20)
	require(c.API.MaxTotalClientMemoryMiB >= c.API.MaxClientMemoryMiB || c.API.ClientSharePercent == 100,
		"api.max_total_client_memory_mib", c.API.MaxTotalClientMemoryMiB, fmt.Sprintf("at least api.max_client_memory_mib, which is %d", c.API.MaxClientMemoryMiB))
	requireRange("api.client_share_percent", c.API.ClientSharePercent, 1, 100)
	for _, prefix := range c.API.TrustedProxies {
		require(prefix.IsValid(), "api.trusted_proxies", prefix.String(), "a prefix such as 127.0.0.1/32")
	}
	require(new(slog.Level).UnmarshalText([]byte(c.Log.Level)) == nil, "log.level", c.Log.Level, "debug, info, warn or error")
	require(c.Log.Format == "text" || c.Log.Format == "json", "log.format", c.Log.Format, "text or json")
	requireRange("runtime.max_procs", c.Runtime.MaxProcs, 0, 1024)
	requireRange("runtime.resident_heap_mib", c.Runtime.ResidentHeapMiB, 0, 16<<10)
	pprofAddress, err := netip.ParseAddrPort(c.Runtime.PprofAddress)
	require(c.Runtime.PprofAddress == "" || err == nil && pprofAddress.Addr().IsLoopback(),
		"runtime.pprof_address", c.Runtime.PprofAddress, "a loopback address such as 127.0.0.1:6060")
	require(!isSamePort(c.API.ListenAddress, c.Transport.ListenAddress), "api.listen_address", c.API.ListenAddress, "another port than transport.listen_address")
	require(!isSamePort(c.Runtime.PprofAddress, c.API.ListenAddress) && !isSamePort(c.Runtime.PprofAddress, c.Transport.ListenAddress),
		"runtime.pprof_address", c.Runtime.PprofAddress, "another port than api.listen_address and transport.listen_address")
	monitoringAddress := c.Monitoring.ListenAddress
	require(monitoringAddress == "" || isHostPort(monitoringAddress), "monitoring.listen_address", monitoringAddress, "host:port")
	for _, address := range []string{c.API.ListenAddress, c.Transport.ListenAddress, c.Runtime.PprofAddress} {
		require(!isSamePort(monitoringAddress, address), "monitoring.listen_address", monitoringAddress, "another port than the listener at "+address)
	}
	return errors.Join(failures...)
}

// GetLocalURL returns the URL at which a process on the same machine reaches the API.
func (a *API) GetLocalURL() string {
	if a.TLSCertificatePath != "" {
		return "https://" + getLocalAddress(a.ListenAddress)
	}
	return "http://" + getLocalAddress(a.ListenAddress)
}

// GetLocalURL returns the URL at which a process on the same machine reaches ListenAddress, which must be set.
func (m *Monitoring) GetLocalURL() string { return "http://" + getLocalAddress(m.ListenAddress) }

func getLocalAddress(listenAddress string) string {
	host, port, _ := net.SplitHostPort(listenAddress) // Validate has checked the syntax.
	if isWildcard(host) {
		host = "127.0.0.1"
	}
	return net.JoinHostPort(host, port)
}

func isHostPort(address string) bool {
	_, port, err := net.SplitHostPort(address)
	if err != nil || port == "" {
		return false
	}
	_, err = net.LookupPort("tcp", port)
	return err == nil
}

// isSamePort reports whether two listeners would need one TCP port of one interface.
func isSamePort(first, second string) bool {
	firstHost, firstPort, _ := net.SplitHostPort(first)
	secondHost, secondPort, _ := net.SplitHostPort(second)
	return firstPort == secondPort && firstPort != "" && firstPort != "0" && (firstHost == secondHost || isWildcard(firstHost) || isWildcard(secondHost))
}

func isWildcard(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }

// NewLogger returns a logger that writes to output in the configured level and format.
func (l *Log) NewLogger(output io.Writer) *slog.Logger {
	var level slog.Level
	_ = level.UnmarshalText([]byte(l.Level)) // Validate has checked the value.
	options := &slog.HandlerOptions{Level: level}
	if l.Format == "json" {
		return slog.New(slog.NewJSONHandler(output, options))
	}
	return slog.New(slog.NewTextHandler(output, options))
}
