package accountfile

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"voltra.dev/voltra/internal/knownbug"
)

func TestAmbiguousBalancesAreRejectedWithTheirLine(t *testing.T) {
	for content, expected := range map[string]string{
		"address,balance\n@1,\"3,50\"\n@2,\"1,250\"\n":          `line 3: balance "1,250"`,
		"address,balance\n@1,\"1,250\"\n@2,3.50\n@3,\"3,50\"\n": `line 2: balance "1,250"`,
		"address,balance\n@1,\"1,250\"\n@2,7\n":                 `line 2: balance "1,250"`,
		"address,balance\n@1,\"1,250\"\n@2,1.000.000\n":         `line 2: balance "1,250"`,

		"address,balance,note\n@1,1,234.00,\n":          "line 2 has 4 fields",
		"address;shop;balance;note\n@1;Gate;2;300;\n":   "line 2 has 5 fields",
		"address,balance,note\n@1,1,234.00\n":           `line 2: balance "1"`,
		"address,balance,\n@1,3,50\n":                   `line 2: balance "3"`,
		"address,balance,branch\n@1,3,50\n@2,4\n":       `line 2: balance "3"`,
		"@2,77.00\naddress,balance\n@1,1.00\n":          "line 1 has an address, but the header is on line 2",
		"address,balance,note\n@1,1,\"a\n@2,2,b\"\n":    "line 2: a quoted value continues",
		"Shops\nAmounts in cents\naddress,amount\n@1,1": `line 2 has "in cents"`,

		"address,Balance (¢)\n@1,350\n":                          `line 1: the title "Balance (¢)"`,
		"address,Balance (GBp)\n@1,350\n":                        `line 1: the title "Balance (GBp)"`,
		"address,Balance %\n@1,35\n":                             `line 1: the title "Balance %"`,
		"address,Balance (EUR/USD)\n@1,35\n":                     `line 1: the title "Balance (EUR/USD)"`,
		"address,balance,unit\n@1,350,cents\n":                   `line 2: column "unit" has "cents"`,
		"address,Balance (€),currency\n@1,3,USD\n":               `line 2: column "currency" has "USD"`,
		"address,Balance (€),unit\n@1,3,USD\n":                   `line 2: column "unit" has "USD"`,
		"address,Balance ($),currency\n@1,3,USD\n@2,3,CAD\n":     `line 3: column "currency" has "CAD"`,
		"address;balance;unit\n@1;3;€\n@2;4;zł\n":                `line 3: column "unit" has "zł"`,
		"address;balance;unit\n@1;3;US$\n@2;4;kr.\n":             `line 3: column "unit" has "kr."`,
		"address;balance;unit\n@1;3;n/a\n@2;4;EUR\n@3;4;Dollars": `line 4: column "unit" has "Dollars"`,

		"address,balance,ccy\n@1,0,-\n@2,4,USD\n@3,4,EUR\n":                 `line 4: column "ccy" has "EUR"`,
		"address,balance,note\n@1,3,USD\n@2,4,EUR\n@3,4,new\n@1,4,moved\n":  `line 3: column "note" has "EUR"`,
		"address,balance,currency\n@1,350,EUR cents\n":                      `line 2: column "currency" has "EUR cents"`,
		"address,balance,holder\n@1,1,234.00\n@2,500.00,Shop\n":             `line 2: balance "1"`,
		"address,balance,notes (optional)\n@1,1,234.00\n":                   `line 2: balance "1"`,
		"address,limit,balance,note\n@1,1,250.00,500.00\n@2,100.00,20.00\n": `line 2: balance "250.00"`,
		"address,balance,Country ccy\n@1,3,USD\n@2,4,EUR\n":                 `line 3: column "Country ccy" has "EUR"`,
		"All amounts in EUR cents\naddress,amount\n@1,1":                    `line 1 has "cents"`,
		"£'000\naddress,amount\n@1,1":                                       `line 1 has "£'000"`,

		"$000\naddress,amount\n@1,1":                      `line 1 has "$000"`,
		"EUR (000)\naddress,amount\n@1,1":                 `line 1 has "000"`,
		"in 1,000 EUR\naddress,amount\n@1,1":              `line 1 has "in 1,000"`,
		"HUF thousand\naddress,amount\n@1,1":              `line 1 has "HUF thousand"`,
		"address,balance,balance (closing)\n@1,1,2":       `line 1: both`,
		"EUR bn\naddress,amount\n@1,1":                    `line 1 has "EUR bn"`,
		"in Tsd. EUR\naddress,amount\n@1,1":               `line 1 has "Tsd. EUR"`,
		"Amounts x 1000\naddress,amount\n@1,1":            `line 1 has "x 1000"`,
		"in EUR thousand\naddress,amount\n@1,1":           `line 1 has "EUR thousand"`,
		"Balances in kEUR\naddress,amount\n@1,1":          `line 1 has "kEUR"`,
		"Balances, TEUR\naddress,amount\n@1,1":            `line 1 has "TEUR"`,
		"Balances (€m)\naddress,amount\n@1,1":             `line 1 has "€m"`,
		"in million USD\naddress,amount\n@1,1":            `line 1 has "in million"`,
		"address,Opening balance,Closing balance\n@1,1,2": `line 1: both "Opening balance" and "Closing balance"`,

		"address,balance,note\n@1,3,new\n@2,5,PHP\n":                 `line 3: column "note" has "PHP"`,
		"address,balance,note\n@1,3,new\n@2,5,PHP payroll account\n": `line 3: column "note" has "PHP"`,
		"address,balance,note\n@1,3,new\n@2,5,in PHP since May\n":    `line 3: column "note" has "PHP"`,
		"address,balance,note\n@1,3,new\n@2,5,PHP; ask Ana\n":        `line 3: column "note" has "PHP"`,
		"address,balance,note\n@1,3,new\n@2,5,USD Account\n":         `line 3: column "note" has "USD"`,
		"address,balance,ledger\n@1,3,new\n@2,5,USD-002\n":           `line 3: column "ledger" has "USD"`,
		"address,balance,ledger\n@1,3,KES-001\n@2,5,UGX-002\n":       `line 3: column "ledger" has "UGX"`,
		"address,balance,ledger\n@1,3,EUR-001\n@2,5,KES-002\n":       `line 3: column "ledger" has "KES"`,
		"address,Balance (EUR),ledger\n@1,3,KES-001\n@2,5,KES-002\n": `line 2: column "ledger" has "KES"`,
		"Balances in Thousand Shillings\naddress,amount\n@1,1":       `line 1 has "in Thousand"`,
		"Thousand Oaks in thousands\naddress,amount\n@1,1":           `line 1 has "thousands"`,
		"address,balance,note\n@1,3,INV-17\n@2,5,USD\n":              `line 3: column "note" has "USD"`,
		"address,Opening balance,Closing\n@1,1,2":                    `line 1: both`,
		"address,balance,Closing bal.\n@1,1,2":                       `line 1: both`,
		"address,balance,balance_end\n@1,1,2":                        `line 1: both`,
		"address,balance,Dr/Cr\n@1,1,Dr\n":                           `line 2: column "Dr/Cr" has "Dr"`,
		"address,balance,D/C\n@1,1,C\n@2,1,D\n":                      `line 3: column "D/C" has "D"`,
		"address,balance,Sign\n@1,1,1\n@2,1,-1\n":                    `line 3: column "Sign" has "-1"`,
		"address,balance,CdtDbtInd\n@1,1,CRDT\n@2,1,DBIT\n":          `line 3: column "CdtDbtInd" has "DBIT"`,
		"address,balance,Debit/Credit indicator\n@1,1,Debit\n":       `line 2: column "Debit/Credit indicator"`,
		"address,balance,note\n@1,3,new\n@2,5,held as CAD since May": `line 3: column "note" has "CAD"`,
		"address,balance,note\n@1,3,new\n@2,5,CAD instead of euros":  `line 3: column "note" has "CAD"`,
		"address,Starting balance,Closing\n@1,1,2":                   `line 1: both`,
		"address,Opening balance (EUR),Ending (EUR)\n@1,1,2":         `line 1: both`,
		"address,side,balance\n@1,+,1\n@2,Dr,2\n":                    `line 3: column "side" has "Dr"`,
		"address,side,balance\n@1,+,1\n@2,-,2\n":                     `line 3: column "side" has "-"`,
		"address,amount,Available balance\n@1,1,2":                   `line 1: both`,
		"address,amount,balance_minor\n@1,1,2":                       `line 1: both`,
		"address,Opening balance,Balance 31.12.2026\n@1,1,2":         `line 1: both`,
		"address,balance,Currency\n@1,1,kEUR":                        `line 2: column "Currency" has "kEUR"`,
		"address,balance,Unit\n@1,1,kEUR":                            `line 2: column "Unit" has "kEUR"`,
		"Rs. in lakhs\naddress,amount\n@1,1":                         `line 1 has "lakhs"`,
		"INR crore\naddress,amount\n@1,1":                            `line 1 has "crore"`,
		"Amounts in paise\naddress,amount\n@1,1":                     `line 1 has "paise"`,
		"in Tausend Euro\naddress,amount\n@1,1":                      `line 1 has "in Tausend"`,
		"in billions\naddress,amount\n@1,1":                          `line 1 has "billions"`,

		"address,Balance (EUR),note\n@1,1250,USD\n@2,5,new\n":                 `line 2: column "note" has "USD"`,
		"address,Balance (EUR),note\n@1,1250,new\n@2,5,kept in $\n":           `line 3: column "note" has "$"`,
		"address,balance,note,currency\n@1,3,new,EUR\n@2,5,really GBP!,EUR\n": `line 3: column "note" has "GBP"`,
		"address,balance,note\n@1,3,new\n@2,5,(USD)\n":                        `line 3: column "note" has "USD", but other rows name no currency`,
		"address,balance,note\n@1,3,\n@2,5,USD\n":                             `line 3: column "note" has "USD", but other rows name no currency`,
	} {
		assertRejected(t, content, expected)
	}
}

