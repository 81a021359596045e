package knownbug

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// An entry can name a deleted test only if one of its lines has a test that exists, the word "replace" or "replaces", and then that name.
func TestEachTestOfABugExistsOrHasASuccessor(t *testing.T) {
	repository, isDefined := os.DirFS("../.."), map[string]bool{}
	definitionPattern, namePattern := regexp.MustCompile(`(?m)^func (\w+)\(`), regexp.MustCompile(`\b(Test|Fuzz)[A-Z]\w*`)
	require.NoError(t, fs.WalkDir(repository, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(repository, path)
		for _, match := range definitionPattern.FindAllSubmatch(source, -1) {
			isDefined[string(match[1])] = true
		}
		return err
	}))
	paths, err := fs.Glob(repository, "journal/bugs/*.md")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	replacementPattern := regexp.MustCompile(`(?m)^(.*?)\breplaces?\b(.*)$`)
	for _, path := range paths {
		entry, err := fs.ReadFile(repository, path)
		require.NoError(t, err)
		var replacedNames []string
		for _, match := range replacementPattern.FindAllStringSubmatch(string(entry), -1) {
			if slices.ContainsFunc(namePattern.FindAllString(match[1], -1), func(name string) bool { return isDefined[name] }) {
				replacedNames = append(replacedNames, namePattern.FindAllString(match[2], -1)...)
			}
		}
		for _, name := range namePattern.FindAllString(string(entry), -1) {
			assert.True(t, isDefined[name] || slices.Contains(replacedNames, name),
				"%s names %s, which does not exist: restore it, or add the sentence \"`TestNew` replaces `%[2]s`\"", path, name)
		}
	}
}
