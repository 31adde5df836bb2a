package recovery

import (
	"slices"
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

func TestImportReportsDroppedShardOfCopyAsMissing(t *testing.T) {
	plan := Plan{Index: 10, Term: 100, Fork: &ForkPlan{Kept: []string{"2.1", "3.1"}}}
	if _, isAvailable, err := buildImportBase(newMemoryStore(2, "ax"), plan); err != nil || !isAvailable {
		t.Fatalf("copy of node 2.1: isAvailable = %t, error = %v, expected an available shard", isAvailable, err)
	}
	var result Result
	runImport, err := prepareImport(emptyStore{}, newMemoryStore(4, "ay"), plan, &result)
	if err != nil {
		t.Fatal(err)
	}
	if err := runImport(); err != nil || !slices.Equal(result.MissingShards, []cluster.Shard{0}) {
		t.Errorf("copy of node 4.1: MissingShards = %v, error = %v, expected shard 0", result.MissingShards, err)
	}
}
