package ledger

import (
	"crypto/ecdh"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/cluster/clustertest"
	"github.com/cuvane/cuvane/internal/core/disk/memorydisk"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

func newFirstEpoch() *clustertest.Epoch {
	first := &clustertest.Epoch{Manifest: testManifest, PlatformKey: platform.private}
	for operator := range cluster.AllOperators.All() {
		first.Identities[operator-1] = newOperator(operator).private
	}
	return first
}

// draftSuccessor is clustertest.Epoch.DraftSuccessor, with each new identity's seed as its decryption key.
func draftSuccessor(e *clustertest.Epoch, states string) *clustertest.Epoch {
	next := e.DraftSuccessor(states)
	for operator := range next.Manifest.SelectSlots(cluster.SlotRotated, cluster.SlotReplaced).All() {
		key := must(ecdh.X25519().NewPrivateKey(next.Identities[operator-1].Seed()))
		next.Manifest.Operators[operator-1].EncryptionKey = [32]byte(key.PublicKey().Bytes())
	}
	return next
}

func encodeProposal(e *clustertest.Epoch, approvalTime int64, edits ...func(*cluster.Candidate)) []byte {
	candidate, previous := e.MakeCandidate(), e.Predecessor
	for i, key := range append(previous.Identities[:3:3], previous.PlatformKey) {
		candidate.Proposal.Approvals[i] = cluster.SignApproval(e.Manifest, key, approvalTime)
	}
	for _, edit := range edits {
		edit(candidate)
	}
	return logformat.AppendProposeEpoch(nil, logformat.ProposeEpoch{Data: candidate.Encode()})
}

func encodeCertifiedProposal(e *clustertest.Epoch) []byte {
	return logformat.AppendProposeEpoch(nil, logformat.ProposeEpoch{Data: e.Certify().Encode()})
}

func newSwitch(e *clustertest.Epoch, statement logformat.SwitchStatement, attesters ...cluster.Operator) *logformat.SwitchEpoch {
	command := &logformat.SwitchEpoch{Certificate: e.Certify().Encode(), Statement: statement, Attesters: cluster.NewOperatorSet(attesters...)}
	for _, operator := range attesters {
		command.Signatures[operator-1] = statement.Sign(e.Predecessor.Manifest, e.Predecessor.Identities[operator-1])
	}
	return command
}

func (f *fixture) switchTo(e *clustertest.Epoch) {
	f.t.Helper()
	f.apply(encodeCertifiedProposal(e))
	_, statement := f.GetSelectedSuccessor()
	f.apply(logformat.AppendSwitchEpoch(nil, newSwitch(e, statement, 1, 2, 3)))
	expectEqual(f.t, "manifest in force", f.GetManifest(), e.Manifest)
}

func TestFirstValidProposalSelectsTheSuccessor(t *testing.T) {
	f, first := newFixture(t), newFirstEpoch()
	selected := draftSuccessor(first, "rrrcc")
	for name, command := range map[string][]byte{
		"empty data":          logformat.AppendProposeEpoch(nil, logformat.ProposeEpoch{}),
		"expired approvals":   encodeProposal(selected, f.now-(cluster.ApprovalLifetime+time.Second).Milliseconds()),
		"two replacements":    encodeProposal(draftSuccessor(first, "rrrnn"), f.now),
		"a skipped key epoch": encodeCertifiedProposal(draftSuccessor(selected, "rrrrr")),
	} {
		f.apply(command)
		proposal, _ := f.GetSelectedSuccessor()
		expectEqual(t, "selection after a proposal with "+name, proposal, nil)
	}
	f.apply(slices.Concat(encodeProposal(selected, f.now), encodeProposal(draftSuccessor(first, "rrrrr"), f.now)))
	index := f.GetHead().Index
	f.apply(slices.Concat(encodeProposal(draftSuccessor(first, "rrrrc"), f.now), encodeProposal(selected, f.now)))
	proposal, statement := f.mirror.GetSelectedSuccessor()
	expectEqual(t, "selected manifest", proposal.Manifest, selected.Manifest)
	expectEqual(t, "index of the selection", statement.Index, index)
	expectEqual(t, "manifest in force", f.GetManifest(), testManifest)

	certified := draftSuccessor(first, "rrrrc")
	for _, command := range [][]byte{encodeCertifiedProposal(certified), encodeCertifiedProposal(selected), encodeCertifiedProposal(certified), encodeProposal(selected, f.now)} {
		f.apply(command)
		proposal, statement = f.GetSelectedSuccessor()
		expectEqual(t, "selected manifest after a certificate", proposal.Manifest, certified.Manifest)
		expectEqual(t, "index of the first certificate", statement.Index, index+2)
	}
}

func TestSelectionNeedsThreeReadyContinuingOperators(t *testing.T) {
	f, e := newFixture(t), draftSuccessor(newFirstEpoch(), "rrrcn")
	for name, edit := range map[string]func(*cluster.Candidate){
		"two operators": func(c *cluster.Candidate) { c.ReadyOperators = 0b00011 },
		"an old key": func(c *cluster.Candidate) {
			copy(c.Signatures[0][:], cluster.SignReadiness(e.Manifest, e.Predecessor.Identities[0]))
		},
		"the newcomer": func(c *cluster.Candidate) {
			c.ReadyOperators, c.Signatures[4] = 0b10011, [64]byte(cluster.SignReadiness(e.Manifest, e.Identities[4]))
		},
	} {
		f.apply(encodeProposal(e, f.now, edit))
		proposal, _ := f.GetSelectedSuccessor()
		expectEqual(t, "selection with the readiness of "+name, proposal, nil)
	}
}

func TestSwitchNeedsTheCertificateInTheAttestedEntry(t *testing.T) {
	f, successor := newFixture(t), draftSuccessor(newFirstEpoch(), "rrrrr")
	f.apply(encodeProposal(successor, f.now))
	_, statement := f.GetSelectedSuccessor()
	f.apply(logformat.AppendSwitchEpoch(nil, newSwitch(successor, statement, 1, 2, 3)))
	expectEqual(t, "key epoch", f.GetManifest().Epoch, 0)
}

func TestOnlyShardZeroSelectsWithoutACertificate(t *testing.T) {
	l := must(Open(Config{Manifest: testManifest, Shard: 1, State: memorydisk.New().State(), Observer: NoObserver{}, CacheBudget: state.NewCacheBudget(0)}))
	successor := draftSuccessor(newFirstEpoch(), "rrrrr")
	for i, command := range [][]byte{encodeProposal(successor, startTime), encodeCertifiedProposal(successor)} {
		expectEqual(t, "error", l.Apply(uint64(i+1), logformat.EncodeEntry(startTime, command)), nil)
		proposal, _ := l.GetSelectedSuccessor()
		expectEqual(t, "a successor is selected", proposal != nil, i == 1)
	}
}

func TestSwitchNeedsThreeContinuingAttestationsOfTheSelection(t *testing.T) {
	f, first := newFixture(t), newFirstEpoch()
	successor, competitor := draftSuccessor(first, "rrrcn"), draftSuccessor(first, "rrrrr")
	f.apply(encodeCertifiedProposal(successor))
	_, statement := f.GetSelectedSuccessor()
	otherFork, ofCompetitor := statement, statement
	otherFork.HeadHash[0] ^= 1
	ofCompetitor.SuccessorHash = competitor.Manifest.ComputeHash()
	newKey, uncertified := newSwitch(successor, statement, 1, 2, 3), newSwitch(successor, statement, 1, 2, 3)
	newKey.Signatures[0], uncertified.Certificate = statement.Sign(testManifest, successor.Identities[0]), successor.Certify().Proposal.Encode()
	for name, command := range map[string]*logformat.SwitchEpoch{
		"two attesters":              newSwitch(successor, statement, 1, 2),
		"the departing attester":     newSwitch(successor, statement, 1, 2, 5),
		"another fork's entry":       newSwitch(successor, otherFork, 1, 2, 3),
		"a competitor":               newSwitch(competitor, ofCompetitor, 1, 2, 3),
		"a competitor's certificate": newSwitch(competitor, statement, 1, 2, 3),
		"a signature by a new key":   newKey,
		"no certificate":             uncertified,
	} {
		f.apply(logformat.AppendSwitchEpoch(nil, command))
		expectEqual(t, "key epoch after a switch with "+name, f.GetManifest().Epoch, 0)
	}
	for (f.GetHead().Index+1)%hashesPerBlock != 0 { // The switch starts a block of stored hashes.
		f.apply(nil)
	}
	f.apply(logformat.AppendSwitchEpoch(nil, newSwitch(successor, statement, 2, 3, 4)))
	expectEqual(t, "manifest in force", f.GetManifest(), successor.Manifest)
}

func TestManifestInForceFollowsTheLog(t *testing.T) {
	f, first := newEmptyFixture(t, 1), newFirstEpoch()
	second := draftSuccessor(first, "rrrcn").ReplacePlatformKey()
	sendFreeze := func(e *clustertest.Epoch, operator cluster.Operator, nonce uint64) (isAccepted bool) {
		freeze := logformat.FreezeAll{Operator: operator, Nonce: nonce}
		freeze.Signature = e.Manifest.SignStatement(e.Identities[operator-1], freeze.AppendStatement(nil, f.store.ClusterID, 0))
		inForce, recovery := []*clustertest.Epoch{first, second}[f.GetManifest().Epoch], &logformat.Recovery{Index: f.GetHead().Index + 1}
		for i, identity := range inForce.Identities[:cluster.Threshold] {
			recovery.Signatures[i] = inForce.Manifest.SignStatement(identity, recovery.AppendStatement(nil, f.store.ClusterID, 0))
		}
		f.apply(logformat.AppendRecovery(logformat.AppendFreezeAll(nil, freeze), recovery))
		return f.meta.FreezeNonces[operator-1] == nonce
	}
	f.apply(encodeProposal(second, f.now))
	expectEqual(t, "the departing operator acts before the switch", sendFreeze(first, 5, math.MaxUint64), true)
	expectEqual(t, "a new key acts before the switch", sendFreeze(second, 1, 1), false)
	f.switchTo(second)
	expectEqual(t, "a carried key's old signature counts", sendFreeze(first, 4, 1), false)
	expectEqual(t, "the newcomer acts", sendFreeze(second, 5, f.ChooseFreezeNonce(5, time.UnixMilli(f.now))), true)

	f.expect(f.call(platform, "PUT", "", newBusinessPolicy()), "forbidden")
	f.expect(f.call(actor{private: second.PlatformKey, key: second.Manifest.PlatformKeys[0]}, "PUT", "", newBusinessPolicy()), "ok")
	expectEqual(t, "key epoch of the event", must(record.DecodeEvent(f.store.LoadBusiness("acme").UnflushedEvents[0])).KeyEpoch, api.KeyEpoch(1))

	third := draftSuccessor(second, "rrrrr")
	f.switchTo(third)
	f.check(f.Flush())
	expectEqual(t, "stored chain", openLedger(f.state, NoObserver{}, 0).GetManifests(), third.BuildChain())
}

func TestRecoverySwitchNeedsThreeSignaturesOfTheNewestEpoch(t *testing.T) {
	f, second := newFixture(t), draftSuccessor(newFirstEpoch(), "rrrcn")
	third := draftSuccessor(second, "rrrrr")
	sendCommand := func(signing *clustertest.Epoch, signerCount int, indexOffset uint64, expected api.KeyEpoch) {
		t.Helper()
		command := &logformat.RecoverEpochs{Index: f.GetHead().Index + indexOffset, Successors: third.EncodeChain().Successors}
		for i, identity := range signing.Identities[:signerCount] {
			command.Signatures[i] = signing.Manifest.SignStatement(identity, command.MakeStatement(0))
		}
		f.apply(logformat.AppendRecoverEpochs(nil, command))
		expectEqual(t, "key epoch", f.mirror.GetManifest().Epoch, expected)
	}
	f.apply(encodeProposal(draftSuccessor(newFirstEpoch(), "rrrrr"), f.now))
	sendCommand(third, 2, 1, 0)
	sendCommand(second, 3, 1, 0)
	sendCommand(third, 3, 2, 0)
	sendCommand(third, 3, 1, 2)
	proposal, _ := f.GetSelectedSuccessor()
	expectEqual(t, "selection", proposal, nil)
	expectEqual(t, "origins to reshare", f.GetEpochStatus().PendingOriginCount, 1)
}
