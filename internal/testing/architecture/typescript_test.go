package architecture

import (
	"io/fs"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

var (
	// relativeImportPattern also matches re-exports, dynamic imports and the imports in JSDoc comments.
	relativeImportPattern  = regexp.MustCompile(`\b(?:from|import)\s*\(?\s*["'](\.\.?/[^"']+)["']`)
	moduleExtensionPattern = regexp.MustCompile(`(\.d)?\.[jt]s$`)
)

// readImportGraph maps each TypeScript or JavaScript module in directory to those that it imports. Names have no extension.
func readImportGraph(t *testing.T, files fs.FS, directory string) map[string][]string {
	t.Helper()
	graph := map[string][]string{}
	err := fs.WalkDir(files, directory, func(name string, _ fs.DirEntry, err error) error {
		if module := moduleExtensionPattern.ReplaceAllString(name, ""); module != name {
			for _, match := range relativeImportPattern.FindAllStringSubmatch(string(must(fs.ReadFile(files, name))), -1) {
				graph[module] = append(graph[module], path.Join(path.Dir(name), moduleExtensionPattern.ReplaceAllString(match[1], "")))
			}
		}
		return err
	})
	if err != nil || len(graph) == 0 {
		t.Fatalf("%s has %d modules with imports, error = %v", directory, len(graph), err)
	}
	return graph
}

// findCycle returns the modules of one cycle, with the first one repeated at the end, or nil.
func findCycle(graph map[string][]string) []string {
	isAcyclic := map[string]bool{}
	var visitModules func(importers, modules []string) []string
	visitModules = func(importers, modules []string) []string {
		for _, module := range modules {
			if index := slices.Index(importers, module); index >= 0 {
				return append(importers[index:], module)
			}
			if !isAcyclic[module] {
				if cycle := visitModules(append(importers, module), graph[module]); cycle != nil {
					return cycle
				}
				isAcyclic[module] = true
			}
		}
		return nil
	}
	return visitModules(nil, slices.Sorted(maps.Keys(graph)))
}

func TestSDKAndConsoleHaveNoImportCycle(t *testing.T) {
	for _, directory := range []string{"sdk/typescript/src", "sdk/typescript/test", "web/static"} {
		if cycle := findCycle(readImportGraph(t, repository, directory)); cycle != nil {
			t.Errorf("import cycle: %s", strings.Join(cycle, " -> "))
		}
	}
}

func TestCycleIsFoundThroughEveryFormOfImport(t *testing.T) {
	files := fstest.MapFS{
		"a.ts":       {Data: []byte("import { z } from './z.js';\nimport type {\n  B,\n} from './b.js';")},
		"b.ts":       {Data: []byte(`export * from "./views/c.js";`)},
		"views/c.js": {Data: []byte(`/** @type {import("../d.js").D} */`)},
		"d.d.ts":     {Data: []byte(`import "./a.js";`)},
	}
	if actual, expected := findCycle(readImportGraph(t, files, ".")), []string{"a", "b", "views/c", "d", "a"}; !slices.Equal(actual, expected) {
		t.Errorf("the cycle is %v, expected %v", actual, expected)
	}
}
