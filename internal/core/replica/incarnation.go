package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
)

// This file implements "Images" of recoveryState.

const (
	// formatVersionWithIncarnations starts metadata that has incarnations. The membership follows them.
	formatVersionWithIncarnations = 4
	// maxIncarnationNumber saturates the numbers, so that a false report cannot exhaust them.
	maxIncarnationNumber = maxCounter - 1
)

// An incarnation identifies one start under a stored ID. A number of zero stands for none.
type incarnation struct{ number, token uint64 }

type peerIncarnation struct {
	id ID
	incarnation
}

// incarnations is the part of the metadata that detects two disks with one ID.
type incarnations struct {
	own incarnation
	// isAnnounced says that two other voters have stored own, and that the replica has then caught up.
	isAnnounced bool
	// isSuperseded says that another disk has run under this ID, and that the replica has not caught up since.
	isSuperseded bool
	// peers holds the latest incarnation of two IDs of each operator, which a joint configuration can have.
	peers [2 * cluster.OperatorCount]peerIncarnation
}

// incarnationWrites holds polls and reports back until the incarnations in them are durable.
type incarnationWrites struct {
	// revision counts the changes that a message waits for. ownRevision is that of incarnations.own.
	revision, ownRevision, durableRevision uint64
	// deferredPolls holds the latest such poll of each element of incarnations.peers, with the revision that it needs.
	deferredPolls [len(incarnations{}.peers)]struct {
		poll     message
		revision uint64
	}
}

func (s *incarnations) encode() []byte {
	if *s == (incarnations{}) {
		return nil
	}
	var flags byte
	if s.isAnnounced {
		flags |= 1
	}
	if s.isSuperseded {
		flags |= 2
	}
	const countOffset = 2
	buffer := appendWords([]byte{formatVersionWithIncarnations, flags, 0}, s.own.number, s.own.token)
	for _, peer := range s.peers {
		if peer.id != 0 {
			buffer = appendWords(buffer, uint64(peer.id), peer.number, peer.token)
			buffer[countOffset]++
		}
	}
	return buffer
}

// cutIncarnations inverts incarnations.encode.
func cutIncarnations(data []byte) (s incarnations, remainder []byte, err error) {
	const headerSize, ownSize, peerSize = 3, 16, 24
	if len(data) < headerSize || data[0] != formatVersionWithIncarnations {
		return s, data, nil
	}
	size := headerSize + ownSize + int(data[2])*peerSize
	if len(data) < size {
		return s, nil, fmt.Errorf("metadata has %d bytes, expected at least %d", len(data), size)
	}
	s.isAnnounced, s.isSuperseded = data[1]&1 != 0, data[1]&2 != 0
	s.own = decodeIncarnation(data[headerSize:])
	for words := range slices.Chunk(data[headerSize+ownSize:size], peerSize) {
		id := ID(getWord(words, 0))
		if !id.isValid() {
			return s, nil, fmt.Errorf("metadata has an incarnation of invalid replica %v", id)
		}
		s.peers[s.selectPeerIndex(id, &membership{})] = peerIncarnation{id, decodeIncarnation(words[8:])}
	}
	return s, data[size:], nil
}

// decodeIncarnation saturates the number, because a report could not echo a higher one.
func decodeIncarnation(words []byte) incarnation {
	return incarnation{min(getWord(words, 0), maxIncarnationNumber), getWord(words, 1)}
}

// selectPeerIndex returns the index of id in s.peers, or else that of the element which it replaces.
func (s *incarnations) selectPeerIndex(id ID, m *membership) int {
	first := 2 * id.getSlot()
	a, b := s.peers[first].id, s.peers[first+1].id
	if a == id || b != id && (a == 0 || b != 0 && !m.hasMember(a)) {
		return first
	}
	return first + 1
}

func (r *Replica) reviseIncarnations() uint64 {
	r.isMetadataDirty = true
	r.revision++
	return r.revision
}

// startIncarnation follows startRecovery. A disk keeps an incarnation that it has not announced: otherwise restarts without peers
// would raise its number past that of an image. An unproven disk may be an image itself, so adoptReportedTerm then raises it once more.
func (r *Replica) startIncarnation() {
	switch s := &r.incarnations; {
	case !r.mayBeRolledBack:
		s.own, s.isAnnounced, s.isSuperseded = incarnation{}, false, false
	case r.hasCopiedID():
	//guard:require I8 TestOriginalThatRestartsAloneStaysBehindItsImage only=isAnnounced
	case s.own.number == 0 || s.isAnnounced:
		r.raiseIncarnation(s.own.number)
	case r.config.Trust != disk.TrustProven:
		r.mayShareIncarnation = true
	}
}

