package signer

import (
	"crypto/ed25519"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/keygen"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/core/scheme"
	"github.com/cuvane/cuvane/internal/core/secrets"
	"github.com/cuvane/cuvane/internal/core/work"
	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/crypto/supply"
)

// These bounds apply to each operator.
const (
	// maxQueuedPayments bounds the members of the queued rounds, and the queued mask shares.
	maxQueuedPayments      = 1 << 16
	maxQueuedNonceRequests = 1 << 12
)

// Rules are an operator's local deny rules.
type Rules interface {
	// FindMatch returns the name of a rule that denies the payment, or "".
	FindMatch(business, wallet string, intent *api.Intent) string
}

// Config holds all that a Signer uses.
type Config struct {
	Self      cluster.NodeID
	ClusterID cluster.ID
	// NonceKey is any of the operator's identity keys. It protects the nonces from a weak Random.
	NonceKey ed25519.PrivateKey
	KeyFiles *secrets.Store
	Rules    Rules
	Clock    peers.Clock
	Network  peers.Network
	// GetConfirmedTime is that of peers.Table.
	GetConfirmedTime func() int64
	// Random is a cryptographic source that is safe for concurrent use.
	Random io.Reader
	Alarms *alarm.List
	Bans   *peers.Bans
	// NoncePoolSize is the number of commitments that a coordinator holds from this signer.
	NoncePoolSize int
	// CorrelationPool sizes the pool of ECDSA correlations.
	CorrelationPool supply.Settings
	// Background takes long tasks.
	Background *work.Queue[func()]
	// Notify is called when a queue stops being empty.
	Notify func()
}

// protocol is the signer's side of a threshold signature scheme.
type protocol interface {
	// sign ends each round with a reply, at once or later.
	sign(rounds []*Round)
}

// Signer computes shares for all of a node's shards. It is safe for concurrent use.
type Signer struct {
	// Rounds holds approved rounds, and NonceRequests the nonces to generate.
	Rounds        *work.FairQueue[*Round]
	NonceRequests *work.FairQueue[nonceRequest]
	// MaskShares holds the blocks of mask shares that have been released and not derived yet.
	MaskShares *work.FairQueue[*MaskShareBlock]
	// ECDSASteps holds the steps of ECDSA sessions, and ECDSASupply the jobs that make their correlations.
	ECDSASteps, ECDSASupply work.Runner
	// Keyring holds this operator's key shares.
	Keyring *keygen.Keyring
	// ObjectionCounts holds, at index i-1, the aborts of operator i that the node's caught-up replicas have applied.
	ObjectionCounts [cluster.OperatorCount]atomic.Uint64
	// ShareCount counts the signature shares sent, and EarlyShareCount those of them for an unapplied entry.
	ShareCount, EarlyShareCount atomic.Uint64

	// epoch is the key epoch in which the nonces and the ECDSA correlation pool are made.
	epoch     atomic.Uint32
	config    Config
	nonces    *nonceStore
	ecdsa     *ecdsaProtocol
	protocols [scheme.Count]protocol
}

// New returns a Signer that has no nonces yet.
func New(config Config) *Signer {
	signer := &Signer{config: config, Keyring: keygen.NewKeyring(config.KeyFiles)}
	signer.nonces = newNonceStore(&signer.config)
	signer.ecdsa = newECDSAProtocol(signer)
	signer.ECDSASteps, signer.ECDSASupply = ecdsaSteps{signer.ecdsa}, signer.ecdsa.jobs
	signer.protocols = [...]protocol{scheme.FROST: frostProtocol{signer}, scheme.ECDSA: signer.ecdsa}
	signer.Rounds = work.NewBlockQueue(maxQueuedPayments, config.Notify, func(r *Round) int { return len(r.approved) }, signer.signRounds)
	signer.MaskShares = work.NewBlockQueue(maxQueuedPayments, config.Notify, func(b *MaskShareBlock) int { return len(b.members) }, signer.sendMaskShares)
	signer.NonceRequests = work.NewFairQueue(maxQueuedNonceRequests, config.Notify, signer.nonces.generate)
	return signer
}

func (s *Signer) getEpoch() api.KeyEpoch { return api.KeyEpoch(s.epoch.Load()) }

// PrepareSigning starts the precomputation that signing with keys of the given group needs.
func (s *Signer) PrepareSigning(id group.ID) {
	if id == group.Secp256k1 {
		s.ecdsa.prepare()
	}
}

// HandleConnect lets the coordinator at the other end of link request nonces.
func (s *Signer) HandleConnect(link peers.Link) { s.nonces.open(link) }

// HandleDisconnect erases the nonces of link (I6).
func (s *Signer) HandleDisconnect(link peers.Link) {
	//guard:effect I6 sim.TestNonceEndsWithItsConnection
	s.nonces.erase(link)
}

