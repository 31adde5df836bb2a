package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// Before it starts, the only survivor replaces the entry with the recovery's freeze.
func TestSourceOfARecoveryCannotOmitTheFreeze(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, rewrite := range map[string]func(*scenario, logformat.FreezeAll, *logformat.Recovery) []byte{
		"no command": func(*scenario, logformat.FreezeAll, *logformat.Recovery) []byte { return nil },
		"no freeze": func(_ *scenario, _ logformat.FreezeAll, approved *logformat.Recovery) []byte {
			return logformat.AppendRecovery(nil, approved)
		},
		"invalid freeze": func(_ *scenario, freeze logformat.FreezeAll, approved *logformat.Recovery) []byte {
			freeze.Nonce++
			return logformat.AppendRecovery(logformat.AppendFreezeAll(nil, freeze), approved)
		},
		"renumbering": func(s *scenario, freeze logformat.FreezeAll, approved *logformat.Recovery) []byte {
			renumbering, manifest := logformat.Renumbering(freeze), s.credentials.manifest
			renumbering.Signature = manifest.SignStatement(s.credentials.secrets[4].Identity, renumbering.AppendStatement(nil, manifest.ComputeClusterID(), 0))
			return logformat.AppendRecovery(logformat.AppendRenumbering(nil, renumbering), approved)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *scenario) {
				source, honest := s.nodes[4], s.nodes[:4]
				source.kill()
				s.pay(s.newValidPayment(), api.StatusSigned)
				s.killAll()
				wipeNodes(honest...)
				s.monitor.references, source.isDishonest = nil, true
				run := &repeatedRecoveryRun{scenario: s, dataDirectory: t.TempDir()}
				plan, _ := run.applyPlan()
				commands := source.readCommands(plan.Index + 1)
				source.replaceEntry(plan.Index+1, rewrite(s, *commands[0].(*logformat.FreezeAll), commands[1].(*logformat.Recovery)))

				for _, n := range honest {
					n.expectsDefect = true
				}
				for range 2 { // A restart must not pass the entry.
					s.startInOrder(s.nodes...)
					s.runFor(2 * recoveryTimeout)
					s.require(s.spendWithin(s.nodes, 3*time.Second) == 0, "the recovered shard signs without a freeze")
					s.require(slices.ContainsFunc(honest, func(n *node) bool {
						raised := fmt.Sprint(n.process.set.Alarms.GetAll())
						return strings.Contains(raised, string(alarm.ReplicaFailed)) && strings.Contains(raised, "omitted the approved freeze")
					}), "no honest node names the omission")
					s.killAll()
				}

				run.applyPlan()
				s.startInOrder(s.nodes...)
				s.waitForRecovery(cluster.AllOperators)
			})
		})
	}
}
