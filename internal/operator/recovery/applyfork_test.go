package recovery

import (
	"os"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/storage/storagetest"
)

func TestOnlyUsableListsOfDroppedPaymentsAreNamed(t *testing.T) {
	p := newParticipants()[0]
	p.settings = &config.Node{DataDir: t.TempDir()}
	earlier, current, withoutPayments := Plan{Shard: 1, Index: 5}, Plan{Shard: 1, Index: 50}, Plan{Index: 7, Fork: &ForkPlan{}}
	for _, plan := range []Plan{earlier, current} {
		storagetest.MustSucceed(t, os.WriteFile(p.locateDroppedPayments(plan), []byte("{}\n"), 0o600))
	}
	dropped, err := p.openLedger(newMemoryStore(1, "ab"), 0)
	storagetest.MustSucceed(t, err)
	storagetest.MustSucceed(t, p.writeDroppedPayments(dropped, withoutPayments))
	paths, err := p.listDroppedPaymentFiles([]Plan{withoutPayments, current})
	if expected := []string{p.locateDroppedPayments(current)}; err != nil || !slices.Equal(paths, expected) {
		t.Errorf("the files are %q with error %v, expected %q", paths, err, expected)
	}
}
