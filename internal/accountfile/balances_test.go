package accountfile

import (
	"slices"
	"strings"
	"testing"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/payment"
)

var addressReplacer = strings.NewReplacer("@1", payment.Address{1}.String(), "@2", payment.Address{2}.String(), "@3", payment.Address{3}.String())

func TestReadBalancesAcceptsSpreadsheetForms(t *testing.T) {
	for _, content := range []string{
		"address,balance\n@1,3.50\n@2,1234\n@3,0\n",
		"\ufeffOpening balances;;\r\n\r\nName;AMOUNT;Address\r\nCafé;3,5;@1\r\n;;\r\nBus;1.234,00;@2\r\nShop;0,00;@3",
		"Wallet Address;Balance (EUR)\n@1;3,50\n@2;1234\n@3;0\n",
		"Email,account_address,Opening balance in €,Currency\na,@1,3.50,EUR\nb,@2,1234,eur\nc,@3,0,\n",
		"name,address,balance\nBOB,@1,3.50\nAnn,@2,1234\nALL,@3,0\n",
		"Address,Balance\n\"@1\", 3.5\n@2,\"1,234.00\"\n@3,0.00\n,\n",
	} {
		file, err := readContent(content)
		if err != nil || !slices.Equal(file.Keys, []payment.Address{{1}, {2}, {3}}) || !slices.Equal(file.Balances, []uint64{350, 123400, 0}) {
			t.Errorf("%q: file is %v, error %v", content, file, err)
		}
	}
}

func TestReadBalancesNamesTheLine(t *testing.T) {
	for content, expected := range map[string]string{
		"address,balance\n@1,1\n@2,1\n\n@1,2\n":            "line 5: address @1 is also on line 2",
		"address;balance\n@1;1.234\n":                      `line 2: balance "1.234"`,
		"address,balance\n@1,1.234\n":                      `line 2: balance "1.234"`,
		"address,balance\n@1,3,50\n":                       "line 2 has 3 fields",
		"address,balance\n@1,-1\n":                         `line 2: balance "-1"`,
		"address,balance\n@1,1.2E+07\n":                    `line 2: balance "1.2E+07"`,
		"address,balance\n@1,1\n@2,\n":                     `line 3: balance ""`,
		"address,balance\n@1,1\nTotal,1\n":                 `line 3: address "Total"`,
		"address,balance\n@1,92233720368547758.07\n@2,1\n": `line 3: balance "1": the total supply exceeds`,
		"address,balance\n@1,0\n":                          "no account has a positive balance",
		"address;Amount (EUR);Amount (USD)\n@1;1;2\n":      `two columns for amount, "Amount (EUR)" and "Amount (USD)"`,
		"@1,1\n": "no header with the columns address,balance",
	} {
		_, err := readContent(content)
		if err == nil || !strings.Contains(err.Error(), addressReplacer.Replace(expected)) {
			t.Errorf("%q: error is %v, expected %q", content, err, expected)
		}
	}
}

func FuzzReadBalances(f *testing.F) {
	f.Add(addressReplacer.Replace("address;amount\n@1;3,50\n@2;1 000\n"))
	f.Fuzz(func(t *testing.T, content string) {
		if file, err := ReadBalances(strings.NewReader(content)); err == nil {
			if _, accounts := Encode(file.Keys, file.Balances); accounts.TotalSupply == 0 || accounts.TotalSupply > genesis.MaxTotalSupply {
				t.Fatalf("total supply is %d", accounts.TotalSupply)
			}
		}
	})
}
