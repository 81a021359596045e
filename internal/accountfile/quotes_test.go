package accountfile

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

func TestQuotedValuesOfSpreadsheetsAreAccepted(t *testing.T) {
	for _, content := range []string{
		"address,balance\n\"@1\n\",\"1250\n\"\n\"\n@2\",3\n",
		"address,balance,postal\n@1,1250,\"Acme\nHigh Street, 12\nLondon, UK\n\"\n@2,3,\"\n\"\n",
		"postal,address,balance\n\"Acme, 2, 3\nHigh Street, 12\",@1,1250\n\"\nLondon\",@2,3\n",
		"address,postal,balance,owner\n@1,\"Acme\nLondon\",1250,@3\n@2,,3,@3\n",
		"address,balance,note\n@1,1250,\"moved, was @3\nin May\"\n@2,3,\"5\"\" screen\"\n",
		"note,address,balance\n\"replaces @3\nsince May\",@1,1250\n\"@3\n\",@2,3\n",
		"address,name,balance,note\n@1,\", \",1250,\n@2,\"Smith, Bob\",3\n",
		"address,balance,city,branch\n@1,1250,Lyon,North\n@2,3,\",\"\n",
	} {
		file, err := readContent(content)
		require.NoError(t, err, "%q", content)
		assert.Equal(t, []uint64{125000, 300}, file.Balances, "%q", content)
	}
}

// KB270
func TestNoPairOfStrayQuotesChangesAnUnambiguousFile(t *testing.T) {
	const rowCount, columnCount = 3, 5
	formats := []string{`"%.0s`, ` " %.0s`, `"%s`, `%s"`}
	for layout := range columnCount * columnCount {
		addressIndex, balanceIndex := layout/columnCount, layout%columnCount
		if addressIndex == balanceIndex {
			continue
		}
		cells := slices.Repeat([]string{""}, (rowCount+1)*columnCount)
		cells[addressIndex], cells[balanceIndex] = "address", "balance"
		for row := 1; row <= rowCount; row++ {
			cells[row*columnCount+addressIndex], cells[row*columnCount+balanceIndex] = payment.Address{byte(row)}.String(), strconv.Itoa(row)
		}
		for first := columnCount; first < len(cells); first++ {
			for second := first + 1; second < len(cells); second++ {
				for formatPair := range len(formats) * len(formats) {
					firstFormat, secondFormat := formats[formatPair/len(formats)], formats[formatPair%len(formats)]
					if firstFormat == `"%s` && secondFormat == `%s"` && first/columnCount == second/columnCount {
						continue // This is an ordinary quoted value.
					}
					changed := slices.Clone(cells)
					changed[first], changed[second] = fmt.Sprintf(firstFormat, cells[first]), fmt.Sprintf(secondFormat, cells[second])
					content := ""
					for fields := range slices.Chunk(changed, columnCount) {
						content += strings.Join(fields, ";") + "\n"
					}
					if file, err := readContent(content); err == nil && file.Ambiguity == "" {
						assert.Equal(t, []uint64{100, 200, 300}, file.Balances, "%q", content)
					}
				}
			}
		}
	}
}
