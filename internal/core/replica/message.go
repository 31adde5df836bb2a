package replica

import (
	"encoding/binary"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

const (
	messageVersion = 2
	suffixBytes    = suffixBits / 8
	headerBytes    = 3 + 2*suffixBytes
)

// messageKind selects the meaning of a message's fields. Every kind carries the sender's term.
// There is no kind for snapshots or proposals, so a peer cannot send either.
type messageKind uint8

const (
	// kindAppend: entries follow (index, logTerm); commit.
	kindAppend messageKind = iota
	// kindAppendResponse: index; with flagReject, hint is the follower's commit index.
	kindAppendResponse
	// kindHeartbeat: (index, logTerm) is what the follower has acknowledged; commit; token is the
	// read position; hint is the leader's base index if the follower is behind it.
	kindHeartbeat
	// kindHeartbeatResponse: token is the heartbeat's.
	kindHeartbeatResponse
	// kindPreVote and kindVote: (index, logTerm) is the candidate's last entry. A granted vote echoes the token
	// of the latest kindVote (see getVoteToken), and its hint is the voter's nonce. The payload of a granted vote or
	// pre-vote is the voter's incarnations.
	kindPreVote
	kindPreVoteResponse
	kindVote
	kindVoteResponse
	kindTimeoutNow
	// kindReadIndex and its response: token is the requester's nonce, hint its request ID.
	kindReadIndex
	kindReadIndexResponse
	// kindPoll asks whichever replica is on the node for a report: token is the sender's nonce, and (index, hint) its incarnation.
	kindPoll
	// kindReport: (index, logTerm) is the last entry; token is the poll's; payload is the
	// membership, after the known incarnations if the poll has flagJoin; (commit, hint) is the latest incarnation of the receiver.
	kindReport
	// kindPromote asks the leader to make the sender a voter: payload is its operator's signature
	// for the generation in index.
	kindPromote
	// kindPeerAck is the copy of an append acknowledgement that goes to a follower: index.
	kindPeerAck
	// kindVotePending says that the sender is syncing its vote for the receiver. It is not a vote.
	kindVotePending
	// kindBackfill asks a voter for the entries after commit. The answer is a kindAppend with flagBackfill.
	kindBackfill
	// kindArchiveRequest asks whichever replica is on the node for its applied entries in (commit, index], of about hint bytes.
	kindArchiveRequest
	// kindArchiveResponse: entries follow index.
	kindArchiveResponse
	kindCount
)

// libraryTypes maps the kinds before kindPoll to the library's message types.
var libraryTypes = [kindPoll]raftpb.MessageType{
	kindAppend:            raftpb.MsgApp,
	kindAppendResponse:    raftpb.MsgAppResp,
	kindHeartbeat:         raftpb.MsgHeartbeat,
	kindHeartbeatResponse: raftpb.MsgHeartbeatResp,
	kindPreVote:           raftpb.MsgPreVote,
	kindPreVoteResponse:   raftpb.MsgPreVoteResp,
	kindVote:              raftpb.MsgVote,
	kindVoteResponse:      raftpb.MsgVoteResp,
	kindTimeoutNow:        raftpb.MsgTimeoutNow,
	kindReadIndex:         raftpb.MsgReadIndex,
	kindReadIndexResponse: raftpb.MsgReadIndexResp,
}

type messageFlags uint8

const (
	flagReject messageFlags = 1 << iota
	// flagCommitOnly is set on an append that needs no acknowledgement.
	flagCommitOnly
	// flagMarked is set on the vote of a replica whose disk may have been rolled back.
	flagMarked
	// flagTransfer is set on a vote request that the leader asked for.
	flagTransfer
	// flagJoin is set on the poll of a replica that is not a member.
	flagJoin
	// flagLeader is set on the leader's report.
	flagLeader
	// flagRestored is set on the report of a replica that started from a backup and has not caught up.
	flagRestored
	allFlags = flagRestored<<1 - 1
	// flagBackfill is set on an append that answers a kindBackfill. It reuses a bit of polls.
	flagBackfill = flagJoin
	// flagAbstaining is set on the report of a replica that will never vote under its ID. It reuses a bit of votes.
	flagAbstaining = flagMarked
	// flagAwaitingReports is set on the poll of a replica that steps no Raft message yet. It reuses a bit of votes.
	flagAwaitingReports = flagMarked
	// flagMayBeImage is set on a report to a joining replica, if its unproven sender steps no Raft message yet. It reuses a bit of votes.
	flagMayBeImage = flagTransfer
	// flagHasLearner is set on the report of a leader that replicates to a learner. It reuses a bit of appends.
	flagHasLearner = flagCommitOnly
)

// transferContext is the library's context for a vote request that overrides the leader's lease.
const transferContext = "CampaignTransfer"

// message is a peer message. Its encoding is the version, kind and flags, the suffixes of from and
// to, seven varints, and then the entries or the payload. The nodes of from and to are those of the
// authenticated link, so a sender cannot claim another node's ID.
type message struct {
	kind                                      messageKind
	flags                                     messageFlags
	from, to                                  ID
	term, index, logTerm, commit, hint, token uint64
	// minIncarnationNumber is the receiver's fence in an append or a heartbeat.
	minIncarnationNumber uint64
	entries              []*raftpb.Entry
	payload              []byte
}

func (m *message) hasFlag(flag messageFlags) bool { return m.flags&flag != 0 }

func (m *message) setFlag(flag messageFlags, isSet bool) {
	if isSet {
		m.flags |= flag
	}
}

func (m *message) encode(buffer []byte) []byte {
	buffer = append(buffer, messageVersion, byte(m.kind), byte(m.flags))
	for _, id := range [...]ID{m.from, m.to} {
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(id))[:len(buffer)+suffixBytes]
	}
	for _, value := range [...]uint64{m.term, m.index, m.logTerm, m.commit, m.hint, m.token, m.minIncarnationNumber} {
		buffer = binary.AppendUvarint(buffer, value)
	}
	if m.kind != kindAppend && m.kind != kindArchiveResponse {
		return append(buffer, m.payload...)
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(m.entries)))
	previousTerm := m.logTerm
	for _, entry := range m.entries {
		header := (entry.GetTerm() - previousTerm) << 1
		if entry.GetType() != raftpb.EntryNormal {
			header |= 1
		}
		buffer = binary.AppendUvarint(buffer, header)
		buffer = binary.AppendUvarint(buffer, uint64(len(entry.Data)))
		buffer = append(buffer, entry.Data...)
		previousTerm = entry.GetTerm()
	}
	return buffer
}

