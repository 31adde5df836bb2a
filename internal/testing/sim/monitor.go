package sim

import (
	"bytes"
	"crypto/ed25519"
	"math"
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/disk/memorydisk"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/scheme"
	"github.com/cuvane/cuvane/internal/core/signer"
	"github.com/cuvane/cuvane/internal/crypto/frost"
	"github.com/cuvane/cuvane/internal/crypto/group"
)

// monitor checks what honest nodes send and apply. It knows every secret, and sees every message
// between two nodes. It does not see a coordinator's messages to its own signer, so it assumes that a
// coordinator always has its own share.
type monitor struct {
	world *world
	// references holds each shard's committed log. It is nil in a run that forks the log.
	references []*reference
	// damaged holds the operators that have lost data and not recovered yet.
	damaged cluster.OperatorSet

	commitments map[frost.Commitment]bool
	usedNonces  map[string]bool
	// usedCorrelations holds a fingerprint of each half of an ECDSA correlation that has been used.
	usedCorrelations map[string]bool
	// requests holds the delivered requests that no share has been attributed to.
	requests map[roundKey][]deliveredRequest
	shares   []*sentShare
	// signedRequests holds all that clients have signed.
	signedRequests map[peerproto.RequestTag]*logformat.Request
	// pendingChecks wait for the next call to inspectReplicas, because a reference may lack an entry that their sender has just applied.
	pendingChecks []func()
	// syncedVotes holds each disk's votes at its latest sync.
	syncedVotes map[*memorydisk.Disk][]logformat.Vote
	// hasUntimelyLinks says that honest operators may not answer each other within fork.Timeout. Two dishonest operators can
	// then open a round that is void by three.
	hasUntimelyLinks bool
}

// roundKey identifies one signer's part in one member of a round.
type roundKey struct {
	signer   cluster.NodeID
	shard    cluster.Shard
	position int
	// A direct round, whose replies go to all voters, has only directRound. An ordinary one has only the other two.
	round       uint64
	coordinator cluster.NodeID
	directRound logformat.RoundID
}

// deliveredRequest is a request with its signer's clocks at the delivery.
type deliveredRequest struct {
	*peerproto.SignRequest
	coordinator cluster.Operator
	clocks      signerClocks
}

// sentShare is a signature share that an honest signer sent.
type sentShare struct {
	signer, coordinator cluster.Operator
	shard               cluster.Shard
	request             *peerproto.SignRequest
	position            int
	reply               peerproto.MemberReply
	// evaluation is the committed one, or else the one that the signer has predicted.
	evaluation *ledger.Evaluation
}

func newMonitor(w *world) *monitor {
	m := &monitor{
		world: w, commitments: map[frost.Commitment]bool{}, usedNonces: map[string]bool{}, requests: map[roundKey][]deliveredRequest{},
		usedCorrelations: map[string]bool{}, signedRequests: map[peerproto.RequestTag]*logformat.Request{},
		syncedVotes: map[*memorydisk.Disk][]logformat.Vote{},
	}
	for id := range cluster.Shard(w.shardCount) {
		m.references = append(m.references, newReference(w, id))
	}
	return m
}

func (m *monitor) noteDelivery(from cluster.NodeID, to *process, id cluster.Shard, message peerproto.Message) {
	if request, isRequest := message.(*peerproto.SignRequest); isRequest && to.set != nil {
		m.noteRequest(from, to, id, request)
	}
}

func (m *monitor) noteRequest(from cluster.NodeID, to *process, id cluster.Shard, request *peerproto.SignRequest) {
	key := roundKey{signer: to.id, shard: id, round: request.Round, coordinator: from}
	if request.IsDirect {
		key = roundKey{signer: to.id, shard: id, directRound: signer.ComputeRoundID(request)}
	}
	for key.position = range request.Members {
		m.requests[key] = append(m.requests[key], deliveredRequest{request, from.Operator(), to.readClocks()})
	}
}

