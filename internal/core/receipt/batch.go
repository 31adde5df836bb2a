package receipt

import (
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

// waiter is a call that waits for the receipt of a verdict.
type waiter struct {
	VerdictLeaf
	// path leads from the verdict's leaf to the root of its batch.
	path       []api.Hash
	done       func(*api.Receipt, error)
	isFinished atomic.Bool
}

// finishWaiters gives each unfinished waiter a copy of signed with its own path, or ErrUnavailable if
// signed is nil. It is safe for concurrent use.
func finishWaiters(waiters []*waiter, signed *api.Receipt) {
	for _, w := range waiters {
		switch {
		case w.isFinished.Swap(true):
		case signed == nil:
			w.done(nil, ErrUnavailable)
		default:
			w.done(&api.Receipt{Epoch: signed.Epoch, Level: signed.Level, Path: w.path, Signatures: signed.Signatures}, nil)
		}
	}
}

// batch is a group of verdicts under one Merkle root.
type batch struct {
	root api.Hash
	keys []peerproto.VerdictKey
	// index is the applied index of this node's replica when the batch started.
	index   uint64
	waiters []*waiter
	// expectedLeaves is set if the replicas sign the batch unasked. Its waiters join it later, if ever.
	expectedLeaves []api.Hash
	// signed is the result, once isEnded is set.
	signed *api.Receipt

	firstLevel                    api.ReceiptLevel
	attemptCount                  int
	startedAt, retryAt, expiresAt time.Duration

	// epoch is the key epoch of the signatures in the tallies.
	epoch                api.KeyEpoch
	applied, cleared     tally
	isVerifying, isEnded bool
}

func (b *batch) getTally(level api.ReceiptLevel) *tally {
	if level == api.LevelCleared {
		return &b.cleared
	}
	return &b.applied
}

// tally holds the replies for one batch at one level.
type tally struct {
	signatures signatureSet
	// valid and invalid are disjoint subsets of received. The other signatures are unverified.
	received, valid, invalid cluster.OperatorSet
}

// chooseSigners returns quorum operators whose signatures may be valid, with as few unverified ones as possible.
func (t *tally) chooseSigners(quorum int) (signers cluster.OperatorSet, hasQuorum bool) {
	signers = t.valid
	for operator := range (t.received &^ t.invalid).All() {
		if signers.Len() < quorum {
			signers = signers.With(operator)
		}
	}
	return signers, signers.Len() >= quorum
}
