package architecture

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const (
	modulePath    = "github.com/cuvane/cuvane"
	rootDirectory = "../../.."
)

// A layer is a directory, with the packages and directories outside it that its code may import. Paths omit "internal/".
type layer struct {
	directory string
	imports   []string
}

// layers is ordered: each imports only from those before it.
var layers = []layer{
	{"api", nil},
	{"web", nil},
	{"lib/httppool", []string{"api"}},
	{"lib", nil},
	{"crypto", []string{"api", "lib"}},
	{"core", []string{"api", "lib", "crypto"}},
	{"client", []string{"api", "lib/ctxtime", "lib/httppool", "lib/retry", "lib/slottime", "crypto/eddsa", "crypto/zip215", "core/cluster", "core/chain", "core/policy"}},
	{"examples", []string{"api", "client"}},
	{"node", []string{"api", "lib", "crypto", "core"}},
	{"operator", []string{"api", "lib", "crypto", "core", "client", "node"}},
	{"dev", []string{"api", "lib", "core/cluster", "client", "node/config", "node/transport"}},
	// The business tools replay a node's archives, show the cluster's health, and can use a development cluster and its chain.
	{"business", []string{"api", "web", "lib", "crypto", "core", "client", "node/config", "node/storage", "operator/health", "dev/devcluster", "dev/mockchain/chainapi"}},
	{"testing", []string{"api", "lib", "crypto", "core", "client", "node", "operator", "dev", "business"}},
	{"cmd/cuvane-node", []string{"node"}},
	{"cmd/cuvane", []string{"api", "lib", "core", "client", "node", "operator", "dev", "business"}},
	{"cmd/cuvane-bench", []string{"api", "core", "client", "node", "dev", "business", "testing"}},
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// runGoList returns the lines that `go list` prints in the module's root, for a build without cgo.
func runGoList(t *testing.T, arguments ...string) []string {
	t.Helper()
	// `go test` discards a cached result only after a change to something that the test process itself has read.
	for _, name := range []string{"go.mod", "api", "client", "cmd", "internal"} {
		if err := filepath.WalkDir(filepath.Join(rootDirectory, name), func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
			t.Fatal(err)
		}
	}
	command := exec.CommandContext(t.Context(), "go", append([]string{"list"}, arguments...)...)
	command.Dir, command.Env, command.Stderr = rootDirectory, append(os.Environ(), "CGO_ENABLED=0"), t.Output()
	return strings.FieldsFunc(string(must(command.Output())), func(r rune) bool { return r == '\n' })
}

func isWithin(path, directory string) bool { return strings.HasPrefix(path+"/", directory+"/") }

func findLayer(path string) int {
	return slices.IndexFunc(layers, func(l layer) bool { return isWithin(path, l.directory) })
}

// isImportAllowed exempts packages such as servertest, which support tests and which no program may link.
func isImportAllowed(importer, imported string) bool {
	index := findLayer(importer)
	switch {
	case strings.HasSuffix(importer, "test"):
		return true
	case index < 0 || strings.HasSuffix(imported, "test") && !isWithin(importer, "testing"):
		return false
	}
	return isWithin(imported, layers[index].directory) ||
		slices.ContainsFunc(layers[index].imports, func(allowed string) bool { return isWithin(imported, allowed) })
}

func TestImportsFollowTheLayers(t *testing.T) {
	shorten := strings.NewReplacer(modulePath+"/internal/", "", modulePath+"/", "").Replace
	checkedCount := 0
	for _, line := range runGoList(t, "-f", `{{range .Imports}}{{$.ImportPath}} {{.}}{{"\n"}}{{end}}`, "./...") {
		if importer, imported, _ := strings.Cut(line, " "); isWithin(imported, modulePath) {
			if checkedCount++; !isImportAllowed(shorten(importer), shorten(imported)) {
				t.Errorf("%s must not import %s", shorten(importer), shorten(imported))
			}
		}
	}
	if checkedCount == 0 {
		t.Errorf("found no import of %s", modulePath)
	}
}

func TestLayersHaveNoCycle(t *testing.T) {
	for index, l := range layers {
		for _, imported := range l.imports {
			if other := findLayer(imported); other < 0 || other >= index {
				t.Errorf("layer %s may import %s, which is not before it", l.directory, imported)
			}
		}
	}
}

func TestWrongImportsAreRejected(t *testing.T) {
	for importer, imported := range map[string]string{
		"api": "core/logformat", "client": "core/ledger", "crypto/frost": "core/cluster", "core/shard": "node/storage", "node": "client",
		"operator/health": "business/cli/display", "cmd/cuvane": "testing/bench", "node/server": "node/server/servertest", "unlisted": "api",
		"business/cli": "dev/mockchain",
	} {
		if isImportAllowed(importer, imported) {
			t.Errorf("%s may import %s", importer, imported)
		}
	}
}
