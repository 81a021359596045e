package labnode

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"voltra.dev/voltra/internal/lab/adversary"
	"voltra.dev/voltra/internal/lab/epochs"
	"voltra.dev/voltra/internal/lab/scenario"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/node"
	"voltra.dev/voltra/internal/replica"
)

const maxHandOverBytes = 1 << 20

// wrapMachine returns a Liar, which is honest until the conditions give it a lying mode.
// Mode silent is applied by the link and wrapHandler, and mode crash by the parent process.
func (c *controller) createMachine(config replica.SupervisorConfig) (node.Machine, error) {
	config.WrapReplica = c.newControlledMachine
	supervisor, err := replica.NewSupervisor(time.Now().Add(c.clockOffset), config)
	if c.clockOffset != 0 {
		return &skewedMachine{Machine: supervisor, offset: c.clockOffset}, err
	}
	return supervisor, err
}

func (c *controller) newControlledMachine(config replica.Config, inner *replica.Replica) replica.Machine {
	liar := adversary.New(inner, config)
	c.liar.Store(liar)
	if recorder := c.recorder.Load(); recorder == nil || !recorder.IsAt(config.Ledger.GetHeader()) {
		c.recorder.Store(epochs.NewRecorder(config.Ledger.GetHeader()))
	}
	return &controlledMachine{Liar: liar, controller: c, config: config, members: config.Ledger.GetGovernance().Current}
}

// controlledMachine passes a change of conditions to the validator, on the event loop.
type controlledMachine struct {
	*adversary.Liar
	controller *controller
	applied    *state
	config     replica.Config
	members    *membership.Configuration
	// isFloodDue adds one round of sync requests to the next output.
	isFloodDue bool
}

// Tick implements replica.Machine.
func (m *controlledMachine) Tick(now time.Time) time.Time {
	if current := m.controller.state.Load(); current != m.applied {
		m.applied = current
		plot := &adversary.Plot{Mode: current.Faulty, FaultyValidators: current.FaultyValidators, Split: adversary.GetSplit(current.Split)}
		m.SetPlot(plot.SelectMembers(m.members), current.editTiming(replica.GetDefaultTiming(m.members.Parameters.SampleSize)))
	}
	m.isFloodDue = slices.Contains(m.applied.SyncFlooders, m.controller.self)
	return m.Liar.Tick(now)
}

// GetStatus implements replica.Machine. The node calls it in every tick.
func (m *controlledMachine) GetStatus() replica.Status {
	status := m.Liar.GetStatus()
	m.controller.recorder.Load().RecordStatus(&status)
	return status
}

func (c *controller) serveEpochs(writer http.ResponseWriter, request *http.Request) {
	if recorder := c.recorder.Load(); recorder == nil {
		http.NotFound(writer, request)
	} else {
		_ = json.NewEncoder(writer).Encode(recorder.ListEpochs()) // The client notices a truncated body.
	}
}

// acceptRivals takes double spends from the load generator.
func (c *controller) acceptRivals(writer http.ResponseWriter, request *http.Request) {
	body, readErr := io.ReadAll(io.LimitReader(request.Body, maxHandOverBytes))
	pairs, err := adversary.DecodeRivals(body)
	if err = errors.Join(readErr, err); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	if liar := c.liar.Load(); liar != nil && adversary.IsLyingMode(c.state.Load().mode) {
		for _, pair := range pairs {
			liar.AddRivals(pair)
		}
	}
	writer.WriteHeader(http.StatusNoContent)
}

func (s *state) editTiming(timing replica.Timing) replica.Timing {
	return timing.WithIntervals(s.Tick, s.BatchInterval)
}

// wrapHandler stalls the requests of terminals while the validator is silent. The status, the probes
// and the metrics still answer, because the lab reads them.
func (c *controller) wrapHandler(inner http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == adversary.HandOverPath {
			c.acceptRivals(writer, request)
			return
		}
		if request.URL.Path == epochs.HTTPPath {
			c.serveEpochs(writer, request)
			return
		}
		if path := request.URL.Path; strings.HasPrefix(path, "/v1/") && path != "/v1/status" {
			for current := c.state.Load(); current.mode == scenario.FaultySilent; current = c.state.Load() {
				select {
				case <-request.Context().Done():
					return
				case <-current.replaced:
				}
			}
		}
		inner.ServeHTTP(writer, request)
	})
}
