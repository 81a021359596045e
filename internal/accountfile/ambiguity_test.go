package accountfile

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func readContent(content string) (*BalancesFile, error) {
	return ReadBalances(strings.NewReader(addressReplacer.Replace(content)))
}

// KB277
func TestAnyUninterpretedTextIsAnAmbiguity(t *testing.T) {
	for content, expected := range map[string]string{
		"address,balance,DC\n@1,10.00,C\n@2,35.00,D\n":               `line 1 has the further column "DC"`,
		"address,amount,type\n@1,10.00,credit\n@2,35.00,debit\n":     `line 1 has the further column "type"`,
		"address,name,balance,branch\n@1,Ann,10.00,7\n@2,20.00,8,\n": `line 1 has the further column "name"`,
		"Address,Ledger Balance,Balance\n@1,10.00,5.00\n":            `line 1 has the further column "Ledger Balance"`,
		"address,balance,in cents\n@1,10\n":                          `line 1 has the further column "in cents"`,
		"Address,Balance,,,\n@1,10.00,,@2,30.00\n":                   "in a column without a title",
		"address,balance,\n@1,3\n@2,3,50\n":                          `line 3 has "50" in a column without a title`,
		"address,,balance\n@1,,10.00\n@2,-,35.00\n":                  `line 3 has "-" in a column without a title`,
		"\nSaldos en céntimos\naddress,balance\n@1,10\n":             `line 2 has the title row "Saldos en céntimos"`,
		"@2,77.00\naddress,balance\n@1,1.00\n":                       "line 1 has the title row",
		"address;Balance (cents)\n@1;350\n":                          `line 1 has the title "Balance (cents)"`,
		"address,Balance (¢)\n@1,350\n":                              `line 1 has the title "Balance (¢)"`,
		"address,Balance %\n@1,35\n":                                 `line 1 has the title "Balance %"`,
		"Old address,balance\n@1,35\n":                               `line 1 has the title "Old address"`,
		"address,balance\n@1,7\n@2,0000350\n":                        `line 3 has the zero-padded balance "0000350"`,
		"address,balance\n@1,05\n":                                   `line 2 has the zero-padded balance "05"`,
	} {
		file, err := readContent(content)
		require.NoError(t, err, "%q", content)
		assert.Contains(t, file.Ambiguity, expected, "%q", content)
	}
}

func TestTwoColumnFilesHaveNoAmbiguity(t *testing.T) {
	for _, content := range []string{
		"address,balance\n@1,\"1,250\"\n@2,0.05\n",
		"\ufeff\r\n;;\r\n AMOUNT ;Address;\r\n1.250,00;@1;\r\n;;\r\n0,05;@2;",
		"sep=;\naddress;balance\n@1;1250\n@2;0,05\n",
		"address,balance\n\"@1\n\",\"1250\n\"\n\"\n@2\",.05\n",
	} {
		file, err := readContent(content)
		require.NoError(t, err, "%q", content)
		assert.Empty(t, file.Ambiguity, "%q", content)
		assert.Equal(t, []uint64{125000, 5}, file.Balances, "%q", content)
	}
}

func TestCommaWithTwoReadingsIsRejected(t *testing.T) {
	for _, otherRows := range []string{`@2,"3,50"`, "@2,3.50\n@3,\"3,50\"", "@2,7", "@2,1.000.000"} {
		_, err := readContent("address,balance\n@1,\"1,250\"\n" + otherRows)
		assert.ErrorContains(t, err, `line 2: balance "1,250"`, "%q", otherRows)
	}
}

// KB276
func TestZeroedBytesAreRejected(t *testing.T) {
	for _, lastRow := range []string{"", "@2,12", "@2,12,first"} {
		_, err := readContent("address,balance,note\n@1,10.00,\x00\n" + lastRow + strings.Repeat("\x00", 512))
		assert.ErrorContains(t, err, "line 3 has a NUL byte", "%q", lastRow)
	}
}
