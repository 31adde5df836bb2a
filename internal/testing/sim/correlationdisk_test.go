package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/crypto/supply"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// With maxPoolBytes of memory, a node keeps one batch ready for each peer, and each further one in a file.
const poolDiskBytes = 32 * supply.BatchBytes

// signBatchOfPayments uses up at least one batch of each pair of the signers, if there are only three.
func (w *world) signBatchOfPayments() {
	const burstSize = 130
	for range supply.BatchSize/burstSize + 1 {
		w.signPayments(burstSize)
	}
}

// Each fault strikes while three operators sign from files, and without OT. The monitor checks every use.
func TestNoCorrelationFromAFileServesTwice(t *testing.T) {
	slowtest.SkipIfShort(t)
	if isRaceBuild {
		t.Skip("using up a batch takes a minute under the race detector")
	}
	t.Parallel()
	for name, injectFault := range map[string]func(w *world, signers []*node){
		"reconnection with restored files": func(w *world, signers []*node) {
			for _, n := range signers {
				n.poolFiles.RestoreBackups()
			}
			w.network.closeLinks(signers[0].process)
		},
		"damaged files": func(w *world, signers []*node) {
			for _, n := range signers {
				for range len(n.poolFiles.Files) / 4 {
					n.poolFiles.DamageRandomFile(w.random)
				}
			}
		},
		"full disk": func(_ *world, signers []*node) { signers[0].poolFiles.Capacity = 0 },
		"crash with restored files": func(w *world, signers []*node) {
			signers[0].cutPower()
			signers[0].poolFiles.RestoreBackups()
			w.healAll()
		},
		"ban": func(w *world, signers []*node) {
			w.healAll()
			w.runFor(time.Second)
			signers[0].process.liveBans.Add(signers[1].id.Operator(), 0)
			signers[0].poolFiles.RestoreBackups()
		},
		"key epoch": func(w *world, signers []*node) {
			w.healAll()
			w.startEpoch("rrrrr")
			w.waitForRetirement()
			signers[0].poolFiles.RestoreBackups()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScenario(t, 1, func(w *world) {
				w.correlationDiskBytes = poolDiskBytes
				leader, followers := w.startThreeBaseSigners()
				signers := append(slices.Clone(followers), leader)
				w.blockOT()
				w.signBatchOfPayments()
				for _, n := range signers {
					if status := n.process.set.GetCorrelationPoolStatus(); len(n.poolFiles.ReadCounts) < len(followers) || status.Disk.Bytes == 0 {
						w.fail("node %v has read %d files and has %+v, expected one for each other signer and more on disk", n.id, len(n.poolFiles.ReadCounts), status.Disk)
					}
				}
				injectFault(w, signers)
				w.signBatchOfPayments()
				for _, n := range w.nodes {
					if n.bans != 0 && (name != "ban" || n != signers[0]) {
						w.fail("node %v has banned the operators %v", n.id, n.bans)
					}
				}
				const halvesPerSignature = 12
				if count := len(w.monitor.usedCorrelations); count < len(w.payments)*halvesPerSignature {
					w.fail("the monitor saw only %d uses of correlations for %d payments", count, len(w.payments))
				}
			})
		})
	}
}

func TestSolanaPaymentsCauseNoCorrelationFiles(t *testing.T) {
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		w.correlationDiskBytes = poolDiskBytes
		leader, _ := w.startBaseCluster(api.ChainSolana)
		if w.signPayments(4); len(leader.poolFiles.Backups) > 0 {
			w.fail("the leader has written %d files, expected none", len(leader.poolFiles.Backups))
		}
	})
}
