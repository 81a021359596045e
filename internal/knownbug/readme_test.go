package knownbug

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// listBugIDs returns the distinct first submatches of pattern.
func listBugIDs(text, pattern string) (ids []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		ids = append(ids, match[1])
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

func TestReadmeNamesExactlyTheOpenBugsAndTheLossesFirst(t *testing.T) {
	const rowPattern, idPattern = `(?m)^\| \[(KB\d+)\]`, `(KB\d+)`
	page, err := os.ReadFile("../../docs/known-issues.md")
	require.NoError(t, err)
	readme, err := os.ReadFile("../../README.md")
	require.NoError(t, err)
	require.ElementsMatch(t, listBugIDs(string(page), rowPattern), listBugIDs(string(readme), idPattern),
		"README.md (list B) must name each bug of docs/known-issues.md (list A)")

	var lossRows string
	for section := range strings.SplitSeq(string(page), "## ") {
		if strings.HasPrefix(section, "Losses and wrong answers") {
			lossRows += section
		}
	}
	losses, _, _ := strings.Cut(string(readme), "These lose nothing:")
	require.ElementsMatch(t, listBugIDs(lossRows, rowPattern), regexp.MustCompile(idPattern).FindAllString(losses, -1),
		"README.md (list B) must start with the losses and wrong answers (list A), and name each once there")
}