func TestUnambiguousBalancesAreAccepted(t *testing.T) {
	for _, content := range []string{
		"address,balance\n@1,\"1,250\"\n@2,3.00\n",
		"address,balance,branch\n@1,1250,17\n@2,3,250\n",
		"address,balance,note\n@1,1250,rent,\n@2,3,,\n",
		"address,balance,note\n@1,1250.00,17\n@2,3,\"two\nlines\"\n",
		"address,balance,note\n@1,1250,replaces @3\n@2,3,\n",
		"address,Balance (€),currency\n@1,1250,EUR\n@2,3,€\n",
		"address,Balance (€),currency\n@1,1250,Euro\n@2,3,Euro\n",
		"address,Balance ($),currency\n@1,1250,US Dollar\n@2,3,US Dollar\n",
		"address,Balance ($),unit\n@1,1250,CAD\n@2,3,cad\n",
		"address,Balance (PLN),unit\n@1,1250,zł\n@2,3,PLN\n",
		"owner,address,Balance (EUR)\nbob,@1,1250\nalice,@2,3\n",
		"Address;Balance (EUR);Pays\n@1;1250;FR\n@2;3;FR\n",
		"Address,Balance (CAD),Language\n@1,1250,fr\n@2,3,fr\n",
		"Address,Balance (CHF),Country\n@1,1250,CHE\n@2,3,CHE\n",
		"Address,Balance (EUR),Zones\n@1,1250,All\n@2,3,All\n",
		"Address,Balance,St\n@1,1250,CT\n@2,3,CT\n",
		"Address,Balance (￥),Currency\n@1,1250,JPY\n@2,3,JPY\n",
		"Address,Balance (£),Currency\n@1,1250,Pound Sterling\n@2,3,GBP\n",
		"Address,Store,Balance,Street\n@1,7,1250.00,Market Square\n@2,8,3,12 High Street\n",
		"Address,Store,Balance,Change\n@1,7,1250.00,-1.20\n@2,8,3,3.50\n",
		"address,Balance (EUR),note\n@1,1250,5 € fee waived\n@2,3,new\n",
		"address,Balance (EUR),shop\n@1,1250,TOP SHOP\n@2,3,ALL SAINTS\n",
		"address,Balance (EUR),branch\n@1,1250,SEK\n@2,3,AMS\n",
		"address,balance,note\n@1,1250,in USD\n@2,3,USD account\n",
		"address,balance,pending_balance\n@1,1250.00,0\n@2,3.00,0\n",
		"address,Balance (EUR),company\n@1,1250,CAD Design Ltd\n@2,3,Bakery\n",
		"Limit 10,000 or 10 000\naddress,balance\n@1,1250\n@2,3\n",
		"Amounts in dollars and cents\naddress,balance\n@1,1250\n@2,3\n",
		"address,balance,note\n@1,1250,PHP developer\n@2,3,new\n",
		"address,Balance (EUR),job\n@1,1250,senior CAD engineer\n@2,3,PHP developer in Lyon\n",
		"address,balance,customer_id\n@1,1250,KES-1042\n@2,3,1043\n",
		"address,Balance (EUR),customer_id\n@1,1250,KES-1042\n@2,3,MUE-1043\n",
		"Wallets in Thousand Oaks\naddress,balance\n@1,1250\n@2,3\n",
		"address,balance,title,note\n@1,1250,Dr,-\n@2,3,Ms,new\n",
		"address,balance,country\n@1,1250,CR\n@2,3,-\n",
		"address,amount,Balance date,Balance currency\n@1,1250,2026-12-31,EUR\n@2,3,2026-12-31,EUR\n",
		"address,balance,card\n@1,1250,Debit\n@2,3,Credit\n",
		"address,balance,Dr/Cr\n@1,1250,Cr\n@2,3,Cr\n",
		"USD M-Pesa float\naddress,balance\n@1,1250\n@2,3\n",
		"Thousand Oaks Center\naddress,balance\n@1,1250\n@2,3\n",
	} {
		assertAccepted(t, content)
	}
}

