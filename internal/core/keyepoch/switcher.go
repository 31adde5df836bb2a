// Package keyepoch moves one shard to the next key epoch.
//
// Shard 0 first selects a proposal. All operators attest that, and three attestations make the
// certificate, which every node activates. Then each shard's leader appends the certificate, three continuing
// operators attest that entry, and the leader appends their attestations as the switch. A membership change follows.
//
// Attestations are items of package fork's cleared level, so three exist on one log at most (K2, K7). A Switcher
// stores only which manifest it has attested: it derives each step from the ledger and the node's chain, and repeats it until it has an effect.
package keyepoch

import (
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/core/replica"
	"github.com/cuvane/cuvane/internal/core/secrets"
	"github.com/cuvane/cuvane/internal/core/watchdog"
)

const (
	// retryInterval is the period at which a step is repeated.
	retryInterval = 200 * time.Millisecond
	// proposalLifetime is how long a replica tries to have a proposal selected.
	proposalLifetime = 15 * time.Second
	// omissionTimeout is how long a leader may omit a step.
	omissionTimeout = 2 * time.Second
)

// Host is the replica of a Switcher.
type Host interface {
	GetCredentials() *secrets.Credentials
	// Activate makes manifests the node's chain, if it extends that.
	Activate(manifests *cluster.ManifestChain)
	// Broadcast sends message to the shard's other replicas.
	Broadcast(message peerproto.Message)
	// ReleaseAfterForkCheck calls release once index has passed the fork check. It may never call it.
	ReleaseAfterForkCheck(index uint64, release func())
	// ConfirmTime, ProposeCommands and ProposeKeyEpoch do nothing unless the replica leads.
	ConfirmTime(unixMilli int64)
	ProposeCommands(commands []byte)
	ProposeKeyEpoch(manifests *cluster.ManifestChain)
}

// An AttestationStore holds the successor that the operator has attested, by a node or offline, outside the replicas' disks.
// It is safe for concurrent use.
type AttestationStore interface {
	// CheckAttestation returns an error if another successor of the same manifest is recorded.
	CheckAttestation(successor *cluster.Manifest) error
	// RecordAttestation is CheckAttestation, and then records successor durably.
	RecordAttestation(successor *cluster.Manifest) error
}

// Config holds all that a Switcher uses.
type Config struct {
	Ledger       *ledger.Ledger
	KeyFiles     *secrets.Store
	Attestations AttestationStore
	Clock        peers.Clock
	Host         Host
}

// step identifies what the leader must append. The zero value means nothing.
type step struct {
	kind    stepKind
	inForce *cluster.ManifestChain
}

type stepKind uint8

const (
	stepSelect stepKind = iota + 1
	stepCertificate
	stepSwitch
	stepMembership
)

// Switcher is one replica's part in the switch. It runs on the shard's event loop.
type Switcher struct {
	config Config
	attestations

	// proposal is a valid successor of proposalChain, and waits for its selection until proposalDeadline.
	proposalChain    *cluster.ManifestChain
	proposal         []byte
	proposalDeadline time.Duration
	// approvalTime is that of the latest valid approval.
	approvalTime int64

	// dueStep is repeated at nextRetry, and at once under another leader. stepCount counts its changes.
	dueStep   step
	stepCount uint64
	nextRetry time.Duration
	leader    cluster.NodeID
}

// NewSwitcher returns the Switcher of a replica.
func NewSwitcher(config Config) *Switcher { return &Switcher{config: config} }

// AddProposal has shard 0 select an encoded cluster.Candidate, unless another one is first.
func (s *Switcher) AddProposal(now time.Duration, data []byte) {
	if s.proposal != nil || s.selected != nil {
		return
	}
	if s.config.Ledger.CheckProposal(data, s.config.Clock.GetWallTime()) == nil {
		s.proposal, s.proposalChain, s.proposalDeadline, s.nextRetry = data, s.config.Ledger.GetManifests(), now+proposalLifetime, now
		if candidate, err := cluster.ParseCandidate(data); err == nil { // A certificate needs no log time.
			for _, approval := range candidate.Proposal.Approvals {
				s.approvalTime = max(s.approvalTime, approval.Time)
			}
		}
	}
}

// Process acts on the entries that a trusted replica has applied.
func (s *Switcher) Process(now time.Duration, status *replica.Status) {
	if s.followSelection() {
		s.proposal, s.nextRetry = nil, now
	} else if now >= s.proposalDeadline || s.proposalChain != s.config.Ledger.GetManifests() {
		s.proposal = nil
	}
	if due := s.findDueStep(status); due != s.dueStep || status.Leader != s.leader && status.Leader != 0 {
		s.dueStep, s.stepCount, s.leader, s.nextRetry = due, s.stepCount+1, status.Leader, now
	}
	if now >= s.nextRetry {
		s.nextRetry = now + retryInterval
		s.attest()
		s.proposeDueStep()
	}
}

// TrackDueStep tells a follower's watchdog whether the leader owes a step.
func (s *Switcher) TrackDueStep(w *watchdog.Watchdog, allowance time.Duration) {
	w.Track(watchdog.WorkEpochSwitch, s.dueStep.kind != 0, s.stepCount, omissionTimeout+allowance)
}

func (s *Switcher) findDueStep(status *replica.Status) step {
	inForce, activated := s.config.Ledger.GetManifests(), s.config.Host.GetCredentials().Manifests
	switch epoch := inForce.GetNewest().Epoch; {
	case status.KeyEpoch < epoch:
		return step{stepMembership, inForce}
	case s.isCertified():
		if s.collected.Attesters.Len() >= cluster.Threshold {
			return step{stepSwitch, inForce}
		}
	case activated.GetNewest().Epoch > epoch && activated.ContainsManifest(inForce.GetNewestHash()):
		return step{stepCertificate, inForce}
	case s.proposal != nil:
		return step{stepSelect, inForce}
	}
	return step{}
}

func (s *Switcher) proposeDueStep() {
	host, inForce := s.config.Host, s.dueStep.inForce
	switch s.dueStep.kind {
	case stepSelect:
		host.Broadcast(&peerproto.EpochProposal{Data: s.proposal})
		//guard:effect I9 sim.TestIdleClusterStartsAnEpoch
		host.ConfirmTime(s.approvalTime) // The ledger compares the times of the approvals with log time.
		host.ProposeCommands(logformat.AppendProposeEpoch(nil, logformat.ProposeEpoch{Data: s.proposal}))
	case stepCertificate:
		certificate := host.GetCredentials().Manifests.GetCertificate(inForce.GetNewest().Epoch + 1)
		host.ProposeCommands(logformat.AppendProposeEpoch(nil, logformat.ProposeEpoch{Data: certificate}))
	case stepSwitch:
		host.ProposeCommands(logformat.AppendSwitchEpoch(nil, &logformat.SwitchEpoch{
			Certificate: s.config.Ledger.GetCertifiedManifests().GetCertificate(inForce.GetNewest().Epoch + 1),
			Statement:   s.collected.Statement, Attesters: s.collected.Attesters, Signatures: s.collected.Signatures,
		}))
	case stepMembership:
		host.ProposeKeyEpoch(inForce)
	}
}
