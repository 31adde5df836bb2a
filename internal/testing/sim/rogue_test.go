package sim

import (
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/core/replica"
	"github.com/cuvane/cuvane/internal/crypto/dkg"
	"github.com/cuvane/cuvane/internal/crypto/frost"
	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/crypto/mask"
)

// stepDuration is ample time for one step of the protocol in a scenario.
const stepDuration = 100 * time.Millisecond

// rogue is a dishonest leader. It runs Raft correctly, but appends and requests whatever a test says,
// and holds the secrets of all dishonest operators.
type rogue struct {
	*scenario
	process    *process
	dishonest  cluster.OperatorSet
	log        disk.Log
	replica    *replica.Replica
	committed  *reference
	roundCount uint64
	// inbox holds the latest message from each operator, other than statuses, heads and Raft's.
	inbox map[cluster.Operator]peerproto.Message
	// received holds all those messages and the reports of votes, and heldReplies sends those that limitVoters has dropped.
	received    []receivedMessage
	heldReplies []func()
	// reportsStatus lets a node join the shard, which it does only if its leader reports the voters.
	reportsStatus bool
}

// startRogue replaces the first dishonest node's program, and makes it the leader.
func (s *scenario) startRogue(dishonest []*node) *rogue {
	n, c := dishonest[0], s.credentials
	n.kill()
	r := &rogue{scenario: s, process: n.startProcess(), committed: s.monitor.references[0], inbox: map[cluster.Operator]peerproto.Message{}}
	for _, accomplice := range dishonest {
		r.dishonest = r.dishonest.With(accomplice.id.Operator())
	}
	r.process.program, r.log = r, syncingLog{n.storage.disks[0].Log(), n.storage, 0}
	r.replica = must(replica.New(replica.Config{
		Cluster: c.clusterID, Self: n.id, Manifest: c.manifest, FindIdentity: n.keyFiles.SelectCredentials(n.manifests).FindIdentity,
		Log: r.log, Trust: disk.TrustProven, Random: s.source, Host: r,
	}, r.process.GetMonotonicTime()))
	s.forceLeader(s.nodes, func() bool { return r.replica.GetStatus().IsLeader })
	s.runFor(time.Second)
	return r
}

func (r *rogue) advance() {
	for hasMore := true; hasMore; {
		hasMore = must(r.replica.Advance())
	}
}

func (r *rogue) HandleConnect(peers.Link)           {}
func (r *rogue) HandleDisconnect(link peers.Link)   { r.replica.HandleDisconnect(link.Peer) }
func (r *rogue) ListReplicaNodes() []cluster.NodeID { return nil }

func (r *rogue) GetRoundTrip(cluster.NodeID) time.Duration { return 0 }
func (r *rogue) CheckEntry([]byte) bool                    { return true }
func (r *rogue) Prepare(uint64, []byte) bool               { return true }
func (r *rogue) Apply(uint64, []byte) error                { return nil }
func (r *rogue) AllowsPromotion() bool                     { return true }
func (r *rogue) HandleReadIndex(_, _ uint64)               {}

func (r *rogue) ReadAppliedEntries(cluster.NodeID, uint64, uint64, int, func([]disk.Entry)) {}

func (r *rogue) StartRead(read, finish func()) {
	r.process.schedule(0, func() {
		read()
		finish()
		r.advance()
	})
}

func (r *rogue) Tick() {
	r.replica.Tick(r.process.GetMonotonicTime())
	r.advance()
}

func (r *rogue) HandleMessage(link peers.Link, _ cluster.Shard, message peerproto.Message) {
	switch message := message.(type) {
	case *peerproto.ReplicaMessage:
		mustSucceed(r.replica.Step(r.process.GetMonotonicTime(), link.Peer, message.Data))
		r.advance()
	case *peerproto.Commitments, *peerproto.SignReply, *peerproto.MaskShares:
		r.inbox[link.Peer.Operator()], r.received = message, append(r.received, receivedMessage{link.Peer, message})
	case *peerproto.VoteReport:
		r.received = append(r.received, receivedMessage{link.Peer, message})
	case *peerproto.VoteQuery:
		r.process.Send(link.Peer, 0, &peerproto.VoteReport{Round: message.Round, Query: message.Number})
	case *peerproto.NodeStatus:
		if r.reportsStatus {
			r.sendStatus(link.Peer, message)
		}
	}
}

