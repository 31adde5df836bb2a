// Package signer holds an operator's secrets and decides when to use them.
//
// A [ShardSigner] runs on each shard's event loop and checks requests against its own replica. The
// node's one [Signer] turns the approved rounds of all shards into masked shares, in batches.
package signer

import (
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
)

// These bounds apply to each operator.
const (
	maxQueuedRounds        = 1 << 16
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
	Manifest  *cluster.Manifest
	Secrets   secrets.KeyFile
	KeyFiles  *secrets.Store
	Rules     Rules
	Clock     peers.Clock
	Network   peers.Network
	// Random is a cryptographic source that is safe for concurrent use.
	Random io.Reader
	Alarms *alarm.List
	Bans   *peers.Bans
	// NoncePoolSize is the number of commitments that a coordinator holds from this signer.
	NoncePoolSize int
	// MaxStockBytes bounds the stock of ECDSA correlations.
	MaxStockBytes int
	// Background takes long tasks.
	Background *work.Queue[func()]
	// Notify is called when a queue stops being empty.
	Notify func()
}

// Round is a signing round that this operator has approved.
type Round struct {
	// Link is the connection to the round's coordinator.
	Link       peers.Link
	Shard      cluster.Shard
	Request    *peerproto.SignRequest
	Evaluation *ledger.Evaluation
	// Keys holds its dealings only if shares is nil.
	Keys *ledger.KeyBatch

	// payment is Request.Payment, or the payment that Request.Tag has been found in.
	payment logformat.PaymentID
	// isVerified says that this node's coordinator has verified the agent's signature.
	isVerified bool
	// shares are this operator's shares of the keys in Keys.
	shares []group.Scalar
}

func (r *Round) getKeyShare() group.Scalar { return r.shares[r.Evaluation.Key.Index] }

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
	// ECDSASteps holds the steps of ECDSA sessions, and ECDSASupply the jobs that make their correlations.
	ECDSASteps, ECDSASupply work.Runner
	// Keyring holds this operator's key shares.
	Keyring *keygen.Keyring
	// ObjectionCounts holds, at index i-1, the aborts of operator i that the node's caught-up replicas have applied.
	ObjectionCounts [cluster.OperatorCount]atomic.Uint64
	// ShareCount counts the replies with a share.
	ShareCount atomic.Uint64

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
	signer.Rounds = work.NewFairQueue(maxQueuedRounds, config.Notify, signer.signRounds)
	signer.NonceRequests = work.NewFairQueue(maxQueuedNonceRequests, config.Notify, signer.nonces.generate)
	return signer
}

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
	var unverified []*logformat.Request
	for _, round := range rounds {
		if round.isVerified = round.Evaluation.Request.IsSamePayment(round.Request.Verified); !round.isVerified {
			unverified = append(unverified, round.Evaluation.Request)
		}
	}
	isValid := logformat.VerifyRequests(s.config.ClusterID, unverified)

	var byScheme [scheme.Count][]*Round
	for _, round := range rounds {
		isAuthentic := round.isVerified
		if !isAuthentic {
			isAuthentic, isValid = isValid[0], isValid[1:]
		}
		//guard:reject I1 sim.TestLeaderCannotChangePayee
		if !isAuthentic {
			s.config.Alarms.Raise(alarm.ForgedRequest, round.Shard,
				fmt.Sprintf("the payment evaluated at log index %d has an invalid agent signature", round.Evaluation.Index))
			s.object(round, "the agent's signature is invalid")
			continue
		}
		if round.shares == nil {
			var err error
			if round.shares, err = s.Keyring.LoadShares(round.Keys); err != nil {
				s.config.Alarms.Raise(alarm.BadKeyShare, round.Shard,
					fmt.Sprintf("this operator abstains, because its shares of key batch %d do not load: %v", round.Keys.ID, err))
				s.abstain(round)
				continue
			}
		}
		id := scheme.GetByChain(round.Evaluation.Chain)
		byScheme[id] = append(byScheme[id], round)
	}
	for id, approved := range byScheme {
		if len(approved) > 0 {
			s.protocols[id].sign(approved)
		}
	}
}

// sendShare masks share and sends it with the digest that this replica computed. r is the public
// nonce data, which starts with the nonce point.
func (s *Signer) sendShare(round *Round, r []byte, share group.Scalar) {
	id, digest := scheme.GetByChain(round.Evaluation.Chain), round.Evaluation.Digest
	masked := s.config.Secrets.Seeds.Apply(id.GetGroup(), digest, id.GetNoncePoint(r), round.Request.Signers, share)
	s.reply(round, &peerproto.SignReply{Verdict: peerproto.VerdictApprove, Digest: digest, R: r, Masked: masked})
}

func (s *Signer) abstain(round *Round) {
	s.reply(round, &peerproto.SignReply{Verdict: peerproto.VerdictAbstain})
}

// signObjection returns this operator's objection. Replicas apply an abort only with its objector's signature.
func (s *Signer) signObjection(id logformat.PaymentID, digest [32]byte, message string) logformat.Abort {
	message = message[:min(len(message), peerproto.MaxObjectionSize)]
	return logformat.Abort{
		Payment: id, Digest: digest, Objector: s.config.Self.Operator(), Message: message,
		Signature: logformat.SignObjection(s.config.Secrets.Identity, digest, message),
	}
}

func (s *Signer) object(round *Round, message string) {
	objection := s.signObjection(round.payment, round.Evaluation.Digest, message)
	s.reply(round, &peerproto.SignReply{Verdict: peerproto.VerdictObject, Digest: objection.Digest, Objection: objection.Message, Signature: &objection.Signature})
}

func (s *Signer) reply(round *Round, reply *peerproto.SignReply) {
	reply.Payment, reply.Round = round.Request.Payment, round.Request.Round
	if len(reply.R) > 0 {
		s.ShareCount.Add(1)
	}
	s.config.Network.Send(round.Link.Peer, round.Shard, reply)
}
