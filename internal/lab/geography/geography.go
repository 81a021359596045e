// Package geography models the delay, jitter and loss between sites. Only Load does I/O.
package geography

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"time"

	builtin "voltra.dev/voltra/geography"
	"voltra.dev/voltra/internal/inputfile"
	"voltra.dev/voltra/internal/protocol"
)

const (
	// DefaultName is the geography of the headline figures.
	DefaultName = "continental"
	// NoneName is the geography without delay or loss, for networks that inject their own.
	NoneName = "none"

	defaultSiteCount = 8
	maxDelayMillis   = 60_000
)

// Geography is the content of a geography file. It is immutable after Load.
type Geography struct {
	Name                    string      `json:"name,omitempty"`
	Description             string      `json:"description"`
	Sites                   []string    `json:"sites"`
	RoundTripMillis         [][]float64 `json:"round_trip_ms"`
	JitterMillis            float64     `json:"jitter_ms"`
	LossPercent             float64     `json:"loss_percent"`
	TerminalRoundTripMillis float64     `json:"terminal_round_trip_ms"`
}

// Load returns a built-in geography (continental, worldwide or none), or reads a file.
// The name of a file's geography is the base name of the file without its extension.
func Load(nameOrPath string) (*Geography, error) {
	if nameOrPath == NoneName {
		return NewNone(), nil
	}
	const maxFileBytes = 16 << 20
	content, err := builtin.Files.ReadFile(nameOrPath + ".json")
	if err != nil {
		if content, err = inputfile.ReadFile(nameOrPath, maxFileBytes); err != nil {
			return nil, fmt.Errorf("geography %q is not continental, worldwide, none or a readable file: %w", nameOrPath, err)
		}
	}
	g, err := Parse(strings.TrimSuffix(filepath.Base(nameOrPath), filepath.Ext(nameOrPath)), content)
	if err != nil {
		return nil, fmt.Errorf("geography %s: %w", nameOrPath, err)
	}
	return g, nil
}

// Parse decodes and validates the content of a geography file.
func Parse(name string, content []byte) (*Geography, error) {
	g := &Geography{Name: name}
	if err := json.Unmarshal(content, g); err != nil {
		return nil, err
	}
	if err := g.Validate(); err != nil {
		return nil, err
	}
	return g, nil
}

// NewNone returns the geography without delay or loss.
func NewNone() *Geography {
	g := &Geography{Name: NoneName, Description: "No emulated delay or loss."}
	for site := range defaultSiteCount {
		g.Sites = append(g.Sites, fmt.Sprintf("site-%d", site))
		g.RoundTripMillis = append(g.RoundTripMillis, make([]float64, defaultSiteCount))
	}
	return g
}

// Validate checks the shape of the matrix and the range of every value.
func (g *Geography) Validate() error {
	if len(g.Sites) == 0 || len(g.RoundTripMillis) != len(g.Sites) {
		return fmt.Errorf("sites has %d names and round_trip_ms has %d rows; expected equal counts of at least 1", len(g.Sites), len(g.RoundTripMillis))
	}
	for from, row := range g.RoundTripMillis {
		if len(row) != len(g.Sites) {
			return fmt.Errorf("round_trip_ms[%d] has %d values; expected %d", from, len(row), len(g.Sites))
		}
		for to, millis := range row {
			if millis < 0 || millis > maxDelayMillis {
				return fmt.Errorf("round_trip_ms[%d][%d] is %g; expected 0 to %d", from, to, millis, maxDelayMillis)
			}
		}
	}
	if min(g.JitterMillis, g.TerminalRoundTripMillis) < 0 || max(g.JitterMillis, g.TerminalRoundTripMillis) > maxDelayMillis {
		return fmt.Errorf("jitter_ms is %g and terminal_round_trip_ms is %g; expected 0 to %d", g.JitterMillis, g.TerminalRoundTripMillis, maxDelayMillis)
	}
	if g.LossPercent < 0 || g.LossPercent > 100 {
		return fmt.Errorf("loss_percent is %g; expected 0 to 100", g.LossPercent)
	}
	return nil
}

// GetSite returns the site of a validator: its index modulo the site count.
func (g *Geography) GetSite(validator protocol.ValidatorIndex) int {
	return int(validator) % len(g.Sites)
}

// DrawDelay returns a one-way delay between two validators: half of the round trip plus uniform
// jitter of at most half of jitter_ms.
func (g *Geography) DrawDelay(random *rand.Rand, from, to protocol.ValidatorIndex) time.Duration {
	return g.drawOneWay(random, g.RoundTripMillis[g.GetSite(from)][g.GetSite(to)])
}

// DrawLoss reports whether one datagram is lost.
func (g *Geography) DrawLoss(random *rand.Rand) bool {
	return random.Float64()*100 < g.LossPercent
}

// DrawTerminalDelay returns a one-way delay between a terminal and any gateway. That link has no loss.
func (g *Geography) DrawTerminalDelay(random *rand.Rand) time.Duration {
	return g.drawOneWay(random, g.TerminalRoundTripMillis)
}

func (g *Geography) drawOneWay(random *rand.Rand, roundTripMillis float64) time.Duration {
	return time.Duration((roundTripMillis + random.Float64()*g.JitterMillis) / 2 * float64(time.Millisecond))
}
