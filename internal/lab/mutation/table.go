package main

import (
	"bytes"
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

// tableSuffix follows the directory of a package in the path of its mutations.
const tableSuffix = "/testdata/mutations.toml"

// mutation replaces the only occurrence of Original in File.
type mutation struct {
	// Name starts with the rule, and is unique in the module.
	Name string `toml:"name"`
	// File is relative to the directory of the package.
	File        string `toml:"file"`
	Original    string `toml:"original"`
	Replacement string `toml:"replacement"`
	// TestedPackage is relative to the root of the module. If it is empty, the mutated package is tested.
	TestedPackage string `toml:"tested_package"`
	// Test names a test of the tested package that detects the mutation.
	Test string `toml:"test"`

	packageDirectory string
}

// loadMutations reads the tables of all packages of the module at rootDirectory.
func loadMutations(rootDirectory string) (mutations []mutation, err error) {
	module := os.DirFS(rootDirectory)
	err = fs.WalkDir(module, ".", func(filePath string, _ fs.DirEntry, err error) error {
		packageDirectory, isTable := strings.CutSuffix(filePath, tableSuffix)
		if err != nil || !isTable {
			return err
		}
		content, err := fs.ReadFile(module, filePath)
		if err != nil {
			return err
		}
		var table struct {
			Mutations []mutation `toml:"mutation"`
		}
		if err := toml.NewDecoder(bytes.NewReader(content)).DisallowUnknownFields().Decode(&table); err != nil {
			return fmt.Errorf("%s: %w", filePath, err)
		}
		for _, m := range table.Mutations {
			m.packageDirectory = packageDirectory
			mutations = append(mutations, m)
		}
		return nil
	})
	return mutations, err
}

func (m mutation) getTestedPackage() string {
	return "./" + cmp.Or(m.TestedPackage, m.packageDirectory)
}

func (m mutation) getSourcePath() string {
	return path.Join(m.packageDirectory, m.File)
}

// buildSource returns the mutated content of the file, in the module at rootDirectory.
func (m mutation) buildSource(rootDirectory string) (string, error) {
	source, err := os.ReadFile(filepath.Join(rootDirectory, m.getSourcePath()))
	if err != nil {
		return "", err
	}
	if count := strings.Count(string(source), m.Original); count != 1 {
		return "", fmt.Errorf("%q occurs %d times in %s, expected once: update %s", m.Original, count, m.getSourcePath(), m.packageDirectory+tableSuffix)
	}
	return strings.Replace(string(source), m.Original, m.Replacement, 1), nil
}

var testLinePattern = regexp.MustCompile(`(?m)^test = .*\n`)

// recordTest stores testName below the name of the mutation, and keeps the rest of its table as it is written.
func (m mutation) recordTest(rootDirectory, testName string) error {
	const entryHeader = "[[mutation]]"
	tablePath, nameLine := filepath.Join(rootDirectory, m.packageDirectory+tableSuffix), "\nname = "+strconv.Quote(m.Name)+"\n"
	content, err := os.ReadFile(tablePath)
	if err != nil {
		return err
	}
	entries := strings.Split(string(content), entryHeader)
	for index, entry := range entries {
		if strings.Contains(entry, nameLine) {
			entries[index] = strings.Replace(testLinePattern.ReplaceAllString(entry, ""), nameLine, nameLine+"test = "+strconv.Quote(testName)+"\n", 1)
			return os.WriteFile(tablePath, []byte(strings.Join(entries, entryHeader)), 0o644)
		}
	}
	return fmt.Errorf("%s has no line %s", tablePath, strings.TrimSpace(nameLine))
}