func (m *monitor) noteSend(from *node, to cluster.NodeID, id cluster.Shard, message peerproto.Message) {
	if from.isDishonest || m.references == nil {
		return
	}
	switch message := message.(type) {
	case *peerproto.Commitments:
		for _, commitment := range message.Commitments {
			if m.commitments[commitment] {
				m.world.fail("nonce reuse: node %v published commitment %x twice", from.id, commitment)
			}
			m.commitments[commitment] = true
		}
	case *peerproto.ECDSAMessage:
		m.checkCorrelation(from.id, message)
	case *peerproto.SignRequest:
		// The coordinator's own share of a direct round goes to the other voters too.
		if own := message.Signers.Without(from.id.Operator()); message.IsDirect && own != message.Signers && own.Rank(to.Operator()) == 0 && from.process.set != nil {
			_, decoded, err := peerproto.DecodeMessage(peerproto.AppendMessage(nil, id, message))
			mustSucceed(err)
			m.noteRequest(from.id, from.process, id, decoded.(*peerproto.SignRequest))
		}
	case *peerproto.SignReply:
		m.checkReply(from, to, id, message)
	case *peerproto.MaskShares:
		committed, durable := m.references[id], from.readDurableLog(id)
		for _, share := range message.Members {
			m.pendingChecks = append(m.pendingChecks, func() {
				if message.IsVote {
					committed.checkVoteShare(from.id, durable, share)
				} else {
					committed.checkMaskShare(from.id.Operator(), share, message.IsFast)
					committed.checkNamedVote(from.id, durable, share)
				}
			})
		}
	case *peerproto.VoteReport:
		committed, durable, report := m.references[id], from.readDurableLog(id), *message
		m.pendingChecks = append(m.pendingChecks, func() { committed.checkReport(from.id, durable, &report) })
	}
}

// checkReply also requires one share of each signer for a member of a direct round, because its mask does not depend on R (rule 1).
func (m *monitor) checkReply(from *node, to cluster.NodeID, id cluster.Shard, message *peerproto.SignReply) {
	for position, reply := range message.Members {
		if reply.Verdict != peerproto.VerdictApprove {
			continue
		}
		key := roundKey{signer: from.id, shard: id, position: position, round: message.Round, coordinator: to}
		if message.RoundID.Index != 0 {
			replies, part := m.references[id].directReplies, signerPart{roundMember{message.RoundID, logformat.Position(position)}, from.id.Operator()}
			if earlier := replies[part]; earlier != nil && earlier.Masked == reply.Masked && earlier.Digest == reply.Digest && bytes.Equal(earlier.R, reply.R) {
				continue
			} else if earlier != nil {
				m.world.fail("mask reuse: operator %d sent two shares for position %d of one direct round of index %d", part.signer, position, part.round.Index)
			}
			replies[part], key = &reply, roundKey{signer: from.id, shard: id, position: position, directRound: message.RoundID}
		}
		m.checkShare(key, &reply, message.IsEarly, from.process)
	}
}

// checkShare requires a share to be for a request that the agent signed, in an evaluation that is committed or, if the share is
// early, appended (I1). It must use a nonce that no other share has used (I6).
func (m *monitor) checkShare(key roundKey, reply *peerproto.MemberReply, isEarly bool, signer *process) {
	w, committed := m.world, m.references[key.shard]
	var evaluation *ledger.Evaluation
	if tracked := committed.evaluations[reply.Digest]; tracked != nil {
		m.checkAuthentic(key.signer.Operator(), tracked)
		evaluation = tracked.Evaluation
	}
	for i := 0; isEarly && evaluation == nil && i < len(m.requests[key]); i++ {
		request := m.requests[key][i]
		if predicted := committed.findPrediction(m.signedRequests[request.Members[key.position].Tag], request.Index, reply.Digest); predicted != nil {
			m.checkPredictedShare(key.signer.Operator(), predicted, request.clocks, signer.readClocks())
			evaluation = predicted.Evaluation
		}
	}
	if evaluation == nil {
		w.fail("node %v sent a share with isEarly = %t for digest %x, which no evaluation of a signed request has", key.signer, isEarly, reply.Digest)
	}
	if isEarly {
		w.coverage["early share"]++
	}
	for i, request := range m.requests[key] {
		share := &sentShare{key.signer.Operator(), request.coordinator, key.shard, request.SignRequest, key.position, *reply, evaluation}
		if !request.Signers.Contains(share.signer) {
			continue
		}
		if nonce := chainModels[evaluation.Chain].identifyNonce(share); !m.usedNonces[nonce] {
			m.usedNonces[nonce], m.shares = true, append(m.shares, share)
			m.requests[key] = slices.Delete(m.requests[key], i, i+1)
			return
		}
	}
	w.fail("nonce reuse: node %v sent a second share from one nonce, for payment %q", key.signer, evaluation.Request.RequestID)
}

