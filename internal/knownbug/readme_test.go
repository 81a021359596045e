package knownbug

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadmeNamesExactlyTheOpenLossesAndWrongAnswers(t *testing.T) {
	page, err := os.ReadFile("../../docs/known-issues.md")
	require.NoError(t, err)
	var listedIDs []string
	for section := range strings.SplitSeq(string(page), "## ") {
		if strings.HasPrefix(section, "Losses and wrong answers") {
			for _, row := range regexp.MustCompile(`(?m)^\| \[(KB\d+)\]`).FindAllStringSubmatch(section, -1) {
				listedIDs = append(listedIDs, row[1])
			}
		}
	}
	slices.Sort(listedIDs)
	readme, err := os.ReadFile("../../README.md")
	require.NoError(t, err)
	require.ElementsMatch(t, slices.Compact(listedIDs), regexp.MustCompile(`KB\d+`).FindAllString(string(readme), -1),
		"README.md (list B) must name each loss and wrong answer of docs/known-issues.md (list A) once")
}
