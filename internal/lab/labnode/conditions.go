package labnode

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"voltra.dev/voltra/internal/atomicfile"
	"voltra.dev/voltra/internal/lab/geography"
	"voltra.dev/voltra/internal/lab/scenario"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

const conditionsVersion = 1

// Conditions is the content of the file that all lab validators of a host reread while they run. It names validators by peer ID.
type Conditions struct {
	Version   int                  `json:"version"`
	Seed      uint64               `json:"seed"`
	Geography *geography.Geography `json:"geography"`
	// Faulty and Split apply to FaultyValidators.
	Faulty           scenario.FaultyMode       `json:"faulty"`
	Split            scenario.Split            `json:"split"`
	FaultyValidators []protocol.ValidatorIndex `json:"faulty_validators,omitempty"`
	// Minority exchanges no packet with the other validators.
	Minority   []protocol.ValidatorIndex `json:"minority,omitempty"`
	Cuts       []Cut                     `json:"cuts,omitempty"`
	Impairment geography.Impairment      `json:"impairment,omitzero"`
	// ClockOffsets is added to the clock of a validator's replica from its next start on.
	ClockOffsets map[protocol.ValidatorIndex]time.Duration `json:"clock_offsets_ns,omitempty"`
	// InboundMegabits limits what a validator receives from the others each second, from its next start on.
	InboundMegabits map[protocol.ValidatorIndex]float64 `json:"inbound_mbit_s,omitempty"`
	// Versions replaces the wire versions of this build, from a validator's next start on.
	Versions map[protocol.ValidatorIndex]wire.VersionRange `json:"wire_versions,omitempty"`
	// FullDisks lists the validators whose writes fail beyond the first fullDiskFileBytes of any file.
	FullDisks []protocol.ValidatorIndex `json:"full_disks,omitempty"`
	// SyncFlooders lists the validators that request images and checkpoints from all others in every tick.
	SyncFlooders []protocol.ValidatorIndex `json:"sync_flooders,omitempty"`
	// Zero selects the default of the product for Tick and BatchInterval.
	Tick          time.Duration `json:"tick_ns,omitempty"`
	BatchInterval time.Duration `json:"batch_interval_ns,omitempty"`
	// IsMeasuring is true during a measured period.
	IsMeasuring bool `json:"measuring,omitempty"`
}

// Cut loses every packet from a validator of From to one of To, and none in the other direction.
type Cut struct {
	From []protocol.ValidatorIndex `json:"from"`
	To   []protocol.ValidatorIndex `json:"to"`
}

func (c *Conditions) isCut(from, to protocol.ValidatorIndex) bool {
	return slices.ContainsFunc(c.Cuts, func(cut Cut) bool { return slices.Contains(cut.From, from) && slices.Contains(cut.To, to) })
}

// Save replaces the file at path atomically.
func (c Conditions) Save(path string) error {
	c.Version = conditionsVersion
	encoded, err := json.Marshal(c)
	if err != nil {
		return err
	}
	return atomicfile.Replace(path, 0o644, encoded)
}

func loadConditions(path string) (*Conditions, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	conditions, err := decodeConditions(encoded)
	if err != nil {
		return nil, fmt.Errorf("conditions %s: %w", path, err)
	}
	return conditions, nil
}

func decodeConditions(encoded []byte) (*Conditions, error) {
	var conditions Conditions
	if err := json.Unmarshal(encoded, &conditions); err != nil {
		return nil, err
	}
	if conditions.Version != conditionsVersion || conditions.Geography == nil {
		return nil, fmt.Errorf("expected version %d and a geography", conditionsVersion)
	}
	if err := errors.Join(conditions.Geography.Validate(), conditions.Faulty.Validate(), conditions.Split.Validate()); err != nil {
		return nil, err
	}
	return &conditions, nil
}
