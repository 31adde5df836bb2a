package architecture

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	repository = os.DirFS(rootDirectory)

	codeBlockPattern   = regexp.MustCompile("(?s)```.*?```")
	linkPattern        = regexp.MustCompile(`\]\(([^):\s]+)\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
	// A path may omit its leading "internal/".
	pathPattern = regexp.MustCompile(
		"`((?:internal|api|client|cmd|sdk|web|workloads|lib|crypto|core|node|operator|business|dev|testing)/[\\w./-]+)`")
	citedTestPattern    = regexp.MustCompile("`((?:\\w+\\.)?(?:Test|Fuzz|Benchmark)[A-Z]\\w*)`")
	testFunctionPattern = regexp.MustCompile(`(?m)^func ((?:Test|Fuzz|Benchmark)\w+)\(`)
)

func listManualPages() []string {
	return slices.Concat(must(fs.Glob(repository, "docs/*.md")), must(fs.Glob(repository, "docs/*/*.md")),
		[]string{"README.md", "CHANGELOG.md", "internal/crypto/supply/README.md"})
}

// findInFile returns the first group of each match of pattern outside the file's fenced code blocks.
func findInFile(name string, pattern *regexp.Regexp) (groups []string) {
	text := codeBlockPattern.ReplaceAllString(string(must(fs.ReadFile(repository, name))), "")
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		groups = append(groups, match[1])
	}
	return groups
}

func isInRepository(name string) bool {
	_, err := fs.Stat(repository, path.Clean(name))
	return err == nil
}

func hasAnchor(page, anchor string) bool {
	return slices.ContainsFunc(findInFile(page, headingPattern), func(heading string) bool {
		return strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading), ""), " ", "-") == anchor
	})
}

func TestRelativeLinksResolve(t *testing.T) {
	for _, page := range slices.Concat(listManualPages(), must(fs.Glob(repository, "journal/*.md")), must(fs.Glob(repository, "journal/bugs/*/*.md"))) {
		for _, link := range findInFile(page, linkPattern) {
			file, anchor, _ := strings.Cut(link, "#")
			target := page
			if file != "" {
				target = path.Join(path.Dir(page), file)
			}
			if !isInRepository(target) || anchor != "" && !hasAnchor(target, anchor) {
				t.Errorf("%s links to %s, which does not exist", page, link)
			}
		}
	}
}

func TestJournalIndexListsEveryEntry(t *testing.T) {
	listed := append(findInFile("journal/README.md", linkPattern), "README.md", "bugs")
	for _, entry := range append(must(fs.Glob(repository, "journal/*")), must(fs.Glob(repository, "journal/bugs/*"))...) {
		if !slices.Contains(listed, strings.TrimPrefix(entry, "journal/")) {
			t.Errorf("journal/README.md does not link to %s", entry)
		}
	}
}

func TestManualNamesExistingPaths(t *testing.T) {
	for _, page := range listManualPages() {
		for _, name := range findInFile(page, pathPattern) {
			if !isInRepository(name) && !isInRepository("internal/"+name) {
				t.Errorf("%s names the path %s, which does not exist", page, name)
			}
		}
	}
}

func TestCodeMapCoversEveryPackage(t *testing.T) {
	listed := findInFile("docs/contributing/code-map.md", pathPattern)
	for _, source := range must(fs.Glob(repository, "internal/*/*/*.go")) {
		if name := strings.TrimPrefix(path.Dir(source), "internal/"); !slices.Contains(listed, name) {
			t.Errorf("the code map in docs/contributing/code-map.md lacks `%s`", name)
			listed = append(listed, name)
		}
	}
}

func TestManualNamesExistingTests(t *testing.T) {
	t.Parallel()
	const format = `{{range .TestGoFiles}}{{$.ImportPath}}/{{.}}{{"\n"}}{{end}}{{range .XTestGoFiles}}{{$.ImportPath}}/{{.}}{{"\n"}}{{end}}`
	isDefined := map[string]bool{}
	for _, source := range runGoList(t, "-f", format, "./...") {
		for _, name := range findInFile(strings.TrimPrefix(source, modulePath+"/"), testFunctionPattern) {
			isDefined[name], isDefined[path.Base(path.Dir(source))+"."+name] = true, true
		}
	}
	for _, page := range listManualPages() {
		for _, name := range findInFile(page, citedTestPattern) {
			if !isDefined[name] {
				t.Errorf("%s names the test %s, which does not exist", page, name)
			}
		}
	}
}
