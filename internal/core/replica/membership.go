package replica

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

const (
	// formatVersion is the version of the membership, metadata and change encodings.
	formatVersion = 1
	// formatVersionWithTime replaces it in a membership that has a recoveryTime, which is its last word.
	formatVersionWithTime = 2
	// formatVersionWithEpoch replaces both after the first key epoch. The recoveryTime, which may be zero, precedes the epochMembership.
	formatVersionWithEpoch = 3
	// formatVersionWithHash and a recoveryHash that is not zero precede a membership of another version.
	formatVersionWithHash = 5
	hashPrefixSize        = 1 + len(api.Hash{})
	// formatPrefixOfNewCopy precedes metadata that has isNewCopy.
	formatPrefixOfNewCopy = 6
)

// voterSet has one slot for each operator, so no operator can hold two votes. A slot is empty only
// before the first entry is applied and after an offline recovery.
type voterSet [cluster.OperatorCount]ID

func (s voterSet) listIDs() []uint64 {
	var ids []uint64
	for _, id := range s {
		if id != 0 {
			ids = append(ids, uint64(id))
		}
	}
	return ids
}

func (s voterSet) count() int {
	count := 0
	for _, id := range s {
		if id != 0 {
			count++
		}
	}
	return count
}

func (s voterSet) contains(id ID) bool { return id.isValid() && s[id.getSlot()] == id }

func getMajority(voterCount int) int { return voterCount/2 + 1 }

// membership is a shard's configuration: a deterministic function of its log. Learners are not
// part of it. They count in no quorum, so each leader tracks them in memory.
type membership struct {
	// changedAt is the entry that made this configuration.
	changedAt position
	// recoveryIndex is the index of the latest offline recovery entry, or zero.
	recoveryIndex uint64
	// recoveryTime is the Time of that entry's RecoveryPlan.
	recoveryTime uint64
	// recoveryHash is that plan's Hash, until there are cluster.Threshold voters.
	recoveryHash api.Hash
	voters       voterSet
	// generations holds the index at which each slot of voters was last assigned.
	generations [cluster.OperatorCount]uint64
	// incoming, if not zero, is replacing its operator's voter, and the configuration is joint.
	incoming ID
	epochMembership
}

func (m *membership) isJoint() bool { return m.incoming != 0 }

func (m *membership) hasVoter(id ID) bool { return m.voters.contains(id) }

func (m *membership) hasMember(id ID) bool { return m.hasVoter(id) || id == m.incoming }

// isRecoveryUnknown reports whether BuildRejoinBase has cleared recoveryIndex, which hides any earlier recovery too.
func (m *membership) isRecoveryUnknown() bool {
	return slices.Max(m.generations[:]) > m.changedAt.index
}

// getNextVoters returns the voters after the joint configuration, if there is one.
func (m *membership) getNextVoters() voterSet {
	next := m.voters
	if m.isJoint() {
		next[m.incoming.getSlot()] = m.incoming
	}
	return next
}

func (m *membership) toConfState() *raftpb.ConfState {
	state := &raftpb.ConfState{Voters: m.getNextVoters().listIDs()}
	if m.isJoint() {
		state.VotersOutgoing = m.voters.listIDs()
	}
	return state
}

const membershipBytes = 1 + 8*(4+2*cluster.OperatorCount)

// getMembershipSize returns the size of the encoded membership with which data starts.
func getMembershipSize(data []byte) int {
	_, remainder := cutRecoveryHash(data)
	return len(data) - len(remainder) + getSizeWithoutHash(remainder)
}

func cutRecoveryHash(data []byte) (hash api.Hash, remainder []byte) {
	if len(data) < hashPrefixSize || data[0] != formatVersionWithHash || api.Hash(data[1:]) == hash {
		return hash, data
	}
	return api.Hash(data[1:]), data[hashPrefixSize:]
}

func getSizeWithoutHash(data []byte) int {
	switch {
	case len(data) == 0:
	case data[0] == formatVersionWithTime:
		return membershipBytes + 8
	case data[0] == formatVersionWithEpoch:
		return membershipBytes + 8 + epochMembershipBytes
	}
	return membershipBytes
}

