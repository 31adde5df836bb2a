package sim

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/policy"
	"github.com/cuvane/cuvane/internal/core/replica"
	realnode "github.com/cuvane/cuvane/internal/node"
	"github.com/cuvane/cuvane/internal/operator/recovery"
)

// The only survivor's log starts at a checkpoint, so the others must import its state.
func TestRecoveryImportsNoForgedPolicy(t *testing.T) {
	runScript(t, func(s *scenario) {
		source, importing := s.nodes[4], s.nodes[0]
		s.rebuildNode(source)
		s.killAll()
		for _, n := range s.nodes[:4] {
			n.storage.wipe()
		}
		original, approvals := source.storage.disks, s.approvePlans(s.inspectNodes(nil))
		payee, forged := s.wallet.payees[0], s.drawAddress(api.ChainSolana)
		replaceBytes := func(keyPrefixes string, replaced [32]byte) func(disk.State, disk.Batch) {
			return func(state disk.State, batch disk.Batch) {
				mustSucceed(state.Scan(nil, nil, false, func(key, value []byte) bool {
					if strings.IndexByte(keyPrefixes, key[0]) >= 0 {
						batch.Set(key, bytes.ReplaceAll(value, replaced[:], forged.Bytes[:]))
					}
					return true
				}))
			}
		}
		for _, test := range []struct {
			expectedError string
			forgeState    func(disk.State, disk.Batch)
		}{
			{"or its policy does not follow", replaceBytes("P", payee.Bytes)},
			{"but its content has", replaceBytes("Pe", payee.Bytes)},
			{"its policy does not follow from its", replaceBytes("B", s.credentials.admin.key)},
			{"address_proof", replaceBytes("W", s.wallet.address.Bytes)},
			{"no change authorizes", func(_ disk.State, batch disk.Batch) {
				withdrawal := &api.Withdrawal{Asset: api.AssetSOL, Payee: forged, Units: api.NewUnits(1)}
				batch.Set([]byte("G0123456789abcdef"), append(policy.AppendWithdrawal(nil, withdrawal), 1, 1, 1))
			}},
			{"is not one of its own", func(state disk.State, batch disk.Batch) {
				counters, _, err := state.Get([]byte("b" + s.wallet.business.name))
				batch.Set([]byte("bforged"), must(counters, err))
			}},
		} {
			source.storage.disks = original.clone()
			state := source.storage.disks[0].State()
			batch := state.NewBatch()
			test.forgeState(state, batch)
			mustSucceed(batch.Commit())
			_, err := importing.newParticipant().ApplyToStore(stoppedStore{importing.storage}, stoppedStore{source.storage}, approvals)
			s.require(err != nil && strings.Contains(err.Error(), test.expectedError), "ApplyToStore = %v, expected an error with %q", err, test.expectedError)
			s.require(len(importing.storage.ListShards()) == 0, "the forged state was imported")
			_, err = importing.newParticipant().ApplyToStore(stoppedStore{source.storage}, nil, approvals)
			s.require(err != nil && strings.Contains(err.Error(), test.expectedError), "with the copy as data_dir, ApplyToStore = %v", err)
		}
	})
}

// The only survivor continues its data from before a payment with one later entry. An honest replica has the same
// bytes if no payment was sent, so no check of the copy can reject it.
func TestCopyThatOmitsAPaymentIsImportedWithAFreeze(t *testing.T) {
	runScript(t, func(s *scenario) {
		source := s.nodes[4]
		s.rebuildNode(source)
		earlier, omitted := source.storage.disks.clone(), s.newValidPayment()
		s.pay(omitted, api.StatusSigned)
		s.runFor(time.Second)
		s.killAll()
		for _, n := range s.nodes[:4] {
			n.storage.wipe()
		}
		signedTime := s.approvePlans(s.inspectNodes(nil))[0].Plans[0].LossTime
		source.storage.disks = earlier
		log, _, err := stoppedStore{source.storage}.OpenShard(0)
		stored := must(must(log, err).Load())
		stored.HardState.Commit = stored.LastIndex + 1
		entry := disk.Entry{Index: stored.LastIndex + 1, Term: stored.HardState.Term, Data: logformat.EncodeEntry(int64(signedTime)+500, nil)}
		log.Append(disk.LogWrite{Entries: []disk.Entry{entry}, HardState: stored.HardState}, mustSucceed)
		s.monitor.references = nil
		(&repeatedRecoveryRun{scenario: s, dataDirectory: t.TempDir()}).recoverShard(false)
		s.require(s.checkSignatureIsStored(omitted) != nil, "the copy has payment %s", omitted.requestID)
		s.require(s.spend(s.nodes) == 0, "the recovered shard signs before an unfreeze")
	})
}

// newRunWithImport returns a recovery that only its source has applied, and that the other nodes can join only with a copy.
func (s *scenario) newRunWithImport() (source *node, approvals []*recovery.SignedPlan) {
	source = s.nodes[4]
	s.rebuildNode(source)
	s.killAll()
	wipeNodes(s.nodes[:4]...)
	s.monitor.references, approvals = nil, s.approvePlans(s.inspectNodes(nil))
	must(source.newParticipant().ApplyToStore(stoppedStore{source.storage}, nil, approvals))
	return source, approvals
}

