package amountcsv

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

func readPayments(content string) (*PaymentList, error) {
	return ReadPayments(strings.NewReader(strings.ReplaceAll(content, "@", payment.NewKey([32]byte{1}).GetAddress().String())))
}

func TestSavedFormsOfAListGiveTheSameRequests(t *testing.T) {
	expected, err := readPayments("payee,amount,reference\n@,1250.50,1234\n@,3,Top-up 7\n@,3,0123456789abcdef0123456789abcdef\n")
	require.NoError(t, err)
	require.Equal(t, []any{uint64(125650), "", "0123456789abcdef0123456789abcdef"}, []any{expected.Total, expected.Ambiguity, expected.Payments[2].Request.Reference.String()})
	for _, content := range []string{
		"\ufeffReference;Payee;Amount\r\n00000000000000000000000000001234;@;1.250,50\r\n TOP-UP  7 ;@;3,00\r\n01234567-89AB-CDEF-0123-456789ABCDEF;@;3\r\n;;\r\n",
		"payee\tamount\treference\n@\t1,250.5\t1234.0\n@\t3.0\t\"top-up 7\"\n@\t3\t0123456789abcdef0123456789abcdef",
	} {
		list, err := readPayments(content)
		require.NoError(t, err)
		require.Equal(t, expected, list)
	}
}

func TestListThatCouldBeMisreadIsRejectedOrMarked(t *testing.T) {
	for rows, expectedText := range map[string]string{
		"":                               "no payment",
		"@,1,a\n@,1.00,A":                "of line 2",
		"@,1,":                           "line 2: reference",
		"@,1,1.23457E+11":                "can change this value",
		"@,1,1234567890123456":           "can change this value",
		"@,1,2027-01-09":                 "can change this value",
		"@,1,Müller":                     "ASCII",
		"@,0,a":                          "at least 0.01",
		"@,-1,a":                         "non-negative",
		"@,\"1,250\",a":                  "decimal mark",
		"@,1,a\nTotal,1,":                "line 3: payee",
		"@,1," + strings.Repeat("1", 32): "can change this value",
		"@,1," + strings.Repeat("0", 28) + "1e15":  "can change this value",
		"@,1,00000000-0000-0000-0000-000000000000": "all zeros",
	} {
		_, err := readPayments("payee,amount,reference\n" + rows)
		require.ErrorContains(t, err, expectedText, rows)
	}
	// A spreadsheet saves "January 2027" as "Jan-27", and that as "27-Jan".
	for _, reference := range []string{"January 2027", "Jan-27", "27-Jan", "SEPT2", `"Mar 5, 2027"`, "2027-Dec-01", "9:30 AM", "-007", "(5)", "$5.0", "5.0%", "=A1", "+a", ".50"} {
		_, err := readPayments("payee,amount,reference\n@,1," + reference)
		require.ErrorContains(t, err, "can change this value", reference)
	}
	for _, reference := range []string{"Salary January 2027", "May", "Maya-27", "INV-27", "#123", "dec00000000000000000000000000001"} {
		_, err := readPayments("payee,amount,reference\n@,1," + reference)
		require.NoError(t, err, reference)
	}
	for _, content := range []string{"payee,amount,reference,unit\n@,1,a,cents", "In cents\npayee,amount,reference\n@,1,a", "payee,amount,reference\n@,000350,a"} {
		list, err := readPayments(content)
		require.NoError(t, err)
		require.NotEmpty(t, list.Ambiguity, content)
	}
}

// KB1832
func TestQuotedLiteralIsRejectedOrRecognizedAfterASave(t *testing.T) {
	const header = "payee,amount,reference\n@,1,"
	for _, literal := range []string{"0f8fad5b-d9cb-469f-a165-70867728950e", "0F8FAD5BD9CB469FA16570867728950E"} {
		saved, err := readPayments(header + literal)
		require.NoError(t, err)
		for _, prefix := range []string{"'", "' ", "''"} {
			quoted, err := readPayments(header + prefix + literal)
			require.NoError(t, err)
			require.Contains(t, saved.Payments[0].ListQuotedRequests(), quoted.Payments[0].Request, prefix)
		}
		for _, prefix := range []string{"'" + "''", "' ' ", "'' "} {
			_, err := readPayments(header + prefix + literal)
			require.ErrorContains(t, err, "can change this value", prefix)
		}
	}
}

// KB2420
func TestDittoMarksHideNoRowOfAList(t *testing.T) {
	for _, content := range []string{
		"payee,amount,reference\n@,1,salary\n@,2,\"\n@,3,\"\n",
		"payee;amount;reference\r\n@;1;salary\r\n@;2;\"\r\n@;3;\"",
		"reference,payee,amount\nsalary,@,1\n\",@,2\n\",@,3\n",
		"amount\treference\tpayee\n1\tsalary\t@\n2\t\"\t@\n3\t\"\t@\n",
		"payee,amount,reference,note\n@,1,a,salary\n@, 2,b,\"\n @,3,c,\"\n",
	} {
		_, err := readPayments(content)
		require.ErrorContains(t, err, "line 3: a quoted value continues on the next line", content)
	}
	list, err := readPayments("payee,amount,reference,note\n@,1,\"a\n\",\"first line\nsecond line, of two\"\n")
	require.NoError(t, err)
	require.Equal(t, computeReference("a"), list.Payments[0].Request.Reference)
}
