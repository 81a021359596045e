package promises

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/trust/trusttest"
)

func TestRecorderFollowsOnlyCertifiedChanges(t *testing.T) {
	network := trusttest.NewNetwork(5, 0)
	network.AppendValidChange(trusttest.ListNumbers(5, 6), time.Now())
	network.AppendChange(trusttest.ListNumbers(0, 5), network.GetLatest().Parameters.Quorum-1, time.Now())
	gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set(configurationHeader, "2")
		if number, err := strconv.Atoi(strings.TrimPrefix(request.URL.Path, changesPath)); err == nil {
			_ = json.NewEncoder(writer).Encode(map[string][]byte{"change": network.Changes[number].Encode()})
		}
	}))
	defer gateway.Close()
	r := newRecorder(Config{Genesis: network.Genesis, APIURLs: []string{gateway.URL}})
	r.httpClients[0] = gateway.Client()
	require.Equal(t, http.StatusOK, r.sendRequest(t.Context(), 0, "/", nil, new([]byte)))
	require.Len(t, r.record.Changes, 1)
	require.Len(t, r.getLatestVerifier().orders[0].validators, 6)

	first, second := network.Changes[0].Configuration, network.Changes[1].Configuration
	for number, isOfFirst := range map[uint64]bool{second.FirstEpoch - 2: true, second.FirstEpoch - 1: false} {
		header := &ledger.Header{Number: number}
		require.Equal(t, isOfFirst, r.isCertified(number, header.ComputeRoot(), network.CertifyHeader(first, header, 4)))
		require.Equal(t, !isOfFirst, r.isCertified(number, header.ComputeRoot(), network.CertifyHeader(second, header, 4)))
	}
	substituted := *network.Changes[1]
	substituted.Configuration = new(*second)
	substituted.Configuration.Validators = append(first.Validators[:1:1], second.Validators[1:]...)
	require.Nil(t, newVerifier(first, 0).verifyChange(substituted.Encode()))
}

func TestOnlyRivalsOfDifferentConfigurationsSpanABoundary(t *testing.T) {
	record := &Record{Changes: make([]Change, 3)}
	for payer, numbers := range [][2]uint64{{0, 0}, {1, 0}, {0, 2}, {3, 3}} {
		for _, number := range numbers {
			record.Payments = append(record.Payments, &Payment{Kind: KindRival, Payer: uint32(payer), Answers: []Answer{{Configuration: number}}})
		}
	}
	require.Equal(t, []Boundary{{RivalCount: 2}, {RivalCount: 1}, {}}, Check(record, Expectations{}).Boundaries)
}
