package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/node/storage/wal"
)

// listQuarantined returns the subject in the name of each of a node's quarantine directories, in ascending order.
func (f *fixture) listQuarantined(index int) (subjects []string) {
	prefix := filepath.Join(f.nodes[index-1].DataDir, "set-aside-")
	for _, path := range must(filepath.Glob(prefix + "*")) {
		subjects = append(subjects, path[len(prefix):strings.LastIndex(path, "-")])
	}
	return subjects
}

func (f *fixture) countQuarantined(index int) int { return len(f.listQuarantined(index)) }

// overwriteMiddleOfSegment damages the first record with entries in the second half of a stopped node's largest segment.
// It returns that record's shard.
func (f *fixture) overwriteMiddleOfSegment(index int) int {
	f.removeLogFiles(index, "*.mirror")
	path := findLargestFile(filepath.Join(f.nodes[index-1].DataDir, "store", "log", "*.segment"))
	data, start := must(os.ReadFile(path)), must(strconv.ParseUint(strings.TrimSuffix(filepath.Base(path), ".segment"), 10, 64))
	middle := start + uint64(len(bytes.TrimRight(data, "\x00"))/2)
	reader := must(wal.OpenRecordReader(vfs.Default, path, start))
	defer reader.File.Close()
	for position := start; ; {
		record, next, err := reader.ReadRecord(position)
		if f.check(err); position >= middle && len(record.Write.Entries) > 0 {
			copy(data[position-start:next-start], "these bytes were damaged")
			f.check(os.WriteFile(path, data, 0o600))
			return int(record.Generation) - 1 // A new cluster numbers its generations by shard.
		}
		position = next
	}
}

func TestBadDataDirectoriesHeal(t *testing.T) {
	const wiped, restored, corrupted = 1, 2, 3
	f := startFixture(t, devcluster.Options{})
	f.payMany(8)
	backup, restoredDirectory := f.getPath("backup"), f.nodes[restored-1].DataDir
	f.check(f.Stop(restored))
	f.check(os.CopyFS(backup, os.DirFS(restoredDirectory)))
	f.startNodes(restored)
	f.payMany(8)
	stopLoad := f.startLoad()

	f.wipeNode(wiped)
	f.startNodes(wiped)

	f.wipeNode(restored)
	f.check(os.Rename(backup, restoredDirectory))
	f.startNodes(restored)

	f.check(f.Kill(corrupted))
	damagedShard := f.overwriteMiddleOfSegment(corrupted)
	f.startNodes(corrupted)
	f.waitUntilRepaired(corrupted)
	f.runVerify(corrupted, 0, "No damage")

	// The shard's state is quarantined too, unless a flush before the kill covered the damaged entry.
	expected := regexp.MustCompile(fmt.Sprintf(`^\[store\] \[shard-%d( state-%[1]d)?\]$`, damagedShard))
	if actual := fmt.Sprint(f.listQuarantined(restored), f.listQuarantined(corrupted)); !expected.MatchString(actual) {
		t.Errorf("the nodes quarantined %s, expected %s", actual, expected)
	}
	stopLoad()
	f.checkWithOnly(wiped, restored, corrupted)
}

func TestOldPaymentsSurviveArchivingAndRebuilds(t *testing.T) {
	f := startFixture(t, devcluster.Options{EditConfig: enableArchiving})
	f.payMany(20)
	f.waitUntilArchived()
	stopLoad := f.startLoad()
	for index := 1; index <= 3; index++ {
		f.wipeNode(index)
		f.startNodes(index)
		if log := must(os.ReadFile(f.nodes[index-1].LogFile)); bytes.Count(log, []byte("installed a checkpoint")) < shardCount {
			t.Errorf("node %d did not install a checkpoint of every shard", index)
		}
	}
	stopLoad()
	f.runCommand(0, "is healthy", "status", "--dev", f.getPath("dev.json"))
	f.checkWithOnly(1, 2, 3)
}

func TestLaggingOperatorSignsWithTwoRebuiltOnes(t *testing.T) {
	f := startFixture(t, devcluster.Options{EditConfig: enableArchiving})
	f.payMany(20)
	f.waitUntilArchived()
	f.check(f.Kill(5))
	for index := 1; index <= 2; index++ {
		f.payMany(20)
		f.wipeNode(index)
		f.startNodes(index)
	}
	f.check(f.Kill(3))
	f.check(f.Kill(4))
	f.startNodes(5)
	f.checkWithOnly(1, 2, 5)
}

// Only the periodic flush of the state meets the damage.
func TestIdleNodeExitsAfterABackgroundFailure(t *testing.T) {
	exits := make(chan error, cluster.OperatorCount)
	f := startFixture(t, devcluster.Options{HandleExit: func(_ cluster.NodeID, err error) { exits <- err }})
	f.check(os.RemoveAll(filepath.Join(f.nodes[0].DataDir, "store", "states")))
	f.payMany(shardCount)
	f.waitUntil("node 1.1 exits", func() bool { return len(exits) > 0 })
	f.startNodes(1)
	f.checkWithOnly(1, 2, 3)
}