// KB272
func TestBalancesOutsideTheirColumnAreRejected(t *testing.T) {
	for content, expected := range map[string]string{
		"Address,Balance,,Address 2,Balance 2\n@1,10,,@2,30\n":                      `line 1: both "Balance" and "Balance 2"`,
		"address,amount,address.1,amount.1\n@1,10,@2,30\n":                          `line 1: both "amount" and "amount.1"`,
		"address,Balance (EUR),address2,Balance (EUR)2\n@1,10,@2,30\n":              `line 1: both`,
		"address,name,branch,balance,note\n@1,Ann,7,10.00\n@2,Li, Bo,8,20.00\n":     "lines 2 and 3 can have their balances in different columns",
		"address,name,branch,balance,note\n@1,Ann,7,10.00,vip\n@2,Li, Bo,8,20.00\n": "lines 2 and 3 can have their balances in different columns",
		"address;name;balance;branch\n@1;Ann;10.00;7\n@2;20.00;8\n":                 "lines 3 and 2 can have their balances in different columns",
	} {
		assertRejected(t, content, expected)
	}
	for _, content := range []string{
		"address,balance,Address 2,Balance 2025\n@1,1250,Floor 3,9\n@2,3,,9\n",
		"address;id;balance;note\n@1;1043;1250;vip\n@2;A17;3;new\n",
		"address;id;balance;branch\n@1;1043;1250;\n@2;A17;3;7\n",
		"address;id;balance;branch\n@1;1043;1250\n@2;1044;3;7\n",
		"address;id;balance;branch\n@1;1043;1250\n@2;;3;7\n",
		"address;name;balance;branch\n@1;Ann;1250\n@2;Bob;3;7\n",
		"address;name;balance;note\n@1;1664;1250\n@2;Bob;3;new\n",
		"address,id,balance,limit\n@1,1001,1250.00,NULL\n@2,C1002,3.00,500\n",
		"address,phone,balance,branch\n@1,5550100,1250.00,NULL\n@2,NULL,3.00,7\n",
		"address,phone,balance,branch\n@1,5550100,1250.00,\\N\n@2,\\N,3.00,7\n",
	} {
		assertAccepted(t, content)
	}
}