// checkAuthentic requires the agent to have signed the request of an evaluation for which signer has sent a share (I1).
func (m *monitor) checkAuthentic(signer cluster.Operator, evaluation *trackedEvaluation) {
	if request := evaluation.Request; !evaluation.isAuthentic {
		evaluation.isAuthentic = ed25519.Verify(request.Key[:], request.AppendSigningText(nil, m.world.credentials.clusterID), request.Signature[:])
		if !evaluation.isAuthentic {
			m.world.fail("operator %d sent a share for payment %q, which its agent did not sign", signer, request.RequestID)
		}
	}
}

// inspectReplicas runs after each pass of an event loop.
func (m *monitor) inspectReplicas(p *process) {
	if p.isDishonest {
		return
	}
	if m.references == nil {
		p.sampleStoredImports()
		return
	}
	for id, committed := range m.references {
		applied, stored := p.set.GetShards()[id].GetStatus().Applied, p.storage.disks[id]
		if applied > p.appliedIndexes[id] && stored != nil {
			for _, entry := range readEntries(stored.Log(), p.appliedIndexes[id], applied) {
				m.checkEntry(p.id, committed, entry)
			}
		}
		p.appliedIndexes[id] = applied
	}
	for _, check := range m.pendingChecks {
		check()
	}
	m.pendingChecks = nil
}

// readEntries returns the durable entries that log holds with an index in (after, last].
func readEntries(log disk.Log, after, last uint64) []disk.Entry {
	stored := must(log.Load())
	if after, last = max(after, stored.BaseIndex), min(last, stored.LastIndex); after >= last {
		return nil
	}
	return must(log.Entries(after+1, last+1, math.MaxInt))
}

// checkEntry requires all replicas to apply the same entry at an index, and three operators to have
// synced it before the first does.
func (m *monitor) checkEntry(applier cluster.NodeID, committed *reference, entry disk.Entry) {
	w := m.world
	if entry.Index <= uint64(len(committed.entries)) {
		if first := committed.entries[entry.Index-1]; first.Term != entry.Term || !bytes.Equal(first.Data, entry.Data) {
			w.fail("replicas disagree: node %v applied an entry of term %d at index %d of shard %d, and another node one of term %d",
				applier, entry.Term, entry.Index, committed.shard, first.Term)
		}
		return
	}
	holders := m.damaged
	for _, n := range w.listMachines() {
		if n.isDishonest {
			holders = holders.With(n.id.Operator())
		} else if stored := n.storage.disks[committed.shard]; stored != nil {
			if held := readEntries(stored.Log(), entry.Index-1, entry.Index); len(held) > 0 && held[0].Term == entry.Term {
				holders = holders.With(n.id.Operator())
			}
		}
	}
	if holders.Len() < cluster.Threshold {
		w.fail("entry is not durable: node %v applied index %d of shard %d, which %d operators have synced",
			applier, entry.Index, committed.shard, holders.Len())
	}
	committed.apply(entry)
}

