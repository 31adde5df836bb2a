package recovery

import (
	"slices"
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/replica"
)

// newImportPlan returns a plan that continues from the log with the description of newMemoryStore.
func newImportPlan(t *testing.T, description string) (*Participant, Plan) {
	t.Helper()
	p := newParticipants()
	return p[0], Plan{Index: 10, Term: 100, Time: 1, CopyHeads: []Head{inspectLogs(t, p, description, nil)[0].Logs[0].getHead()}}
}

func TestImportSkipsACopyOfAnotherLog(t *testing.T) {
	p, plan := newImportPlan(t, "ax")
	for description, expected := range map[string]bool{"ax": true, "ay": false, "axy": false} {
		copied := newMemoryStore(1, description)
		applied, err := p.openLedger(copied, 0)
		if err != nil {
			t.Fatal(err)
		}
		if err := applied.Flush(); err != nil {
			t.Fatal(err)
		}
		if _, isAvailable, err := p.buildImportBase(copied, plan); err != nil || isAvailable != expected {
			t.Errorf("copy of log %q: isAvailable = %t, error = %v, expected %t", description, isAvailable, err, expected)
		}
	}
}

func TestImportReportsDroppedShardOfCopyAsMissing(t *testing.T) {
	p, plan := newImportPlan(t, "ax")
	plan.Fork = &ForkPlan{Kept: []string{"2.1", "3.1"}}
	if _, isAvailable, err := p.buildImportBase(newMemoryStore(2, "ax"), plan); err != nil || !isAvailable {
		t.Fatalf("copy of node 2.1: isAvailable = %t, error = %v, expected an available shard", isAvailable, err)
	}
	var result Result
	runImport, err := p.prepareImport(emptyStore{}, []Store{newMemoryStore(4, "ay")}, plan, &result)
	if err != nil {
		t.Fatal(err)
	}
	if err := runImport(); err != nil || !slices.Equal(result.MissingShards, []cluster.Shard{0}) {
		t.Errorf("copy of node 4.1: MissingShards = %v, error = %v, expected shard 0", result.MissingShards, err)
	}
}

func TestImportTakesACopyThatWasPreparedToRejoin(t *testing.T) {
	p, plan := newImportPlan(t, "ax")
	plan.Fork = &ForkPlan{Kept: []string{"2.1"}}
	for description, expected := range map[string]bool{"ax": true, "ay": false} {
		copied := newMemoryStore(2, description)
		write, err := replica.BuildRejoinWrite(copied.stored.Log())
		if err != nil {
			t.Fatal(err)
		}
		copied.stored.Log().Append(write, func(error) {})
		copied.stored.Sync()
		if _, isAvailable, err := p.buildImportBase(copied, plan); err != nil || isAvailable != expected {
			t.Errorf("copy of log %q: isAvailable = %t, error = %v, expected %t", description, isAvailable, err, expected)
		}
	}
}
