package keygen

import (
	"fmt"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/keybatch"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/crypto/dkg"
)

// A verdict can be missing because the leader withholds the dealings from an operator, or drops its
// complaint. So before an operator sends a logformat.KeyTimeout, it forwards the dealings to the responsive
// operators without a verdict. If one answers with a valid complaint, it proposes that instead. Keys
// that an honest operator has not accepted are final only after an honest operator's timeout.
const (
	// forwardDelay is how long an operator that has accepted its shares waits before it forwards the dealings.
	forwardDelay = time.Second
	// complaintTimeout is how long it then waits for a complaint.
	complaintTimeout = 2 * time.Second
	// forwardInterval is the least time between two batches that are forwarded, so that the receiver keeps up.
	forwardInterval = 25 * time.Millisecond
	// maxForwardedDealings bounds the dealings from one operator that wait to be checked. An honest
	// operator sends no more within complaintTimeout.
	maxForwardedDealings = cluster.Threshold * int(complaintTimeout/forwardInterval)
)

// verdictWait is the state of a logformat.KeyTimeout that has not been sent.
type verdictWait struct {
	forwardAt, deadline time.Duration
	forwardedTo         cluster.OperatorSet
	// complainant is the operator whose complaint replaces the timeout, or zero.
	complainant cluster.Operator
}

// awaitVerdicts forwards the dealings when that is due, and reports whether t is a logformat.KeyTimeout that
// must not be sent yet.
func (p *Participant) awaitVerdicts(now time.Duration, t *task, responsive cluster.OperatorSet) (isWaiting bool, err error) {
	awaited := t.missingVerdicts & responsive
	if t.step.kind != logformat.KeyTimeout || awaited == 0 {
		return false, nil
	}
	if t.forwardAt == 0 {
		t.forwardAt = now + forwardDelay
	}
	recipients := awaited &^ t.forwardedTo
	if recipients == 0 {
		//guard:reject I2 sim.TestLeaderCannotSkipTheVerdictsUnnoticed
		isBeforeDeadline := now < t.deadline
		return isBeforeDeadline, nil
	}
	if now < max(t.forwardAt, p.nextForward) {
		return true, nil
	}
	t.forwardedTo, t.deadline = t.forwardedTo|recipients, now+complaintTimeout
	p.nextForward = max(p.nextForward, now-forwardInterval) + forwardInterval
	return true, p.forwardDealings(t.batchID, recipients)
}

func (p *Participant) forwardDealings(id logformat.KeyBatchID, recipients cluster.OperatorSet) error {
	batch, err := p.config.Ledger.GetKeyBatch(id)
	if err != nil {
		return err
	}
	for _, node := range p.config.ListPeerNodes() {
		if !recipients.Contains(node.Operator()) {
			continue
		}
		for _, dealing := range batch.Dealings {
			//guard:effect I2 sim.TestDishonestLeaderCannotHideBadDealing
			p.config.Network.Send(node, p.config.Shard, &peerproto.ForwardedDealing{
				Batch: id, Context: batch.Batch.Context, Group: batch.Batch.Group, KeyCount: uint8(batch.Batch.KeyCount),
				Dealer: dealing.Dealer, Data: dealing.Data,
			})
		}
	}
	return nil
}

// HandleForwardedDealing answers with a complaint if the dealing gives this operator wrong shares. It
// needs no entry of the log, so a replica that lags or is halted answers too. Nothing in message needs to
// be authentic, because a complaint reveals only what the author of that very dealing knows.
func (p *Participant) HandleForwardedDealing(from cluster.NodeID, message *peerproto.ForwardedDealing) {
	c, queuedCount, senders := &p.config, &p.forwardedCounts[from.Operator()-1], []sender{p.getSender()}
	// The leader may withhold the switch too. A dealing is valid under at most one manifest.
	if newest := c.GetCredentials().Manifest; newest.Epoch != p.getManifest().Epoch {
		//guard:effect I2 TestReplicaThatHasNotSwitchedComplainsInTheNewestEpoch
		senders = append(senders, sender{c, newest, c.Keyring.files.FindKeyFile(newest)})
	}
	checkDealing := func() {
		for _, self := range senders {
			if complaint := self.makeComplaint(message); complaint != nil {
				c.Network.Send(from, c.Shard, complaint)
			}
		}
		c.Post(func() { *queuedCount-- })
	}
	//guard:require I7 TestFloodOfForwardedDealingsDoesNotDelayAnotherOperator only=maxForwardedDealings
	if *queuedCount < maxForwardedDealings && len(message.Data) <= dkg.MaxDealingSize && c.ForwardedChecks.AddCheck(from.Operator(), checkDealing) {
		*queuedCount++
	}
}

// makeComplaint returns nil if the dealing is invalid, or its shares are correct.
func (c sender) makeComplaint(message *peerproto.ForwardedDealing) *peerproto.DealingComplaint {
	batch := keybatch.State{ID: message.Batch, Batch: keybatch.NewBatch(c.manifest, message.Group, message.Context, int(message.KeyCount))}
	//guard:reject I2 TestAlteredDealingGetsNoComplaint only=VerifyDealing
	if c.file == nil || dkg.VerifyDealing(batch.Batch, message.Dealer, message.Data) != nil {
		return nil
	}
	data, err := c.encodeComplaint(batch.Batch, dkg.Dealing{Dealer: message.Dealer, Data: message.Data})
	if err != nil {
		return nil
	}
	signed := batch.SignMessage(c.manifest, c.Shard, c.file.Identity, c.Self, logformat.KeyComplaint, data)
	return &peerproto.DealingComplaint{KeyProposal: peerproto.KeyProposal{KeyMessage: signed}}
}

// HandleComplaint takes the answer to a forwarded dealing. It returns only an error of the disk.
func (p *Participant) HandleComplaint(complaint logformat.KeyMessage) error {
	c, t := &p.config, p.tasks[complaint.Batch]
	if complaint.Kind != logformat.KeyComplaint || t == nil || t.step.kind != logformat.KeyTimeout || t.complainant != 0 {
		return nil
	}
	batch, err := c.Ledger.GetKeyBatch(t.batchID)
	if err != nil {
		return err
	}
	environment := &keybatch.Environment{
		Manifest: p.getManifest(), ClusterID: c.Ledger.GetManifests().GetClusterID(), Shard: c.Shard, Version: logformat.EntryVersion2,
		LoadDealings: func() []dkg.Dealing { return batch.Dealings },
	}
	if batch.Apply(environment, &complaint) == nil {
		return nil
	}
	c.raiseAlarm(batch, fmt.Errorf("operator %d dealt wrong shares to operator %d, and the log lacks the complaint", complaint.Data[0], complaint.Operator))
	p.addTask(&task{
		batchID: t.batchID, step: t.step, verdictWait: verdictWait{complainant: complaint.Operator},
		isStarted: true, messages: []logformat.KeyMessage{complaint},
	})
	return nil
}
