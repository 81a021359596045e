package genesis

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"voltra.dev/voltra/internal/atomicfile"
	"voltra.dev/voltra/internal/inputfile"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/wire"
)

// A file of version 1 has no wire_version, and starts at wire.Version9.
const fileVersion1, fileVersion2 = 1, 2

// MaxFileBytes leaves over 1,600 bytes for each of params.MaxValidatorCount validators.
const MaxFileBytes = 16 << 20

// Validator is the public descriptor of one validator.
type Validator struct {
	PublicKey    [32]byte // Ed25519
	TransportKey [32]byte // X25519
	Address      string   // host:port, for UDP and TCP
	Name         string   // optional label
}

type hexBytes [32]byte

func (h hexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

func (h *hexBytes) UnmarshalText(text []byte) error {
	decoded, err := hex.AppendDecode(nil, text)
	if err != nil || len(decoded) != len(h) {
		return fmt.Errorf("value %.80q is not %d hexadecimal digits", text, 2*len(h))
	}
	*h = hexBytes(decoded)
	return nil
}

type validatorJSON struct {
	Name         string    `json:"name,omitempty"`
	PublicKey    *hexBytes `json:"public_key"`
	TransportKey *hexBytes `json:"transport_key"`
	Address      string    `json:"address"`
}

// MarshalJSON implements json.Marshaler.
func (v Validator) MarshalJSON() ([]byte, error) {
	return json.Marshal(validatorJSON{v.Name, (*hexBytes)(&v.PublicKey), (*hexBytes)(&v.TransportKey), v.Address})
}

// UnmarshalJSON implements json.Unmarshaler. It rejects unknown fields and missing keys.
func (v *Validator) UnmarshalJSON(encoded []byte) error {
	var decoded validatorJSON
	if err := decodeStrictly(encoded, &decoded); err != nil {
		return err
	}
	if decoded.PublicKey == nil || decoded.TransportKey == nil {
		return errors.New("a validator needs the fields public_key and transport_key")
	}
	*v = Validator{PublicKey: *decoded.PublicKey, TransportKey: *decoded.TransportKey, Address: decoded.Address, Name: decoded.Name}
	return nil
}

type accountsJSON struct {
	Count       int      `json:"count"`
	TotalSupply uint64   `json:"total_supply,string"`
	FileHash    hexBytes `json:"file_hash,omitzero"`
}

type genesisJSON struct {
	Version               int                           `json:"version"`
	NetworkID             hexBytes                      `json:"network_id"`
	WireVersion           int                           `json:"wire_version,omitempty"`
	TimeMillis            uint64                        `json:"time_ms"`
	Parameters            params.Parameters             `json:"parameters"`
	AttestationThresholds []params.AttestationThreshold `json:"attestation_thresholds"`
	LaneCount             int                           `json:"lane_count"`
	MaxBatchPayments      int                           `json:"max_batch_payments"`
	MaxEpochBatches       int                           `json:"max_epoch_batches"`
	TermEpochs            int                           `json:"term_epochs"`
	ImageInterval         int                           `json:"image_interval"`
	MinFirstDeposit       uint64                        `json:"min_first_deposit,string"`
	Accounts              accountsJSON                  `json:"accounts"`
	Validators            []Validator                   `json:"validators"`
}

// MarshalJSON implements json.Marshaler with the format of the genesis file.
func (g *Genesis) MarshalJSON() ([]byte, error) {
	version, wireVersion := fileVersion2, g.WireVersion
	if wireVersion == wire.Version9 {
		version, wireVersion = fileVersion1, 0
	}
	return json.Marshal(genesisJSON{
		Version: version, WireVersion: wireVersion, NetworkID: hexBytes(g.NetworkID), TimeMillis: g.TimeMillis,
		Parameters: g.Parameters, AttestationThresholds: g.AttestationThresholds,
		LaneCount: g.LaneCount, MaxBatchPayments: g.MaxBatchPayments, MaxEpochBatches: g.MaxEpochBatches,
		TermEpochs: g.TermEpochs, ImageInterval: g.ImageInterval, MinFirstDeposit: g.MinFirstDeposit,
		Accounts:   accountsJSON{g.Accounts.Count, g.Accounts.TotalSupply, g.Accounts.FileHash},
		Validators: g.Validators,
	})
}

// Encode returns the content of the genesis file.
func (g *Genesis) Encode() []byte {
	encoded, err := json.MarshalIndent(g, "", "  ")
	if err != nil {
		panic("genesis: json.MarshalIndent failed on integers and strings: " + err.Error())
	}
	return append(encoded, '\n')
}

// Decode parses and validates the content of a genesis file, including its network ID.
func Decode(encoded []byte) (*Genesis, error) {
	if len(encoded) > MaxFileBytes {
		return nil, fmt.Errorf("the genesis %w of %d bytes", inputfile.ErrTooLarge, MaxFileBytes)
	}
	var file genesisJSON
	if err := decodeStrictly(encoded, &file); err != nil {
		return nil, err
	}
	if file.Version != fileVersion1 && file.Version != fileVersion2 {
		return nil, fmt.Errorf("version is %d, but this program reads versions %d and %d", file.Version, fileVersion1, fileVersion2)
	}
	g := &Genesis{
		WireVersion: cmp.Or(file.WireVersion, wire.Version9), TimeMillis: file.TimeMillis, Validators: file.Validators,
		Parameters: file.Parameters, AttestationThresholds: file.AttestationThresholds,
		LaneCount: file.LaneCount, MaxBatchPayments: file.MaxBatchPayments, MaxEpochBatches: file.MaxEpochBatches,
		TermEpochs: file.TermEpochs, ImageInterval: file.ImageInterval, MinFirstDeposit: file.MinFirstDeposit,
		Accounts: Accounts{file.Accounts.Count, file.Accounts.TotalSupply, file.Accounts.FileHash},
	}
	if err := g.Validate(); err != nil {
		return nil, err
	}
	if g.Seal(); hexBytes(g.NetworkID) != file.NetworkID {
		return nil, fmt.Errorf("network_id is %x, but the content hashes to %x: a field other than a validator's address was modified",
			file.NetworkID[:], g.NetworkID[:])
	}
	return g, nil
}

func decodeStrictly(encoded []byte, destination any) error {
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(destination); err != nil {
		return fmt.Errorf("invalid JSON: %w", err)
	}
	if _, err := decoder.Token(); err != io.EOF {
		return errors.New("invalid JSON: data follows the first value")
	}
	return nil
}

// LoadNetworkID returns the network_id that a genesis file states. It validates no other field, and so takes no longer for more validators.
func LoadNetworkID(path string) (id [32]byte, err error) {
	encoded, err := inputfile.ReadText(path, MaxFileBytes)
	if err != nil {
		return id, fmt.Errorf("read genesis: %w", err)
	}
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	var name json.Token
	for _, err = decoder.Token(); err == nil && decoder.More(); {
		if name, err = decoder.Token(); name == "network_id" && decoder.Decode((*hexBytes)(&id)) == nil {
			return id, nil
		} else if err == nil {
			err = decoder.Decode(new(json.RawMessage))
		}
	}
	return id, fmt.Errorf("%s is no genesis file: it has no valid network_id", path)
}

// Load reads a genesis file.
func Load(path string) (*Genesis, error) {
	encoded, err := inputfile.ReadText(path, MaxFileBytes)
	if err != nil {
		return nil, fmt.Errorf("read genesis: %w", err)
	}
	g, err := Decode(encoded)
	if err != nil {
		return nil, fmt.Errorf("genesis %s: %w", path, err)
	}
	return g, nil
}

// Save writes the genesis file atomically. It replaces an existing file.
func (g *Genesis) Save(path string) error { return atomicfile.Replace(path, 0o644, g.Encode()) }
