package knownbug

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKnownIssuesListExactlyTheMarkedBugs(t *testing.T) {
	repository, marked, listed := os.DirFS("../.."), map[string]bool{}, map[string]bool{}
	markPattern := regexp.MustCompile(`(?:ExpectFailure\(t|expectFailure\(context), "(KB\d+)"`)
	require.NoError(t, fs.WalkDir(repository, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") && !strings.HasSuffix(path, ".test.js") {
			return err
		}
		source, err := fs.ReadFile(repository, path)
		for _, match := range markPattern.FindAllSubmatch(source, -1) {
			marked[string(match[1])] = true
		}
		return err
	}))
	page, err := fs.ReadFile(repository, "docs/known-issues.md")
	require.NoError(t, err)
	for _, row := range regexp.MustCompile(`(?m)^\| \[(KB\d+)\].*`).FindAllStringSubmatch(string(page), -1) {
		if !strings.Contains(row[0], "(no test)") {
			listed[row[1]] = true
		}
	}
	require.Equal(t, marked, listed)
}
