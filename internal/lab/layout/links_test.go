package layout

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

var (
	codeBlockPattern   = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpanPattern    = regexp.MustCompile("`[^`\n]*`")
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
	// A target with a colon is an absolute URL, and does not match.
	relativeLinkPattern = regexp.MustCompile(`\]\(([^():#\s]*)(?:#([^()\s]+))?\)`)
	// A source file names a page by its path from the module root, optionally after a quoted heading and "in".
	pageMentionPattern = regexp.MustCompile(`(?:"([A-Z][\w ]+)\\?" in )?\b((?:docs|journal)/[\w/-]+\.md)(?:#([\w-]+))?`)
	sourceExtensions   = []string{".go", ".ts", ".py", ".toml", ".yml", ".service"}
)

// formatAnchor returns the anchor that GitHub gives to heading.
func formatAnchor(heading string) string {
	return strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading), ""), " ", "-")
}

// hasTarget reports whether targetPath exists and, unless anchor is empty, has a heading with that anchor.
func hasTarget(repository fs.FS, targetPath, anchor string) bool {
	if anchor == "" {
		_, err := fs.Stat(repository, targetPath)
		return err == nil
	}
	page, err := fs.ReadFile(repository, targetPath)
	headings := headingPattern.FindAllStringSubmatch(codeBlockPattern.ReplaceAllString(string(page), ""), -1)
	return err == nil && slices.ContainsFunc(headings, func(match []string) bool { return formatAnchor(match[1]) == anchor })
}

// findBrokenLinks checks the relative links of Markdown files, and the pages that source files mention.
func findBrokenLinks(t *testing.T, repository fs.FS) []string {
	var brokenLinks []string
	checkLink := func(filePath, targetPath, anchor string) {
		if !hasTarget(repository, targetPath, anchor) {
			brokenLinks = append(brokenLinks, fmt.Sprintf("%s: %s#%s", filePath, targetPath, anchor))
		}
	}
	readText := func(filePath string) string {
		content, err := fs.ReadFile(repository, filePath)
		require.NoError(t, err)
		return string(content)
	}
	require.NoError(t, fs.WalkDir(repository, ".", func(filePath string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && (entry.Name() == ".git" || entry.Name() == "node_modules"):
			return fs.SkipDir
		case path.Ext(filePath) == ".md":
			prose := codeSpanPattern.ReplaceAllString(codeBlockPattern.ReplaceAllString(readText(filePath), ""), "")
			for _, match := range relativeLinkPattern.FindAllStringSubmatch(prose, -1) {
				checkLink(filePath, path.Join(path.Dir(filePath), cmp.Or(match[1], entry.Name())), match[2])
			}
		case slices.Contains(sourceExtensions, path.Ext(filePath)) && entry.Name() != "links_test.go":
			for line := range strings.Lines(readText(filePath)) {
				if !strings.Contains(line, ".md") {
					continue
				}
				for _, match := range pageMentionPattern.FindAllStringSubmatch(line, -1) {
					checkLink(filePath, match[2], cmp.Or(match[3], formatAnchor(match[1])))
				}
			}
		}
		return nil
	}))
	return brokenLinks
}

func TestLinksAndAnchorsResolve(t *testing.T) {
	for _, link := range findBrokenLinks(t, os.DirFS(moduleRoot)) {
		t.Errorf("broken link in %s", link)
	}
}

func TestBrokenLinksAreFound(t *testing.T) {
	repository := fstest.MapFS{
		"README.md": {Data: []byte("[a](docs/a.md#2000-nodes) [b](docs/b.md) [c](docs/a.md#comment) [d](https://example.com) `f[T](x)`")},
		"docs/a.md": {Data: []byte("# 2,000 `nodes`\n```sh\n# comment\n```\n[a](#2000-nodes) [b](#absent) [c](../README.md)")},
		"main.go":   {Data: []byte(`// See docs/a.md, docs/c.md and "Stale disks" in docs/a.md.`)},
	}
	require.Equal(t, []string{
		"README.md: docs/b.md#", "README.md: docs/a.md#comment", "docs/a.md: docs/a.md#absent",
		"main.go: docs/c.md#", "main.go: docs/a.md#stale-disks",
	}, findBrokenLinks(t, repository))
}
