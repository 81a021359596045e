package payment

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// requireParserMatchesJSON checks usual, and every result of parse for corrupted forms of it.
func requireParserMatchesJSON[T any](t *testing.T, usual T, parse func([]byte) (T, bool)) {
	content, err := json.Marshal(usual)
	require.NoError(t, err)
	parsed, isParsed := parse(append(content, '\n'))
	require.True(t, isParsed, "%s", content)
	require.Equal(t, usual, parsed)
	random := rand.New(rand.NewPCG(1, 2))
	for range 3000 {
		start := random.IntN(len(content))
		corrupted := slices.Concat(content[:start], []byte(`"\,}]x 7`)[random.IntN(8):][:random.IntN(2)], content[min(start+random.IntN(30), len(content)):])
		if parsed, isParsed := parse(corrupted); isParsed {
			var expected T
			require.NoError(t, json.Unmarshal(corrupted, &expected), "%s", corrupted)
			encodedExpected, _ := json.Marshal(expected)
			encodedParsed, _ := json.Marshal(parsed)
			require.Equal(t, string(encodedExpected), string(encodedParsed), "%s", corrupted)
		}
	}
}

func TestUsualResponsesParseAsWithEncodingJSON(t *testing.T) {
	final := Response{PaymentID: ID{1}, Status: StatusFinal, Epoch: 7, Attestations: []byte("attestations"), Sequence: new(uint64(3)), AgeMillis: 12}
	requireParserMatchesJSON(t, final, ParseFinalResponse)
	exact := SalePayment{Payer: Address{2}, Sequence: 4, Amount: 350, ExpiresAt: FormatTime(4e9), PaymentID: ID{1}, Epoch: 7}
	ranged := exact
	ranged.Attestations, ranged.AgeMillis = final.Attestations, 12
	ranged.RangedFields = RangedFields{Kind: "transfer", MinSequence: "1", LastEpoch: "99", Nonce: "5", Replaces: "ab"}
	requireParserMatchesJSON(t, SaleResponse{Payments: []SalePayment{}}, ParseSaleResponse)
	requireParserMatchesJSON(t, SaleResponse{Payments: []SalePayment{exact}}, ParseSaleResponse)
	requireParserMatchesJSON(t, SaleResponse{Payments: []SalePayment{ranged}, IndexedEpochs: EpochRange{First: 1, Last: 6}}, ParseSaleResponse)
}