// assertAccepted expects the balances 1250.00 and 3.00.
func assertAccepted(t *testing.T, content string) {
	t.Helper()
	_, balances, err := ReadBalances(strings.NewReader(addressReplacer.Replace(content)))
	if assert.NoError(t, err, "%q", content) {
		assert.Equal(t, []uint64{125000, 300}, balances, "%q", content)
	}
}

func TestMixedColumnsBesideTheBalanceAreAccepted(t *testing.T) {
	_, balances, err := ReadBalances(strings.NewReader(addressReplacer.Replace("address;zip;balance;note\n@1;10115;1;vip\n@2;SW1A;2;2024\n@3;EC1A;3;new\n")))
	assert.NoError(t, err)
	assert.Equal(t, []uint64{100, 200, 300}, balances)
}

// KB274
func TestNegativeSignsAmongEmptyCellsAreRejected(t *testing.T) {
	for content, expected := range map[string]string{
		"address,balance,\n@1,10.00,\n@2,35.00,Dr\n":       `line 3: column "" has "Dr"`,
		"address,balance,side\n@1,10.00,DR.\n@2,35.00\n":   `line 2: column "side" has "DR"`,
		"address,balance,side\n@1,10.00,Dr\n@2,35.00,Dr\n": `line 2: column "side" has "Dr"`,
		"address,balance,\n@1,10.00,\n@2,35.00,Debit\n":    `line 3: column "" has "Debit"`,
		"address,balance,Soll/Haben\n@1,10,H\n@2,35,S\n":   `line 3: column "Soll/Haben" has "S"`,
		"address,,balance\n@1,,10.00\n@2,-,35.00\n":        `line 3: column "" has "-"`,
	} {
		assertRejected(t, content, expected)
	}
	for _, content := range []string{
		"address,balance,Title\n@1,1250,Dr\n@2,3,\n",
		"Saldos en pesos con centavos\naddress,balance,note\n@1,1250,\n@2,3,\n",
		"address,balance,Título\n@1,1250,Dr\n@2,3,\n",
		"address,balance,\n@1,1250,Dr\n@2,3,Ms\n",
		"address,balance,note,card\n@1,1250,-,Debit\n@2,3,,\n",
	} {
		assertAccepted(t, content)
	}
}