func (r *Replica) raiseIncarnation(previousNumber uint64) {
	r.incarnations.own, r.incarnations.isAnnounced = incarnation{min(previousNumber+1, maxIncarnationNumber), r.nonce}, false
	r.ownRevision, r.mayShareIncarnation = r.reviseIncarnations(), false
}

// getAnnouncement returns the incarnation that a poll carries. A copied ID casts no vote, so its original may still be trusted.
func (r *Replica) getAnnouncement() incarnation {
	if !r.mayBeRolledBack || r.hasCopiedID() {
		return incarnation{}
	}
	return r.incarnations.own
}

// recordIncarnation takes a poll, and returns the latest incarnation of its sender. Unless that is durable,
// answerDeferredPolls or the sender repeats the poll.
func (r *Replica) recordIncarnation(poll *message) (latest incarnation, isDurable bool) {
	if poll.index == 0 {
		return r.incarnations.findPeer(poll.from), true
	}
	index := r.incarnations.selectPeerIndex(poll.from, &r.membership)
	peer, deferred := &r.incarnations.peers[index], &r.deferredPolls[index]
	// Two learners of one operator could otherwise displace each other before every sync, and one would never get a report.
	if peer.id != poll.from && deferred.poll.from != 0 && !r.membership.hasMember(poll.from) {
		return incarnation{}, false
	}
	if peer.id != poll.from || poll.index > peer.number {
		*peer, deferred.revision = peerIncarnation{poll.from, incarnation{poll.index, poll.hint}}, r.reviseIncarnations()
	}
	if isDurable = deferred.revision <= r.durableRevision; !isDurable {
		deferred.poll = *poll
	}
	return peer.incarnation, isDurable
}

func (r *Replica) answerDeferredPolls() {
	for i := range r.deferredPolls {
		if deferred := &r.deferredPolls[i]; deferred.poll.from != 0 && deferred.revision <= r.durableRevision && r.isActive() {
			poll := deferred.poll
			deferred.poll = message{}
			r.handlePoll(&poll)
		}
	}
}

// acceptEcho reports whether the sender of the report m has stored the replica's incarnation. If it knows another disk's instead, this
// disk may lack that one's votes and acknowledgements, so its anchor proves nothing, and the replica announces a higher number.
func (r *Replica) acceptEcho(m *message) bool {
	own, echo := r.getAnnouncement(), incarnation{m.commit, m.hint}
	if own.number == 0 {
		return !r.restartIfSuperseded(m)
	}
	if echo.number < own.number {
		return false
	}
	if echo.supersedes(own) {
		r.markSuperseded(m.from, echo)
		return false
	}
	if m.from.getSlot() != r.id.getSlot() {
		r.echoingOperators = r.echoingOperators.With(m.from.Node().Operator())
	}
	return true
}

// markAnnounced lets the next start take a higher number. It follows the catch-up, and counts only the voters of the membership at
// that time: two echoes need not include one of an image's reporters if one is from a restored copy or a replaced voter.
// A pending promotion needs one more, because its successor may have inherited the incarnations before its predecessor's echo.
func (r *Replica) markAnnounced() {
	voterCount, requiredCount := 0, cluster.Threshold-1
	if r.hasHeardOfLearner || r.hasLearner() || r.membership.isJoint() {
		requiredCount++
	}
	for slot := range r.reports {
		if p := &r.reports[slot]; slot != r.id.getSlot() && r.membership.hasVoter(p.from) && !p.isRestored {
			voterCount++
		}
	}
	if !r.incarnations.isAnnounced && r.mayBeRolledBack && voterCount >= requiredCount {
		r.incarnations.isAnnounced, r.isMetadataDirty = true, true
	}
}

// markSuperseded discards the reports, and announces a higher number than echo, which peer has stored.
func (r *Replica) markSuperseded(peer ID, echo incarnation) {
	r.logger.Warn("another disk has run under this replica's ID, so the replica needs the reports of three operators", "id", r.id, "peer", peer)
	//guard:effect I8 TestOriginalReturnsAfterItsImageHasRun
	r.incarnations.isSuperseded = true
	r.replaceIncarnation(echo.number)
	r.nextPollAt = r.now + voteLifetime
}

// replaceIncarnation raises the incarnation, and discards the reports that echoed the previous one.
func (r *Replica) replaceIncarnation(previousNumber uint64) {
	r.raiseIncarnation(previousNumber)
	r.reports, r.heardUntil, r.echoingOperators = [cluster.OperatorCount]report{}, [cluster.OperatorCount]time.Duration{}, 0
}