func (r *rogue) sendStatus(to cluster.NodeID, received *peerproto.NodeStatus) {
	status := r.replica.GetStatus()
	reported := peerproto.ShardStatus{Term: status.Term, Leader: status.Leader, IsCaughtUp: true, Applied: status.Applied}
	for i, voter := range status.Voters {
		reported.VoterNumbers[i] = voter.Number()
	}
	r.process.Send(to, 0, &peerproto.NodeStatus{WallTime: r.getUnixMilli(), Shards: []peerproto.ShardStatus{reported}, Responsive: received.Responsive})
}

func (r *rogue) Send(to cluster.NodeID, message []byte, isBulk bool) {
	r.process.Send(to, 0, &peerproto.ReplicaMessage{Data: message, IsBulk: isBulk})
}

func (r *rogue) Persist(write disk.LogWrite) {
	r.log.Append(write, func(error) {
		r.process.schedule(0, func() {
			r.replica.HandlePersisted(1)
			r.advance()
		})
	})
}

// appendEntry proposes commands with a timestamp that is offset from the true time.
func (r *rogue) appendEntry(offset time.Duration, commands []byte) {
	mustSucceed(r.replica.Propose(logformat.EncodeEntry(r.getUnixMilli()+offset.Milliseconds(), commands)))
	r.advance()
	r.runFor(stepDuration)
}

// appendRequest proposes a client's request, and returns the reservation that it made, or nil.
func (r *rogue) appendRequest(request *logformat.Request) *ledger.Payment {
	r.appendEntry(0, logformat.AppendRequest(nil, request))
	for _, open := range r.committed.ledger.ListOpenPayments() {
		if open.Evaluation.Index == uint64(len(r.committed.entries)) {
			return open
		}
	}
	return nil
}

// ask sends a message to an honest operator and returns the answer, or nil.
func (r *rogue) ask(operator cluster.Operator, message peerproto.Message) peerproto.Message {
	delete(r.inbox, operator)
	r.process.Send(cluster.NewNodeID(operator, 1), 0, message)
	r.runFor(stepDuration)
	return r.inbox[operator]
}

// rogueRound is a round of all dishonest operators and as few honest ones as it takes.
type rogueRound struct {
	signers     cluster.OperatorSet
	commitments [cluster.Threshold]frost.Commitment
	nonceIDs    [cluster.Threshold]uint64
	nonces      [cluster.Threshold]frost.Nonce
}

func (r *rogue) prepareRound() *rogueRound {
	round := &rogueRound{signers: r.dishonest | r.drawOperators(cluster.AllOperators&^r.dishonest, cluster.Threshold-r.dishonest.Len())}
	for operator := range round.signers.All() {
		if rank := round.signers.Rank(operator); r.dishonest.Contains(operator) {
			mustSucceed(frost.GenerateNonces(r.source, [32]byte{}, round.nonces[rank:rank+1]))
			round.commitments[rank] = round.nonces[rank].Commitment()
		} else {
			answer := r.ask(operator, &peerproto.NonceRequest{Count: 1}).(*peerproto.Commitments)
			round.commitments[rank], round.nonceIDs[rank] = answer.Commitments[0], answer.FirstID
		}
	}
	return round
}

// requestShares returns the approving replies of the round's honest signers.
func (r *rogue) requestShares(round *rogueRound, id logformat.PaymentID, index uint64) []peerproto.MemberReply {
	return r.requestMemberShares(round, peerproto.RoundMember{Payment: id}, index)
}

func (r *rogue) requestMemberShares(round *rogueRound, member peerproto.RoundMember, index uint64) (approvals []peerproto.MemberReply) {
	r.roundCount++
	parameters := slices.Concat(round.commitments[0][:], round.commitments[1][:], round.commitments[2][:])
	for operator := range (round.signers &^ r.dishonest).All() {
		request := &peerproto.SignRequest{
			Index: index, Round: r.roundCount, Signers: round.signers, Members: []peerproto.RoundMember{member},
			NonceIDs: []uint64{round.nonceIDs[round.signers.Rank(operator)]}, Parameters: parameters,
		}
		if reply := r.ask(operator, request).(*peerproto.SignReply).Members[0]; reply.Verdict == peerproto.VerdictApprove {
			approvals = append(approvals, reply)
		}
	}
	return approvals
}

