package sim

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/secrets"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func TestKeyFileThatArrivesJustAfterTheActivationSignsOnBase(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		w.startBaseCluster(api.ChainBase)
		late := w.nodes[4]
		loaded := late.keyFiles
		late.keyFiles = secrets.NewStore(5)
		proposal := w.draftProposal(w.credentials.manifest, "rrrrr")
		newFile := late.keyFiles.FindKeyFile(proposal.Manifest)
		late.keyFiles = loaded
		w.submitProposal(proposal)
		w.waitUntil(epochTimeout, "the node has activated the epoch", func() bool { return late.manifests.GetNewest().Epoch == 1 })
		w.runFor(500 * time.Millisecond)
		loaded.AddKeyFile(*newFile)
		late.process.set.Activate(late.manifests)
		w.waitForRetirement()
		w.nodes[2].kill()
		w.nodes[3].kill()
		w.signPayments(2)
	})
}