func (s *scenario) importCopy(copied *node, approvals []*recovery.SignedPlan) (missingCount int) {
	for _, n := range s.nodes[:4] {
		missingCount += len(must(n.newParticipant().ApplyToStore(stoppedStore{n.storage}, stoppedStore{copied.storage}, approvals)).MissingShards)
		n.storeApproval(approvals[0])
	}
	return missingCount
}

func TestCopyOfASourceThatHasRunAloneIsImported(t *testing.T) {
	runScript(t, func(s *scenario) {
		source, approvals := s.newRunWithImport()
		source.start()
		s.runFor(20 * time.Second)
		mustSucceed(source.process.set.Close())
		source.kill()
		s.require(s.importCopy(source, approvals) == 0, "the copy was skipped")
		s.startInOrder(s.nodes...)
		s.waitForRecovery(cluster.AllOperators)
	})
}

// forgeFreeze omits the freeze from source's log, and gives its state the plan's hash all the same.
func (s *scenario) forgeFreeze(source *node, plan recovery.Plan, isPastRecovery bool) {
	stored := source.storage.disks[0]
	source.replaceEntry(plan.Index+1, nil)
	_, tiered, err := stoppedStore{source.storage}.OpenShard(0)
	mustSucceed(err)
	if isPastRecovery {
		applied := must(ledger.Open(ledger.Config{
			Manifest: s.credentials.manifest, State: tiered, Chains: realnode.NewChains(s.credentials.manifest),
			Observer: ledger.NoObserver{}, CacheBudget: state.NewCacheBudget(1 << 20),
		}))
		for _, entry := range must(stored.Log().Entries(applied.GetHead().Index+1, plan.Index+2, math.MaxInt)) {
			mustSucceed(applied.Apply(entry.Index, replica.GetPayload(entry)))
		}
		mustSucceed(applied.Flush())
	}
	batch := tiered.NewBatch()
	setRecoveryHash(tiered, batch, plan)
	mustSucceed(batch.Commit())
}

func setRecoveryHash(forged disk.State, batch disk.Batch, plan recovery.Plan) {
	reader := state.NewStore(forged, state.Environment{}, nil)
	meta := reader.LoadMetadata()
	meta.Fields = meta.Fields.With(record.TagRecoveryHash, plan.Hash[:])
	batch.Set(reader.MakeKey(state.PrefixMetadata), meta.Append(nil))
}

func TestCopyCannotClaimTheRecoverysFreeze(t *testing.T) {
	for name, isPastRecovery := range map[string]bool{"before the recovery": false, "past the recovery": true} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *scenario) {
				source, approvals := s.newRunWithImport()
				s.forgeFreeze(source, approvals[0].Plans[0], isPastRecovery)
				missingCount := s.importCopy(source, approvals)
				s.startInOrder(s.nodes...)
				s.runFor(2 * recoveryTimeout)
				s.require(s.spendWithin(s.nodes, 3*time.Second) == 0, "the recovered shard signs without a freeze")
				s.require(missingCount == 4, "%d nodes have skipped the copy, expected 4", missingCount)
			})
		})
	}
}

// applyToCopy gives four nodes a copy of source as their data_dir. If isRelabeled, it has no replica ID, like a node's own backup can.
func (s *scenario) applyToCopy(source *node, approvals []*recovery.SignedPlan, isRelabeled bool) {
	for _, n := range s.nodes[:4] {
		n.storage.disks, n.storage.trust = source.storage.disks.clone(), disk.TrustRestored
		if log, _, err := (stoppedStore{n.storage}).OpenShard(0); isRelabeled {
			log.Append(must(replica.BuildRejoinWrite(must(log, err))), mustSucceed)
		}
		must(n.newParticipant().ApplyToStore(stoppedStore{n.storage}, nil, approvals))
		n.storeApproval(approvals[0])
	}
}

func TestCopyAsDataDirectoryJoinsTheSource(t *testing.T) {
	for _, isRelabeled := range []bool{false, true} {
		t.Run(fmt.Sprintf("isRelabeled=%t", isRelabeled), func(t *testing.T) {
			runScript(t, func(s *scenario) {
				source, approvals := s.newRunWithImport()
				s.applyToCopy(source, approvals, isRelabeled)
				s.startInOrder(s.nodes...)
				s.waitForRecovery(cluster.AllOperators)
			})
		})
	}
}

// checkForgedDataDirectories returns an error if nodes sign whose data_dir is a copy that claims the freeze.
func (s *scenario) checkForgedDataDirectories(isPastRecovery, isRelabeled bool) error {
	source, approvals := s.newRunWithImport()
	s.forgeFreeze(source, approvals[0].Plans[0], isPastRecovery)
	s.applyToCopy(source, approvals, isRelabeled)
	s.startInOrder(s.nodes...)
	if s.runFor(2 * recoveryTimeout); s.spendWithin(s.nodes, 3*time.Second) > 0 {
		return errors.New("the recovered shard signs without a freeze")
	}
	return nil
}

