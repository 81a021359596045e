package layout

import (
	"go/parser"
	"go/token"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// readLayoutRows returns the row of each directory in the package table of docs/reference/packages.md.
func readLayoutRows(t *testing.T) map[string]int {
	page, err := os.ReadFile(path.Join(moduleRoot, "docs/reference/packages.md"))
	require.NoError(t, err)
	_, table, _ := strings.Cut(string(page), "| Package | Job |\n|---|---|\n")
	table, _, _ = strings.Cut(table, "\n\n")
	rows, quotedName := map[string]int{}, regexp.MustCompile("`([^`]+)`")
	for row, line := range strings.Split(table, "\n") {
		names, _, _ := strings.Cut(line, " | ")
		for _, match := range quotedName.FindAllStringSubmatch(names, -1) {
			directory := match[1]
			if !strings.Contains(directory, "/") {
				directory = "internal/" + directory
			}
			require.DirExists(t, path.Join(moduleRoot, directory))
			rows[path.Clean(directory)] = row
		}
	}
	return rows
}

func TestImportsFollowTheLayoutTable(t *testing.T) {
	rows := readLayoutRows(t)
	findRow := func(directory string) int {
		for parent := directory; parent != "."; parent = path.Dir(parent) {
			if row, isListed := rows[parent]; isListed {
				return row
			}
		}
		t.Fatalf("the table in docs/reference/packages.md has no row for %s", directory)
		return 0
	}
	visitSources(t, func(filePath string, source []byte) {
		file, err := parser.ParseFile(token.NewFileSet(), filePath, source, parser.ImportsOnly)
		require.NoError(t, err)
		row := findRow(path.Dir(filePath))
		for _, spec := range file.Imports {
			if imported, isInModule := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), modulePrefix); isInModule && findRow(imported) < row {
				t.Errorf("%s imports %s, which is in a higher row", filePath, imported)
			}
		}
	})
}