// HandleNonceRequest queues a request. The coordinator repeats one that is dropped.
func (s *Signer) HandleNonceRequest(link peers.Link, request *peerproto.NonceRequest) {
	s.NonceRequests.Push(link.Peer.Operator(), nonceRequest{link: link, count: min(int(request.Count), MaxNoncesPerRequest), total: request.Total})
}

// signRounds verifies the agents' signatures (I1) and hands the rounds to their protocols.
func (s *Signer) signRounds(rounds []*Round) {
	unverified := make([]*logformat.Request, 0, peerproto.MaxBlockSize)
	for _, round := range rounds {
		round.prefetchMembers()
		for i := range round.approved {
			member, verified := &round.approved[i], round.Request.Verified
			if member.isVerified = verified != nil && member.evaluation.Request.IsSamePayment(verified[member.position]); !member.isVerified {
				unverified = append(unverified, member.evaluation.Request)
			}
		}
	}
	isValid := logformat.VerifyRequests(s.config.ClusterID, unverified)

	var byScheme [scheme.Count][]*Round
	for _, round := range rounds {
		kept := round.approved[:0]
		for _, member := range round.approved {
			if !member.isVerified {
				member.isVerified, isValid = isValid[0], isValid[1:]
			}
			if s.prepareMember(round, &member) {
				kept = append(kept, member)
			}
		}
		if round.approved = kept; len(kept) == 0 {
			s.sendReply(round)
		} else {
			id := round.Request.GetScheme()
			byScheme[id] = append(byScheme[id], round)
		}
	}
	for id, approved := range byScheme {
		if len(approved) > 0 {
			s.protocols[id].sign(approved)
		}
	}
}

// prepareMember loads the key share of an authentic member, and reports whether it can be signed.
func (s *Signer) prepareMember(round *Round, member *approvedMember) bool {
	//guard:reject I1 sim.TestLeaderCannotChangePayee
	if !member.isVerified {
		s.config.Alarms.Raise(alarm.ForgedRequest, round.Shard,
			fmt.Sprintf("a payment evaluated at log index %d has an invalid agent signature", member.evaluation.Index))
		round.replies[member.position] = s.makeObjectingReply(round.manifest, member.evaluation, "the agent's signature is invalid")
		return false
	}
	var err error
	if member.shares == nil {
		if member.shares, err = s.Keyring.LoadShares(member.keys); err != nil {
			s.config.Alarms.Raise(keygen.ClassifyShareError(err), round.Shard,
				fmt.Sprintf("this operator abstains, because its shares of key batch %d do not load: %v", member.keys.ID, err))
		}
	}
	return err == nil
}

// signObjection returns this operator's objection under manifest, whose key file must be loaded. Replicas apply an abort only
// with its objector's signature.
func (s *Signer) signObjection(manifest *cluster.Manifest, id logformat.PaymentID, digest [32]byte, message string) logformat.Abort {
	message = message[:min(len(message), peerproto.MaxObjectionSize)]
	return logformat.Abort{
		Payment: id, Digest: digest, Objector: s.config.Self.Operator(), Message: message,
		Signature: logformat.SignObjection(manifest, s.config.KeyFiles.FindKeyFile(manifest).Identity, digest, message),
	}
}

func (s *Signer) makeObjectingReply(manifest *cluster.Manifest, evaluation *ledger.Evaluation, message string) peerproto.MemberReply {
	objection := s.signObjection(manifest, 0, evaluation.Digest, message)
	return peerproto.MemberReply{Verdict: peerproto.VerdictObject, Digest: objection.Digest, Objection: objection.Message, Signature: &objection.Signature}
}

// sendReply ends round. It abstains for each member that has no reply.
func (s *Signer) sendReply(round *Round) {
	var shareCount uint64
	for i := range round.replies {
		if len(round.replies[i].R) > 0 {
			shareCount++
		}
	}
	if s.ShareCount.Add(shareCount); round.isEarly {
		s.EarlyShareCount.Add(shareCount)
	}
	reply := &peerproto.SignReply{Round: round.Request.Round, RoundID: round.id, IsEarly: round.isEarly, Members: round.replies}
	s.config.Network.Send(round.Link.Peer, round.Shard, reply)
	if round.id.Index == 0 {
		return
	}
	// Any node can request a round, and choose its number. A leader among the voters must not take the reply for that of its own round.
	voterReply := *reply
	//guard:effect I7 sim.TestFollowerCannotAnswerTheLeadersRoundThroughHonestSigners
	voterReply.Round = 0
	for _, voter := range round.voters {
		if voter != 0 && voter != round.Link.Peer {
			s.config.Network.Send(voter, round.Shard, &voterReply)
		}
	}
}