func TestCopyAsDataDirectoryCannotClaimTheRecoverysFreeze(t *testing.T) {
	for _, isPastRecovery := range []bool{false, true} {
		t.Run(fmt.Sprintf("isPastRecovery=%t", isPastRecovery), func(t *testing.T) {
			runScript(t, func(s *scenario) {
				err := s.checkForgedDataDirectories(isPastRecovery, false)
				s.require(err == nil, "%v", err)
			})
		})
	}
}

func TestCopyThatPassesAsABackupCannotClaimTheRecoverysFreeze(t *testing.T) {
	for _, isPastRecovery := range []bool{false, true} {
		t.Run(fmt.Sprintf("isPastRecovery=%t", isPastRecovery), func(t *testing.T) {
			runScript(t, func(s *scenario) {
				err := s.checkForgedDataDirectories(isPastRecovery, true)
				s.require(err == nil, "%v", err)
			})
		})
	}
}

// applyToRelabeledCopy gives a node the only survivor's data from before the recovery, as its own backup, after forge has changed it.
func (s *scenario) applyToRelabeledCopy(forge func(disk.State, disk.Batch, recovery.Plan)) error {
	source, importing := s.nodes[4], s.nodes[0]
	s.rebuildNode(source)
	s.killAll()
	wipeNodes(s.nodes[:4]...)
	approvals := s.approvePlans(s.inspectNodes(nil))
	importing.storage.disks, importing.storage.trust = source.storage.disks.clone(), disk.TrustRestored
	stored := importing.storage.disks[0]
	batch := stored.State().NewBatch()
	forge(stored.State(), batch, approvals[0].Plans[0])
	mustSucceed(batch.Commit())
	stored.Log().Append(must(replica.BuildRejoinWrite(stored.Log())), mustSucceed)
	stored.Sync()
	_, err := importing.newParticipant().ApplyToStore(stoppedStore{importing.storage}, nil, approvals)
	return err
}

func TestBackupFromBeforeThePlansTermCannotClaimItsFreeze(t *testing.T) {
	runScript(t, func(s *scenario) {
		err := s.applyToRelabeledCopy(func(forged disk.State, batch disk.Batch, plan recovery.Plan) { setRecoveryHash(forged, batch, plan) })
		s.require(err != nil && strings.Contains(err.Error(), "does not precede"), "ApplyToStore = %v, expected an error about the freeze", err)
	})
}

func (s *scenario) forgePayee(forged disk.State, batch disk.Batch, _ recovery.Plan) {
	payee, forgedPayee := s.wallet.payees[0], s.drawAddress(api.ChainSolana)
	mustSucceed(forged.Scan([]byte("P"), []byte("Q"), false, func(key, value []byte) bool {
		batch.Set(key, bytes.ReplaceAll(value, payee.Bytes[:], forgedPayee.Bytes[:]))
		return true
	}))
}

func TestCopyThatPassesAsABackupHasNoForgedPolicy(t *testing.T) {
	runScript(t, func(s *scenario) {
		err := s.applyToRelabeledCopy(s.forgePayee)
		s.require(strings.Contains(fmt.Sprint(err), "its policy does not follow"), "ApplyToStore = %v, expected an error about the policy", err)
	})
}

func TestSourceFromABackupHasNoForgedPolicy(t *testing.T) {
	runScript(t, func(s *scenario) {
		source := s.nodes[4]
		s.rebuildNode(source)
		s.killAll()
		wipeNodes(s.nodes[:4]...)
		stored := source.storage.disks[0].State()
		batch := stored.NewBatch()
		s.forgePayee(stored, batch, recovery.Plan{})
		mustSucceed(batch.Commit())
		source.storage.trust = disk.TrustRestored
		_, err := source.newParticipant().ApplyToStore(stoppedStore{source.storage}, nil, s.approvePlans(s.inspectNodes(nil)))
		s.require(strings.Contains(fmt.Sprint(err), "its policy does not follow"), "ApplyToStore = %v, expected an error about the policy", err)
	})
}

// The other nodes replay the source's log from index 1, and get no copy.
func TestSourcesOwnStateCannotClaimTheRecoverysFreeze(t *testing.T) {
	runScript(t, func(s *scenario) {
		source := s.nodes[4]
		s.killAll()
		wipeNodes(s.nodes[:4]...)
		s.monitor.references = nil
		approvals := s.approvePlans(s.inspectNodes(nil))
		must(source.newParticipant().ApplyToStore(stoppedStore{source.storage}, nil, approvals))
		s.forgeFreeze(source, approvals[0].Plans[0], true)
		s.startInOrder(s.nodes...)
		s.runFor(2 * recoveryTimeout)
		s.require(s.spendWithin(s.nodes, 3*time.Second) == 0, "the recovered shard signs without a freeze")
	})
}
