package replica

import (
	"crypto/ed25519"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
)

// changeKind is the type of a membership entry. A change is encoded as formatVersion, its kind and
// a body.
type changeKind uint8

const (
	// changeGenesis is the first entry of every log. Its body is the five nodes.
	changeGenesis changeKind = iota + 1
	// changeEnterJoint starts to replace an operator's voter. Its body is the new ID and the
	// operator's signature.
	changeEnterJoint
	// changeLeaveJoint completes the replacement. It has no body.
	changeLeaveJoint
	// changeRecover makes one replica the only voter. Its body is a RecoveryPlan's source, the
	// operators' signatures and, unless it is zero, the plan's time. After the first key epoch, all certificates follow.
	changeRecover
	// changeExpand gives the only voter after a recovery at least three others. Its body is a sequence of
	// bodies of changeEnterJoint. It exists since peer protocol 9.
	changeExpand
	// changeKeyEpoch puts a later manifest in force. Its body is all certificates up to that one.
	changeKeyEpoch
	// changeRecoverWithHash replaces changeRecover for a plan with a Hash. Its body is that hash and the body of a changeRecover.
	changeRecoverWithHash
)

// promotionBytes is the size of the body of a changeEnterJoint.
const promotionBytes = 8 + ed25519.SignatureSize

// contextField is the number of the field raftpb.ConfChangeV2.Context. The library requires a
// membership entry to be a ConfChangeV2; ours has only this field, which holds the change.
const contextField protowire.Number = 3

func encodeChange(kind changeKind, body []byte) []byte {
	change := append([]byte{formatVersion, byte(kind)}, body...)
	return protowire.AppendBytes(protowire.AppendTag(nil, contextField, protowire.BytesType), change)
}

func decodeChange(data []byte) (kind changeKind, body []byte, err error) {
	field, fieldType, tagSize := protowire.ConsumeTag(data)
	if field == contextField && fieldType == protowire.BytesType {
		change, size := protowire.ConsumeBytes(data[tagSize:])
		if tagSize+size == len(data) && len(change) >= 2 && change[0] == formatVersion {
			return changeKind(change[1]), change[2:], nil
		}
	}
	return 0, nil, fmt.Errorf("change of %d bytes is not in format version %d", len(data), formatVersion)
}

// Scope identifies the shard that a signed membership change belongs to.
type Scope struct {
	Cluster cluster.ID
	Shard   cluster.Shard
	// Manifest is the cluster's first.
	Manifest *cluster.Manifest
	// Successors holds the certificates up to the manifest whose keys sign a recovery. Only BuildRecoveryWrite reads it.
	Successors [][]byte
}

func (r *Replica) getScope() Scope {
	return Scope{Cluster: r.config.Cluster, Shard: r.config.Shard, Manifest: r.config.Manifest}
}

func (s Scope) buildStatement(domain string, words ...uint64) []byte {
	statement := append([]byte(domain), s.Cluster[:]...)
	return appendWords(appendWords(statement, uint64(s.Shard)), words...)
}

// buildPromotion returns what an operator signs to make id its voter. It names the current voter
// and its generation, so the signature is void after any change to the operator's slot. It also names the
// latest recovery, because the logs of two recoveries from one backup have the same indexes and terms.
func (m *membership) buildPromotion(scope Scope, id ID) []byte {
	slot := id.getSlot()
	if m.recoveryHash != (api.Hash{}) {
		return append(scope.buildStatement("cuvane/replica/promote/v3\x00", uint64(id), uint64(m.voters[slot]), m.generations[slot], m.recoveryTime), m.recoveryHash[:]...)
	}
	if m.recoveryTime != 0 {
		return scope.buildStatement("cuvane/replica/promote/v2\x00", uint64(id), uint64(m.voters[slot]), m.generations[slot], m.recoveryTime)
	}
	return scope.buildStatement("cuvane/replica/promote/v1\x00", uint64(id), uint64(m.voters[slot]), m.generations[slot])
}

