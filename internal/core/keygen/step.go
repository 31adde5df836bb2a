package keygen

import (
	"errors"
	"fmt"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/keybatch"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/secrets"
	"github.com/cuvane/cuvane/internal/crypto/dkg"
)

// step is the part of a key batch's state that determines one operator's next messages. The zero
// value means that the operator has nothing to do.
type step struct {
	// kind is the message that key generation needs from this operator, or zero.
	kind logformat.KeyMessageKind
	// needsDurableCommit is set for the verdict on a resharing or a seed batch.
	needsDurableCommit bool
	// helpers holds the operators that can repair this operator's shares, if there are enough of them.
	// It stays empty for an operator that confirmed the shares that it was dealt.
	helpers             cluster.OperatorSet
	ownAttempt          uint64
	isOwnRepairComplete bool
	// repairAttempts holds, for each operator, the attempt that awaits this operator's contribution.
	repairAttempts [cluster.OperatorCount]uint64
}

func findStep(batch *keybatch.State, self cluster.Operator, epoch api.KeyEpoch) (next step) {
	if batch.KeyEpoch != epoch || batch.IsRemoved {
		return next
	}
	if !batch.IsDealt() {
		if batch.AwaitsDealing(self) {
			next.kind = logformat.KeyDealing
		} else if batch.TakesMissingShare(self) {
			next.kind = logformat.KeyMissingShare
		}
		return next
	}
	if !batch.IsGeneration() {
		if batch.AwaitsVerdict(self) {
			next = step{kind: logformat.KeyAcceptance, needsDurableCommit: true}
		}
		return next
	}
	//guard:reject I2 sim.TestLeaderCannotSkipTheVerdictsUnnoticed
	if !batch.IsFinal() {
		if !batch.Accepted.Contains(self) {
			next.kind = logformat.KeyAcceptance
		} else if !batch.TimedOut.Contains(self) {
			next.kind = logformat.KeyTimeout
		}
		return next
	}
	if !batch.Confirmed.Contains(self) {
		next.kind = logformat.KeyConfirmation
	}
	// An operator checks its own repair even after it has confirmed, because under entry version 1 a
	// late request could replace the repair that the confirmation was based on.
	if repair := batch.GetRepair(self); repair != nil {
		next.ownAttempt, next.isOwnRepairComplete = repair.Attempt, repair.IsComplete()
	}
	if others := batch.Confirmed.Without(self); next != (step{}) && others.Len() >= cluster.Threshold {
		next.helpers = others
	}
	for target := range cluster.AllOperators.All() {
		if repair := batch.GetRepair(target); repair != nil && repair.AwaitsHelper(self) {
			next.repairAttempts[target-1] = repair.Attempt
		}
	}
	return next
}

// sender is this operator in one key epoch. Any goroutine may use it.
type sender struct {
	*Config
	manifest *cluster.Manifest
	file     *secrets.KeyFile
}

// computeMessages runs on a background worker.
func (c sender) computeMessages(batch *keybatch.State, next step, sources map[logformat.KeyBatchID]source) (messages []logformat.KeyMessage) {
	add := func(kind logformat.KeyMessageKind, data []byte, err error) {
		if err != nil {
			c.raiseAlarm(batch, err)
			return
		}
		messages = append(messages, batch.SignMessage(c.manifest, c.Shard, c.file.Identity, c.Self, kind, data))
	}
	c.PrepareSigning(batch.Batch.Group)
	if !batch.IsDealt() {
		if batch.TakesMissingShare(c.Self) && c.lacksShares(sources[batch.Members[0].Source.Batch]) {
			add(logformat.KeyMissingShare, nil, nil)
		} else if next.kind == logformat.KeyDealing && !c.needsPredecessorsKeyFile(sources) {
			dealing, err := c.makeDealing(batch, sources)
			add(logformat.KeyDealing, dealing, err)
		}
		return messages
	}

	loadShares := c.Keyring.LoadShares
	if next.ownAttempt > 0 {
		loadShares = c.Keyring.decryptShares
	}
	shares, err := loadShares(batch)
	switch {
	case err != nil:
		c.raiseAlarm(batch, err)
		if fault, isDealerError := errors.AsType[*dkg.DealerError](err); isDealerError && (!batch.IsFinal() || !batch.IsGeneration()) {
			complaint, err := c.encodeComplaint(batch.Batch, batch.Dealings[batch.FindDealing(fault.Dealer)])
			add(logformat.KeyComplaint, complaint, err)
		} else if next.helpers != 0 {
			add(logformat.KeyRepairRequest, batch.EncodeRepairRequest(c.Self, chooseHelpers(next.helpers, next.ownAttempt)), nil)
		}
	case next.kind != 0:
		add(next.kind, nil, nil)
	default:
		for target := range cluster.AllOperators.All() {
			if next.repairAttempts[target-1] != 0 {
				contribution, err := dkg.ContributeRepair(describeRepair(batch, target), c.Self, c.file.DecryptionKey, shares)
				add(logformat.KeyRepair, append([]byte{byte(target)}, contribution...), err)
			}
		}
	}
	return messages
}

// encodeComplaint returns the data of a logformat.KeyComplaint about a dealing that has passed dkg.VerifyDealing.
func (c sender) encodeComplaint(batch dkg.Batch, dealing dkg.Dealing) ([]byte, error) {
	proof, err := dkg.Complain(batch, dealing, c.Self, c.file.DecryptionKey)
	return append([]byte{byte(dealing.Dealer)}, proof...), err
}

func (c *Config) raiseAlarm(batch *keybatch.State, err error) {
	c.Alarms.Raise(ClassifyShareError(err), c.Shard, fmt.Sprintf("key batch %d: %v", batch.ID, err))
}

// chooseHelpers returns three of three or four confirmed operators. Successive attempts leave out
// each of four in turn, so one that is down or dishonest cannot block the repair.
func chooseHelpers(confirmed cluster.OperatorSet, attempt uint64) cluster.OperatorSet {
	for operator := range confirmed.All() {
		if !confirmed.IsQuorum() && uint64(confirmed.Rank(operator)) == attempt%uint64(confirmed.Len()) {
			return confirmed.Without(operator)
		}
	}
	return confirmed
}
