package main

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

// createModule writes a module whose only mutation turns `const Limit = 1` into replacement.
func createModule(t *testing.T, replacement, storedTest, furtherTests string) options {
	const tests = `package rule
import "testing"
func TestOther(*testing.T) {}
func TestLimit(t *testing.T) { if Limit != 1 { t.Fail() } }
`
	table := fmt.Sprintf("[[mutation]]\nname = \"R1 limit\"\nfile = \"rule.go\"\noriginal = \"= 1\"\nreplacement = %q\ntest = %q\n", replacement, storedTest)
	rootDirectory := t.TempDir()
	require.NoError(t, os.CopyFS(rootDirectory, fstest.MapFS{
		"go.mod":             {Data: []byte("module example.com/sample\ngo 1.26\n")},
		"rule/rule.go":       {Data: []byte("package rule\nconst Limit = 1\n")},
		"rule/rule_test.go":  {Data: []byte(tests + furtherTests)},
		"rule" + tableSuffix: {Data: []byte(table)},
	}))
	anyText := *regexp.MustCompile("")
	return options{rootDirectory: rootDirectory, namePattern: anyText, pathPattern: anyText, parallelCount: 1, recordsTests: true}
}

func TestDetectingTestIsFoundAndRecorded(t *testing.T) {
	for _, storedTest := range []string{"TestLimit", "TestOther", "TestDeleted", ""} {
		t.Run(storedTest, func(t *testing.T) {
			t.Parallel()
			options, output := createModule(t, "= 2", storedTest, ""), &strings.Builder{}
			require.NoError(t, runMutations(t.Context(), options, output), output)
			mutations, err := loadMutations(options.rootDirectory)
			require.NoError(t, err)
			require.Equal(t, "TestLimit", mutations[0].Test)
		})
	}
}

func TestOnlyAFailureThatTheMutationCausesCounts(t *testing.T) {
	for expectedOutput, options := range map[string]options{
		"it survives":                         createModule(t, "= 2 - 1", "TestLimit", ""),
		"ended without a failed test":         createModule(t, "= undefined", "TestLimit", ""),
		"the tests fail without the mutation": createModule(t, "= 2", "TestBroken", "func TestBroken(t *testing.T) { t.Fail() }"),
	} {
		t.Run(expectedOutput, func(t *testing.T) {
			t.Parallel()
			output := &strings.Builder{}
			require.ErrorContains(t, runMutations(t.Context(), options, output), "1 of 1 mutations are not detected")
			require.Contains(t, output.String(), expectedOutput)
		})
	}
}