// applyChange returns the membership after the entry at the given position. An invalid change is
// an error on every replica alike, and its entry a no-op.
func (m *membership) applyChange(scope Scope, at position, data []byte) (membership, error) {
	kind, body, err := decodeChange(data)
	if err != nil {
		return membership{}, err
	}
	next := *m
	next.changedAt = at
	switch kind {
	case changeGenesis:
		err = next.applyGenesis(body)
	case changeEnterJoint:
		err = next.enterJoint(scope, body)
	case changeLeaveJoint:
		err = next.leaveJoint()
	case changeRecover:
		err = next.applyRecovery(scope, body, api.Hash{})
	case changeRecoverWithHash:
		var hash api.Hash
		size := copy(hash[:], body)
		err = next.applyRecovery(scope, body[size:], hash)
	case changeExpand:
		err = next.applyExpansion(scope, body)
	case changeKeyEpoch:
		err = next.applyKeyEpoch(scope, body)
	default:
		err = fmt.Errorf("change has unknown kind %d", kind)
	}
	if next.voters.count() >= cluster.Threshold { // An honest voter has checked it.
		next.recoveryHash = api.Hash{}
	}
	return next, err
}

func (m *membership) applyGenesis(body []byte) error {
	if m.changedAt.index != 1 || len(body) != 8*cluster.OperatorCount {
		return fmt.Errorf("genesis of %d bytes at index %d is invalid", len(body), m.changedAt.index)
	}
	for slot := range m.voters {
		voter := newID(cluster.NodeID(getWord(body, slot)), genesisSuffix)
		if !voter.isValid() || voter.getSlot() != slot {
			return fmt.Errorf("genesis has node %v for operator %d", voter.Node(), slot+1)
		}
		m.voters[slot], m.generations[slot] = voter, 1
	}
	return nil
}

func (m *membership) enterJoint(scope Scope, body []byte) error {
	if len(body) != promotionBytes {
		return fmt.Errorf("promotion has %d bytes, expected %d", len(body), promotionBytes)
	}
	id := ID(getWord(body, 0))
	if !id.isValid() || m.hasVoter(id) || m.isJoint() || m.voters.count() == 0 {
		return fmt.Errorf("replica %v cannot be promoted in the current configuration", id)
	}
	if !m.getKeys(scope).Verify(id.Node().Operator(), m.buildPromotion(scope, id), [ed25519.SignatureSize]byte(body[8:])) {
		return fmt.Errorf("promotion of replica %v lacks its operator's signature for generation %d", id, m.generations[id.getSlot()])
	}
	m.incoming = id
	return nil
}

func (m *membership) leaveJoint() error {
	if !m.isJoint() {
		return errors.New("configuration is not joint")
	}
	m.voters = m.getNextVoters()
	m.generations[m.incoming.getSlot()] = m.changedAt.index
	m.departed, m.incoming = m.departed.Without(m.incoming.Node().Operator()), 0
	return nil
}

// Bootstrap returns the first write of self's log, where members holds operator i's node at index
// i-1 and includes self. It makes a voter from nothing, so only cluster creation may use it. It
// panics on invalid arguments.
func Bootstrap(members [cluster.OperatorCount]cluster.NodeID, self cluster.NodeID) disk.LogWrite {
	var body []byte
	for _, node := range members {
		body = appendWords(body, uint64(node))
	}
	initial := metadata{id: newID(self, genesisSuffix), membership: membership{changedAt: position{1, 1}}}
	if err := initial.membership.applyGenesis(body); err != nil || !initial.membership.hasVoter(initial.id) {
		panic(fmt.Sprintf("replica.Bootstrap: members %v must be one node of each operator, in order, and include %v", members, self))
	}
	return buildCommittedChange(initial, encodeChange(changeGenesis, body))
}

// buildCommittedChange returns the write that appends and commits, without a quorum, the change
// that results in the given metadata.
func buildCommittedChange(result metadata, change []byte) disk.LogWrite {
	at := result.membership.changedAt
	return disk.LogWrite{
		Entries:   []disk.Entry{{Index: at.index, Term: at.term, Type: uint8(raftpb.EntryConfChangeV2), Data: change}},
		HardState: disk.HardState{Term: at.term, Commit: at.index},
		Metadata:  result.encodeMetadata(),
	}
}