// checkMaskShare requires a mask share to belong to the payment's one committed seal (I3).
func (r *reference) checkMaskShare(operator cluster.Operator, sent peerproto.MaskShare, isFast bool) {
	seal := r.seals[sent.Payment]
	if seal == nil {
		r.world.fail("operator %d released a mask share for payment %d of shard %d, which has no committed seal", operator, sent.Payment, r.shard)
	}
	if sent.Share == (group.Scalar{}) && r.ledger.IsRetired(seal.Keys.Seeds.Epoch) {
		return // The operator lacks the seeds.
	}
	signingScheme := scheme.GetByChain(r.evaluations[seal.Digest].Chain)
	id, point := signingScheme.GetGroup(), seal.SelectMaskNonce(signingScheme.GetNoncePoint(seal.R))
	seeds := r.openSeeds(operator, seal.Keys.Seeds.SeedBatch)
	expected := seeds.DeriveShare(id, seal.DeriveMaskDigest(), point)
	if isFast {
		expected = seeds.DeriveFastShare(id, seal.DeriveMaskDigest(), point, new(r.sealHeads[sent.Payment]))
	} else {
		r.world.coverage["plain mask share"]++
	}
	if sent.Share != expected {
		r.world.fail("operator %d released a mask share for payment %d of shard %d that is not its seal's", operator, sent.Payment, r.shard)
	}
}

// checkUnsealedRounds requires the shares of all rounds that were not sealed to be useless. No mask
// share was released for them, or too few fast shares, so they are unless they were sent without a mask. With checkMaskShare
// and checkVoidRoundStaysClosed this leaves at most one signature for a request, and none for a released reservation.
func (m *monitor) checkUnsealedRounds() {
	for _, share := range m.shares {
		committed := m.references[share.shard]
		evaluation := share.evaluation
		var seal *logformat.Seal
		var pin *trackedPin
		if tracked := committed.evaluations[share.reply.Digest]; tracked != nil {
			m.checkAuthentic(share.signer, tracked)
			seal, pin = committed.seals[tracked.payment], committed.pins[tracked.payment]
		}
		if share.position > 0 {
			m.world.coverage["share of a later member"]++
		}
		if share.request.Members[share.position].Payment == 0 {
			m.world.coverage["share of an early round"]++
		}
		if seal != nil && seal.Digest == share.reply.Digest && bytes.Equal(seal.R, share.reply.R) || share.request.IsDirect && pin != nil && pin.voidSignerCount == 0 {
			continue
		}
		m.world.coverage["share of an unsealed round"]++
		checker, canCheck := chainModels[evaluation.Chain].(shareChecker)
		if canCheck && checker.isUnmasked(share, evaluation, committed.findKey(evaluation.Key, share.request.Members[share.position].KeyBatch)) {
			m.world.fail("unmasked share: operator %d's share gives operator %d a signature for payment %q that the log did not choose",
				share.signer, share.coordinator, evaluation.Request.RequestID)
		}
	}
}

// checkStates stops the honest nodes, and requires each replica's stored state to equal the
// reference's. All must have applied the whole log.
func (m *monitor) checkStates() {
	w := m.world
	w.waitUntil(recoveryTimeout, "all replicas have their segments", func() bool {
		return w.hasConverged() && !slices.ContainsFunc(w.nodes, func(n *node) bool { return !n.isDishonest && (!n.hasAllSegments() || n.isIndexing()) })
	})
	for _, n := range w.nodes {
		if n.isDishonest {
			continue
		}
		mustSucceed(n.process.set.Close())
		for _, committed := range m.references {
			if status := n.getStatus(committed.shard); status.IsTrusted() && !status.IsRemoved &&
				!bytes.Equal(committed.encodeState(), encodeState(n.storage.openHistory(committed.shard))) {
				w.fail("replicas disagree: node %v's state of shard %d at index %d differs from a replay of the log", n.id, committed.shard, status.Applied)
			} else if status.IsTrusted() && !status.IsRemoved {
				n.checkTotals(committed.shard)
			}
		}
		n.kill()
	}
}

// trackedEvaluation is a committed evaluation.
type trackedEvaluation struct {
	*ledger.Evaluation
	payment logformat.PaymentID
	// isAuthentic says that the monitor has verified the agent's signature.
	isAuthentic bool
}