var errMalformed = errors.New("message has a truncated or non-minimal field, or trailing bytes")

// decode fills m from data, which node from sent to node to. The entries and the payload
// alias data.
func (m *message) decode(data []byte, from, to cluster.NodeID) error {
	if len(data) < headerBytes {
		return errMalformed
	}
	if data[0] != messageVersion {
		return fmt.Errorf("message has version %d, expected %d", data[0], messageVersion)
	}
	m.kind, m.flags = messageKind(data[1]), messageFlags(data[2])
	if m.kind >= kindCount || m.flags&^allFlags != 0 {
		return fmt.Errorf("message has unknown kind %d or flags %#x", m.kind, m.flags)
	}
	m.from, m.to = newID(from, decodeSuffix(data[3:])), newID(to, decodeSuffix(data[3+suffixBytes:]))
	if !m.from.isValid() || from == to {
		return fmt.Errorf("message has invalid sender %v", m.from)
	}
	fields := varintReader{data: data[headerBytes:]}
	m.term, m.index, m.logTerm = fields.read(), fields.read(), fields.read()
	m.commit, m.hint, m.token = fields.read(), fields.read(), fields.read()
	m.minIncarnationNumber = fields.read()
	if fields.isMalformed {
		return errMalformed
	}
	if max(m.term, m.index, m.commit) >= maxCounter || m.logTerm > m.term {
		return fmt.Errorf("message has term %d, log term %d, index %d or commit index %d out of range", m.term, m.logTerm, m.index, m.commit)
	}
	switch m.kind {
	case kindAppend, kindArchiveResponse:
		return m.decodeEntries(fields)
	case kindReport, kindPromote, kindPreVoteResponse, kindVoteResponse:
		m.payload = fields.data
	default:
		if len(fields.data) != 0 {
			return errMalformed
		}
	}
	return nil
}

