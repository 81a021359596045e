package csvfile

import (
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func readAmounts(content string) ([]uint64, error) {
	reader, err := NewReader(strings.NewReader(content), []string{"wallet_id", "amount"}, "note")
	if err != nil {
		return nil, err
	}
	var amounts []uint64
	for err = reader.ReadRow(); err == nil; err = reader.ReadRow() {
		amount, err := reader.ParseInteger(1)
		if err != nil {
			return nil, err
		}
		amounts = append(amounts, amount)
	}
	if errors.Is(err, io.EOF) {
		return amounts, nil
	}
	return nil, err
}

func TestSpreadsheetFormsGiveEqualValues(t *testing.T) {
	const plain = "wallet_id,amount\na,1250\nb,1000000\n"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(plain)
	if err != nil {
		t.Fatal(err)
	}
	for _, content := range []string{
		plain, utf16, "\ufeff" + plain, strings.ReplaceAll(plain, "\n", "\r\n"), strings.ReplaceAll(plain, "\n", "\r"),
		"sep=;\nExport of \"March\n\nWallet ID;Amount;\na;1 250,00;\n;;\nb;1.000.000;",
		"wallet_id,amount\na,1.25E+03\nb,1e+06\n",
		"other\tamount\twallet_id\n\t1250.0\ta\n\t 1'000'000 \tb\n",
		"wallet_id, amount, note\na, \"1,250\", \"two\nlines\"\nb, \"10,00,000\"\n",
	} {
		if amounts, err := readAmounts(content); err != nil || !slices.Equal(amounts, []uint64{1250, 1000000}) {
			t.Errorf("%q: amounts = %v, error = %v", content, amounts, err)
		}
	}
}

func TestErrorsNameLineAndValue(t *testing.T) {
	for content, expected := range map[string]string{
		"a,1\n":                     "no header with the columns wallet_id,amount",
		"wallet_id,amount,Amount\n": "two columns",
		"title\r\nwallet_id;amount\r\na;1.250\r\n":  `line 3: amount "1.250": the separator`,
		"wallet_id,amount\na,1.000\n":               "the separator",
		"wallet_id,amount\na,1,250\n":               "line 2 has 3 fields",
		"wallet_id,amount\na,1.23457E+11\n":         "lost digits",
		"wallet_id,amount\na,\n":                    `amount ""`,
		"wallet_id;amount\na;1.250,00 €\n":          "currency symbol",
		"wallet_id,amount\na,18446744073709551616":  "exceeds",
		"wallet_id,amount\na,1\n\"unterminated,2\n": "line 3",
	} {
		if _, err := readAmounts(content); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: error = %v, expected %q", content, err, expected)
		}
	}
}

func FuzzReader(f *testing.F) {
	f.Add("title\nwallet_id;amount\r\na;1 250,00\n")
	f.Fuzz(func(t *testing.T, content string) {
		if amounts, err := readAmounts(content); err == nil && len(amounts) > len(content) {
			t.Fatalf("%d rows from %d bytes", len(amounts), len(content))
		}
	})
}