// KB276
func TestZeroedBytesAreRejected(t *testing.T) {
	zeros := strings.Repeat("\x00", 512)
	assertRejected(t, "address,balance\n@1,10.00\n@2,12"+zeros, "line 3 has a NUL byte")
	assertRejected(t, "address,balance\n@1,10.00\n"+zeros, "line 3 has a NUL byte")
	assertRejected(t, "address,balance,note\n@1,10.00,first"+zeros+"ninth\n@2,3.00,\n", "line 2 has a NUL byte")
	assertAccepted(t, "address,balance,note\n@1,1250,\x00\n@2,3,new\n")
}

func TestColumnsThatCanChangeABalanceAreRejected(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB277", "An error is expected but got nil") {
		return
	}
	assertRejected(t, "address,balance,DC\n@1,10.00,C\n@2,35.00,D\n", "line 3")
	assertRejected(t, "address,amount,type\n@1,10.00,credit\n@2,35.00,debit\n", "line 3")
	assertRejected(t, "address,balance,unit\n@1,10,1000\n@2,35,1000\n", "line 2")
	assertRejected(t, "address,name,balance,branch\n@1,Ann,10.00,7\n@2,20.00,8,\n", "line")
	assertRejected(t, "Address,Balance,,,\n@1,10.00,,@2,30.00\n", "line")
	assertRejected(t, "Address,Ledger Balance,Balance\n@1,10.00,5.00\n", "line 1")
}

func assertRejected(t *testing.T, content, expected string) {
	t.Helper()
	_, _, err := ReadBalances(strings.NewReader(addressReplacer.Replace(content)))
	assert.ErrorContains(t, err, expected, "%q", content)
}

// KB275
func TestBalancesInOtherUnitsAreRejected(t *testing.T) {
	for content, expected := range map[string]string{
		"address,amount,currency,exponent\n@1,1000,EUR,2\n":         `line 2: column "exponent" has "2"`,
		"address,balance,Decimal places\n@1,1000,2\n":               `line 2: column "Decimal places" has "2"`,
		"address,balance,scale\n@1,10,1000\n":                       `line 2: column "scale" has "1000"`,
		"Amounts in centavos\naddress,balance\n@1,1000\n":           `line 1 has "centavos"`,
		"Angaben in Tsd.\naddress,balance\n@1,1000\n":               `line 1 has "Tsd"`,
		"# amounts: minor_units\naddress,balance\n@1,1000\n":        `line 1 has "minor_units"`,
		"In the smallest currency unit\naddress,balance\n@1,1000\n": `line 1 has "smallest currency unit"`,
	} {
		assertRejected(t, content, expected)
	}
	assertAccepted(t, "address,balance,decimals\n@1,1250.00,2\n@2,3,2\n")
	assertAccepted(t, "address;balance;exponent\n@1;1250;0\n@2;3;0\n")
	assertAccepted(t, "Pesos y centavos\naddress,balance\n@1,1250\n@2,3\n")
}
