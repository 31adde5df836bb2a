package storage

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// The reserve of connlimit.Budget has room for one descriptor for each of cluster.MaxShardCount shards, and not for two.
func TestIdleStateHoldsOneDescriptor(t *testing.T) {
	const shardCount = 8
	store, err := Open(Options{DataDir: t.TempDir(), AnchorFile: filepath.Join(t.TempDir(), "anchor")})
	mustSucceed(t, err)
	mustSucceed(t, store.CreateShards(shardCount))
	links, err := filepath.Glob("/proc/self/fd/*")
	mustSucceed(t, err)
	statesDirectory, err := filepath.EvalSymlinks(filepath.Join(store.directory, statesDirectoryName))
	mustSucceed(t, err)
	var paths []string
	for _, link := range links {
		if path, _ := os.Readlink(link); strings.HasPrefix(path, statesDirectory) {
			paths = append(paths, filepath.Base(path))
		}
	}
	if len(paths) != shardCount {
		t.Errorf("%d states keep %v open, expected one file each", shardCount, paths)
	}
	mustSucceed(t, store.Close())
}
