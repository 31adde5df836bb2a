package replica

import (
	"crypto/ed25519"
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/cluster/clustertest"
)

func encodeKeyEpoch(epoch *clustertest.Epoch) []byte {
	return encodeChange(changeKeyEpoch, appendCertificates(nil, epoch.EncodeChain().Successors))
}

// applyValidChange also requires the result to survive its encoding.
func applyValidChange(t *testing.T, current membership, scope Scope, change []byte) membership {
	t.Helper()
	next, err := current.applyChange(scope, position{1, current.changedAt.index + 1}, change)
	if err != nil {
		t.Fatal(err)
	}
	if decoded, err := decodeMetadata(metadata{membership: next, hostState: "x"}.encodeMetadata()); err != nil || decoded.membership != next {
		t.Fatalf("membership %+v decodes to %+v with error %v", next, decoded.membership, err)
	}
	return next
}

func TestPromotionNeedsAKeyOfTheMembershipsEpoch(t *testing.T) {
	first := clustertest.NewFirstEpoch()
	second, scope, id := first.DraftSuccessor("rrrcn"), Scope{Manifest: first.Manifest}, newID(cluster.NewNodeID(5, 1), 7)
	encodePromotion := func(current membership, epoch *clustertest.Epoch) []byte {
		signature := epoch.Manifest.SignStatement(epoch.Identities[4], current.buildPromotion(scope, id))
		return encodeChange(changeEnterJoint, append(appendWords(nil, uint64(id)), signature[:]...))
	}
	before := getGenesisMembership(t)
	if _, err := before.applyChange(scope, position{1, 2}, encodePromotion(before, second)); err == nil {
		t.Error("the newcomer was promoted before the change of the key epoch")
	}
	after := applyValidChange(t, before, scope, encodeKeyEpoch(second))
	if _, err := after.applyChange(scope, position{1, 3}, encodePromotion(after, first)); err == nil {
		t.Error("the departed operator was promoted")
	}
	joint := applyValidChange(t, after, scope, encodePromotion(after, second))
	final := applyValidChange(t, joint, scope, encodeChange(changeLeaveJoint, nil))
	if after.voters != before.voters || joint.departed != cluster.NewOperatorSet(5) || final.departed != 0 || final.voters[4] != id {
		t.Errorf("the memberships are %+v, %+v and %+v", after, joint, final)
	}
}

func TestMembershipNeverLeavesItsChain(t *testing.T) {
	first := clustertest.NewFirstEpoch()
	second, scope := first.DraftSuccessor("rrrcn"), Scope{Manifest: first.Manifest}
	current, third := applyValidChange(t, getGenesisMembership(t), scope, encodeKeyEpoch(second)), second.DraftSuccessor("rrrrr")
	plan := RecoveryPlan{Source: current.voters[0], Index: 3, Term: 1, Time: 1}
	encodeRecovery := func(epoch *clustertest.Epoch) []byte {
		body := appendWords(nil, uint64(plan.Source))
		for _, identity := range epoch.Identities {
			body = append(body, ed25519.Sign(identity, epoch.Manifest.BindStatement(plan.BuildStatement(scope)))...)
		}
		return encodeChange(changeRecover, appendCertificates(appendWords(body, plan.Time), epoch.EncodeChain().Successors))
	}
	for name, epoch := range map[string]*clustertest.Epoch{"an earlier": first, "a competing": first.DraftSuccessor("rrrrr").DraftSuccessor("rrrrr")} {
		for _, change := range [][]byte{encodeKeyEpoch(epoch), encodeRecovery(epoch)} {
			if _, err := current.applyChange(scope, position{1, 3}, change); err == nil {
				t.Errorf("a change with %s chain took effect", name)
			}
		}
	}
	if recovered := applyValidChange(t, current, scope, encodeRecovery(third)); recovered.keys != third.Manifest.ComputeStatementKeys() {
		t.Errorf("a recovery left the keys of epoch %d", recovered.keys.Epoch)
	}
}

func TestDepartedVoterIsIgnored(t *testing.T) {
	first := clustertest.NewFirstEpoch()
	r := &Replica{config: Config{Self: cluster.NewNodeID(1, 1)}}
	r.membership = applyValidChange(t, getGenesisMembership(t), Scope{Manifest: first.Manifest}, encodeKeyEpoch(first.DraftSuccessor("rrrcn")))
	r.id, r.term, r.hasAdoptedTerm = r.membership.voters[0], 1, true
	for _, voter := range r.membership.voters[3:] {
		_ = r.Step(0, voter.Node(), (&message{kind: kindPeerAck, from: voter, to: r.id, term: 1, index: 9}).encode(nil))
	}
	if r.peerAcks[3].index != 9 || r.peerAcks[4].index != 0 {
		t.Errorf("acknowledgements = %+v, expected only that of operator 4", r.peerAcks)
	}
}
