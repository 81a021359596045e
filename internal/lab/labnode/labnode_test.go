package labnode

import (
	"math"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"voltra.dev/voltra/internal/lab/geography"
	"voltra.dev/voltra/internal/lab/scenario"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/transport"
)

func TestPartitionCutsBothDirections(t *testing.T) {
	conditions := &Conditions{Geography: geography.NewNone(), Minority: []protocol.ValidatorIndex{0, 1}}
	for self := range protocol.ValidatorIndex(5) {
		link := newController(self, conditions).link
		for peer := range protocol.ValidatorIndex(5) {
			if _, isLost := link.Plan(peer); isLost != (self < 2 != (peer < 2)) {
				t.Errorf("from %d to %d: isLost = %v", self, peer, isLost)
			}
		}
	}
}

func TestSilentValidatorStallsUntilModeEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newController(1, &Conditions{Geography: geography.NewNone(), Faulty: scenario.FaultySilent, FaultyValidators: []protocol.ValidatorIndex{1}})
		served := make(chan string, 2)
		handler := c.wrapHandler(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { served <- request.URL.Path }))
		for _, path := range []string{"/v1/payments", "/metrics"} {
			go handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, path, nil))
		}
		synctest.Wait()
		if _, isLost := c.link.Plan(0); !isLost || len(served) != 1 || <-served != "/metrics" {
			t.Fatal("a silent validator must send nothing and serve only the lab")
		}
		c.applyConditions(&Conditions{Geography: geography.NewNone(), Faulty: scenario.FaultyNone})
		if _, isLost := c.link.Plan(0); isLost || <-served != "/v1/payments" {
			t.Fatal("the validator is still silent")
		}
	})
}

func FuzzDecodeConditions(f *testing.F) {
	f.Add(`{"version":1,"geography":{"sites":["a"],"round_trip_ms":[[2]]},"faulty":"silent","split":"even","faulty_validators":[1,900],"minority":[7]}`)
	f.Add(`{"version":1}`)
	f.Fuzz(func(t *testing.T, content string) {
		if conditions, err := decodeConditions([]byte(content)); err == nil {
			if delay, _ := newController(1, conditions).link.Plan(4); delay < 0 {
				t.Fatalf("delay = %v", delay)
			}
		}
	})
}

func TestCutLosesOneDirection(t *testing.T) {
	conditions := &Conditions{Geography: geography.NewNone(), Cuts: []Cut{{From: []protocol.ValidatorIndex{0}, To: []protocol.ValidatorIndex{1, 2}}}}
	for self := range protocol.ValidatorIndex(4) {
		link := newController(self, conditions).link
		for peer := range protocol.ValidatorIndex(4) {
			if _, isLost := link.Plan(peer); isLost != (self == 0 && (peer == 1 || peer == 2)) {
				t.Errorf("from %d to %d: isLost = %v", self, peer, isLost)
			}
		}
	}
}

func TestImpairmentHasTheGivenRates(t *testing.T) {
	const drawCount, tolerance = 10_000, 150
	impairment := geography.Impairment{LossPercent: 5, ReorderPercent: 10, DuplicatePercent: 20}
	var link transport.DuplicatingLink = newController(0, &Conditions{Geography: geography.NewNone(), Impairment: impairment}).link
	counts := map[float64]float64{}
	for range drawCount {
		delay, isLost := link.Plan(1)
		_, isDuplicated := link.PlanDuplicate()
		for percent, hasOccurred := range map[float64]bool{impairment.LossPercent: isLost, impairment.ReorderPercent: delay > 0, impairment.DuplicatePercent: isDuplicated} {
			if hasOccurred {
				counts[percent]++
			}
		}
	}
	for _, percent := range []float64{impairment.LossPercent, impairment.ReorderPercent, impairment.DuplicatePercent} {
		if expected := drawCount * percent / 100; math.Abs(counts[percent]-expected) > tolerance {
			t.Errorf("%g events in %d draws, expected about %g", counts[percent], drawCount, expected)
		}
	}
}
