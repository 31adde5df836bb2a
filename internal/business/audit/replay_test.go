package audit

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/disk/memorydisk"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/node/storage/archive"
	"github.com/cuvane/cuvane/internal/node/storage/storagetest"
)

func TestReplayVerifiesTheRequestOfEachChargedPaymentOnce(t *testing.T) {
	type report struct {
		phase              record.Phase
		hasSeal, isCharged bool
	}
	for name, c := range map[string]struct {
		reports    []report
		isVerified bool
	}{
		"ordinary round": {[]report{{record.PhaseSigning, false, false}, {record.PhaseSealed, true, true}, {record.PhaseFinal, true, true}}, true},
		"direct round":   {[]report{{record.PhaseSigning, false, false}, {record.PhaseFinal, false, true}}, true},
		"refusal":        {[]report{{record.PhaseSigning, false, false}, {record.PhaseFinal, false, false}}, false},
	} {
		r, p := new(replayer), &ledger.Payment{Evaluation: &ledger.Evaluation{Request: &logformat.Request{Kind: logformat.PutPayment}}}
		for _, report := range c.reports {
			if p.Phase = report.phase; report.hasSeal {
				p.Seal = new(logformat.Seal)
			}
			if report.isCharged {
				p.Record.Signers = 0b111
			}
			r.HandlePayment(p)
		}
		if count, err := len(r.sealed), r.verifySealed(); count > 1 || (err != nil) != c.isVerified {
			t.Errorf("%s: %d requests without a signature gave error %v, expected one with an error: %t", name, count, err, c.isVerified)
		}
	}
}

func TestReplayIgnoresTheArchivesOfAnotherCluster(t *testing.T) {
	manifest, directory := &cluster.Manifest{ShardCount: 1}, t.TempDir()
	for clusterID, term := range map[cluster.ID]uint64{manifest.ComputeClusterID(): 1, {1}: 2} {
		stored := memorydisk.New()
		stored.Log().Append(disk.LogWrite{Entries: []disk.Entry{{Index: 1, Term: term}}}, func(err error) { storagetest.MustSucceed(t, err) })
		stored.Sync()
		location, err := archive.OpenLocation(vfs.Default, clusterID, directory)
		storagetest.MustSucceed(t, err)
		_, err = location.Write(0, stored.Log(), disk.LogState{}, 1, func(int) {})
		storagetest.MustSucceed(t, err)
	}
	if result, err := (Replay{Manifest: manifest, Directory: directory}).Run(t.Context()); err != nil || result.Index != 1 {
		t.Errorf("the replay gave %+v and error %v, expected one entry", result, err)
	}
}