func (m *membership) encode() []byte {
	buffer := appendWords([]byte{formatVersion}, m.changedAt.term, m.changedAt.index, m.recoveryIndex, uint64(m.incoming))
	for slot, voter := range m.voters {
		buffer = appendWords(buffer, uint64(voter), m.generations[slot])
	}
	if m.keys.Epoch != 0 {
		buffer[0] = formatVersionWithEpoch
		buffer = m.appendTo(appendWords(buffer, m.recoveryTime))
	} else if m.recoveryTime != 0 {
		buffer[0] = formatVersionWithTime
		buffer = appendWords(buffer, m.recoveryTime)
	}
	if m.recoveryHash != (api.Hash{}) {
		return slices.Concat([]byte{formatVersionWithHash}, m.recoveryHash[:], buffer)
	}
	return buffer
}

func decodeMembership(data []byte) (membership, error) {
	hash, data := cutRecoveryHash(data)
	if len(data) != getSizeWithoutHash(data) || data[0] < formatVersion || data[0] > formatVersionWithEpoch {
		return membership{}, fmt.Errorf("membership of %d bytes is not in format version %d to %d", len(data), formatVersion, formatVersionWithEpoch)
	}
	words := data[1:]
	m := membership{
		changedAt:     position{getWord(words, 0), getWord(words, 1)},
		recoveryIndex: getWord(words, 2),
		recoveryHash:  hash,
		incoming:      ID(getWord(words, 3)),
	}
	if data[0] == formatVersionWithTime {
		if m.recoveryTime = getWord(data[membershipBytes:], 0); m.recoveryTime == 0 {
			return membership{}, fmt.Errorf("membership of format version %d has recovery time 0", formatVersionWithTime)
		}
	}
	if data[0] == formatVersionWithEpoch {
		decoded, err := decodeEpochMembership(data[membershipBytes+8:])
		if err != nil {
			return membership{}, err
		}
		m.recoveryTime, m.epochMembership = getWord(data[membershipBytes:], 0), decoded
	}
	for slot := range m.voters {
		voter := ID(getWord(words, 4+2*slot))
		if voter != 0 && (!voter.isValid() || voter.getSlot() != slot) {
			return membership{}, fmt.Errorf("membership has voter %v for operator %d", voter, slot+1)
		}
		m.voters[slot], m.generations[slot] = voter, getWord(words, 5+2*slot)
	}
	if m.isJoint() && (!m.incoming.isValid() || m.hasVoter(m.incoming) || m.voters.count() == 0) {
		return membership{}, fmt.Errorf("membership has invalid incoming voter %v", m.incoming)
	}
	return m, nil
}

// metadata is what a replica stores in disk.LogWrite.Metadata.
type metadata struct {
	// id is zero if the replica must draw a new one.
	id ID
	// isReplaced means that the replica has applied its replacement by one on another node.
	isReplaced bool
	// isNewCopy means that the log began empty or as a checkpoint, and that the replica has not been a caught-up voter since.
	isNewCopy  bool
	membership membership
	// hostState is the argument of SaveHostState. It follows the other fields, and may be empty.
	hostState    string
	incarnations incarnations
}

func (m metadata) encodeMetadata() []byte {
	var isReplaced uint64
	if m.isReplaced {
		isReplaced = 1
	}
	var prefix []byte
	if m.isNewCopy {
		prefix = []byte{formatPrefixOfNewCopy}
	}
	return append(appendWords(slices.Concat(prefix, m.incarnations.encode(), m.membership.encode()), uint64(m.id), isReplaced), m.hostState...)
}

func decodeMetadata(data []byte) (metadata, error) {
	data, isNewCopy := bytes.CutPrefix(data, []byte{formatPrefixOfNewCopy})
	stored, data, err := cutIncarnations(data)
	if err != nil {
		return metadata{}, err
	}
	membershipSize := getMembershipSize(data)
	size := membershipSize + 16
	if len(data) < size {
		return metadata{}, fmt.Errorf("metadata has %d bytes, expected at least %d", len(data), size)
	}
	decoded, err := decodeMembership(data[:membershipSize])
	words := data[membershipSize:]
	return metadata{
		id: ID(getWord(words, 0)), isReplaced: getWord(words, 1) != 0, isNewCopy: isNewCopy, membership: decoded, hostState: string(data[size:]), incarnations: stored,
	}, err
}

// DecodeMembershipIndex returns the index of the last membership change that a log's metadata includes, or zero if it is invalid.
func DecodeMembershipIndex(data []byte) uint64 {
	stored, err := decodeMetadata(data)
	if err != nil {
		return 0
	}
	return stored.membership.changedAt.index
}

func appendWords(buffer []byte, words ...uint64) []byte {
	for _, word := range words {
		buffer = binary.BigEndian.AppendUint64(buffer, word)
	}
	return buffer
}

func getWord(data []byte, index int) uint64 { return binary.BigEndian.Uint64(data[8*index:]) }
