package e2e

import (
	"crypto/sha256"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/node"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/storage"
)

// hashFiles returns the hash of each file under directory that is not empty. Lock files are empty.
func (f *fixture) hashFiles(directory string) map[string][sha256.Size]byte {
	hashes := map[string][sha256.Size]byte{}
	f.check(filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && must(entry.Info()).Size() > 0 {
			hashes[path] = sha256.Sum256(must(os.ReadFile(path)))
		}
		return err
	}))
	return hashes
}

func TestCommandsRefuseTheDataOfAnotherCluster(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	f.check(f.Stop(1))
	own := f.nodes[0]
	checkBootstrapFails := func(expected string) {
		if err := node.Bootstrap(must(config.Load(own.ConfigFile))); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Bootstrap returned %v, expected %q", err, expected)
		}
	}
	checkBootstrapFails("needs an empty directory")

	directories := []string{must(devcluster.Create(t.Context(), devcluster.Options{Directory: t.TempDir(), Binary: f.binary, ShardCount: 1})).Nodes[0].DataDir}
	for _, path := range must(filepath.Glob("testdata/*.zip")) {
		stored := &fixture{TB: t, directory: t.TempDir()}
		stored.extractFiles(path)
		directories = append(directories, stored.getPath(must(filepath.Rel(f.directory, own.DataDir))))
	}
	for _, directory := range directories {
		f.check(os.RemoveAll(own.DataDir))
		f.check(os.Rename(directory, own.DataDir))
		expected, message := f.hashFiles(own.DataDir), storage.ErrOtherCluster.Error()
		checkBootstrapFails(message)
		f.runCommand(1, message, "operator", "vouch", "--config", own.ConfigFile)
		f.runCommand(1, message, "operator", "recover", "inspect", "--config", own.ConfigFile, "--output", f.getPath("report.json"))
		f.runCommand(1, message, "node", "--config", own.ConfigFile)
		if !maps.Equal(f.hashFiles(own.DataDir), expected) {
			t.Errorf("a file of %s has changed", directory)
		}
	}
}