func (m *message) decodeEntries(fields varintReader) error {
	count := fields.read()
	if fields.isMalformed || count > min(uint64(len(fields.data)/2), maxAppendEntries) {
		return errMalformed
	}
	if count > 0 {
		m.entries = make([]*raftpb.Entry, count)
	}
	boxes := make([]entryBox, count)
	term := m.logTerm
	for i := range boxes {
		header, size := fields.read(), fields.read()
		if fields.isMalformed || size > min(uint64(len(fields.data)), MaxEntryBytes) {
			return errMalformed
		}
		index := m.index + 1 + uint64(i)
		if term += header >> 1; term == 0 || term > m.term {
			return fmt.Errorf("entry %d has term %d in a message of term %d", index, term, m.term)
		}
		m.entries[i] = boxes[i].fill(index, term, header&1 != 0, fields.data[:size:size])
		fields.data = fields.data[size:]
	}
	if len(fields.data) != 0 {
		return errMalformed
	}
	return nil
}

func decodeSuffix(data []byte) uint64 {
	return uint64(binary.LittleEndian.Uint32(data)) | uint64(binary.LittleEndian.Uint16(data[4:]))<<32
}

// varintReader reads minimally encoded varints. After an error it returns zeros.
type varintReader struct {
	data        []byte
	isMalformed bool
}

func (v *varintReader) read() uint64 {
	value, size := binary.Uvarint(v.data)
	if size <= 0 || size > 1 && v.data[size-1] == 0 {
		v.data, v.isMalformed = nil, true
		return 0
	}
	v.data = v.data[size:]
	return value
}

// entryBox holds a library entry with the values that its fields point to, in one allocation.
type entryBox struct {
	entry       raftpb.Entry
	index, term uint64
}

func (b *entryBox) fill(index, term uint64, isMembership bool, data []byte) *raftpb.Entry {
	b.index, b.term = index, term
	b.entry.Index, b.entry.Term, b.entry.Data = &b.index, &b.term, data
	if isMembership {
		b.entry.Type = raftpb.EntryConfChangeV2.Enum()
	}
	return &b.entry
}

// messageBox is to a library message what entryBox is to an entry.
type messageBox struct {
	message                                      raftpb.Message
	from, to, term, index, logTerm, commit, hint uint64
	isRejection                                  bool
}

// toLibrary converts a message whose kind is before kindPoll.
func (m *message) toLibrary() *raftpb.Message {
	box := &messageBox{
		from: uint64(m.from), to: uint64(m.to), term: m.term, index: m.index, logTerm: m.logTerm,
		commit: m.commit, hint: m.hint, isRejection: m.hasFlag(flagReject),
	}
	result := &box.message
	result.Type, result.From, result.To, result.Term = &libraryTypes[m.kind], &box.from, &box.to, &box.term
	result.Index, result.LogTerm, result.Commit = &box.index, &box.logTerm, &box.commit
	result.Reject, result.RejectHint, result.Entries = &box.isRejection, &box.hint, m.entries
	switch m.kind {
	case kindHeartbeat, kindHeartbeatResponse:
		if m.token != 0 {
			result.Context = binary.LittleEndian.AppendUint64(nil, m.token)
		}
	case kindVote:
		if m.hasFlag(flagTransfer) {
			result.Context = []byte(transferContext)
		}
	case kindReadIndex, kindReadIndexResponse:
		result.Entries = []*raftpb.Entry{{Data: encodeReadContext(m.token, m.hint)}}
	default:
	}
	return result
}

// fromLibrary converts a message that the library addresses to a peer or to itself.
func fromLibrary(source *raftpb.Message) message {
	m := message{
		from: ID(source.GetFrom()), to: ID(source.GetTo()), term: source.GetTerm(),
		index: source.GetIndex(), logTerm: source.GetLogTerm(), commit: source.GetCommit(),
	}
	for libraryTypes[m.kind] != source.GetType() {
		m.kind++
	}
	m.setFlag(flagReject, source.GetReject())
	switch m.kind {
	case kindHeartbeat, kindHeartbeatResponse:
		if len(source.Context) != 0 {
			m.token = binary.LittleEndian.Uint64(source.Context)
		}
	case kindVote:
		m.setFlag(flagTransfer, string(source.Context) == transferContext)
	case kindReadIndex, kindReadIndexResponse:
		m.token, m.hint = decodeReadContext(source.Entries[0].Data)
	default:
	}
	return m
}

// encodeReadContext includes the nonce of this start, so that a delayed response cannot answer a
// request that reuses its ID after a restart.
func encodeReadContext(nonce, id uint64) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(make([]byte, 0, 16), nonce), id)
}

func decodeReadContext(context []byte) (nonce, id uint64) {
	return binary.LittleEndian.Uint64(context), binary.LittleEndian.Uint64(context[8:])
}