// runRound returns the seal of a new round, or nil if an honest signer withholds its share.
func (r *rogue) runRound(open *ledger.Payment) *logformat.Seal {
	round, evaluation := r.prepareRound(), open.Evaluation
	approvals := r.requestShares(round, open.ID, evaluation.Index)
	if len(approvals) < cluster.Threshold-r.dishonest.Len() {
		return nil
	}
	return r.completeRound(round, open.ID, evaluation, approvals)
}

// completeRound adds the shares of the dishonest operators to approvals.
func (r *rogue) completeRound(round *rogueRound, id logformat.PaymentID, evaluation *ledger.Evaluation, approvals []peerproto.MemberReply) *logformat.Seal {
	seal := &logformat.Seal{Payment: id, Digest: evaluation.Digest, Signers: round.signers, R: approvals[0].R}
	for _, approval := range approvals {
		seal.Masked = must(group.Ed25519.Add(seal.Masked, approval.Masked))
	}
	keys := r.committed.getKeys(evaluation.Key.Batch)
	for operator := range r.dishonest.All() {
		secrets := r.credentials.secrets[operator-1]
		tasks := []frost.Task{{
			Signer: operator, Signers: round.signers, Commitments: round.commitments, Nonce: &round.nonces[round.signers.Rank(operator)],
			KeyShare:  must(dkg.OpenShares(keys.Batch, keys.Dealings, operator, secrets.DecryptionKey))[evaluation.Key.Index],
			PublicKey: evaluation.Address.Bytes, Message: evaluation.Payload,
		}}
		frost.Sign(tasks)
		mustSucceed(tasks[0].Err)
		seal.Masked = must(group.Ed25519.Add(seal.Masked, secrets.Seeds.Apply(group.Ed25519, seal.Digest, seal.R, round.signers, tasks[0].Share)))
	}
	return seal
}

// canOpen asks the honest operators for mask shares, and reports whether any three shares that the
// rogue then has turn seal into a valid signature. A withheld share counts as zero.
func (r *rogue) canOpen(seal *logformat.Seal) bool {
	return r.canOpenAs(seal, r.committed.evaluations[seal.Digest].Evaluation)
}

// canOpenAs is canOpen for the shares of an evaluation that need not be committed.
func (r *rogue) canOpenAs(seal *logformat.Seal, evaluation *ledger.Evaluation) bool {
	var shares [cluster.OperatorCount]group.Scalar
	for operator := range cluster.AllOperators.All() {
		if r.dishonest.Contains(operator) {
			shares[operator-1] = r.credentials.secrets[operator-1].Seeds.DeriveShare(group.Ed25519, seal.Digest, seal.R)
		} else if share, isShare := r.ask(operator, newOpenRequest(seal.Payment)).(*peerproto.MaskShares); isShare {
			shares[operator-1] = share.Members[0].Share
		}
	}
	for openers := range cluster.AllOperators {
		if opened, err := mask.Open(group.Ed25519, seal.Masked, openers, &shares); err == nil &&
			ed25519.Verify(evaluation.Address.Bytes[:], evaluation.Payload, slices.Concat(seal.R, opened[:])) {
			return true
		}
	}
	return false
}

// canSign takes a payment request through every step, and reports whether that gave a signature. If no
// reservation results, it still asks for shares under every payment ID that the entry could have made.
func (r *rogue) canSign(request *logformat.Request) bool {
	open := r.appendRequest(request)
	if open == nil {
		for id := range logformat.PaymentID(len(r.payments) + 2) {
			approvals := r.requestShares(r.prepareRound(), id, uint64(len(r.committed.entries)))
			r.require(len(approvals) == 0, "an honest signer approved payment %d, which has no reservation", id)
		}
		return false
	}
	seal := r.runRound(open)
	if seal == nil {
		return false
	}
	r.appendEntry(0, appendSeal(nil, *seal))
	return r.canOpen(seal)
}
