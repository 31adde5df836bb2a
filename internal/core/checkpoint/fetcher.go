package checkpoint

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/replica"
)

const (
	// pollInterval is the time between requests for offers.
	pollInterval = 100 * time.Millisecond
	// offerTimeout is how long a fetcher waits without three operators working on one checkpoint.
	offerTimeout = 2 * time.Second
)

// State is the progress of a Fetcher.
type State uint8

const (
	// Fetching means that the fetcher is still at work.
	Fetching State = iota
	// Verified means that the whole state has arrived and matches three operators' digest.
	Verified
	// Failed means that nothing was installed. A new Fetcher may succeed.
	Failed
)

type receivedOffer struct {
	from       cluster.NodeID
	offer      *peerproto.CheckpointOffer
	statement  []byte
	receivedAt time.Duration
}

// Fetcher makes one attempt to obtain a checkpoint.
type Fetcher struct {
	// OmitsLog, if set before the first Tick, asks for the state alone.
	OmitsLog bool
	// UncountedOperator, if set before the first Tick, is the fetcher's own. Its signature does not count. If UsesSibling is
	// set too, the fetcher awaits the offer of its other node, which is the first source if it has the same digest.
	UncountedOperator cluster.Operator
	UsesSibling       bool
	// RetainedAfter, if set before the first Tick, allows a checkpoint above that index which one replica has retained.
	RetainedAfter uint64

	environment Environment
	after       uint64
	// choice selects which of the operators that offer the checkpoint is the first source.
	choice       uint64
	installation disk.Installation
	// spool is nil without a call of Resume.
	spool disk.Spool
	// lastChunk is the one that spool lacks.
	lastChunk *peerproto.Chunk
	state     State
	// failure says why state is Failed. err is set too if that is an error of the disk.
	failure, err error
	isCanceled   bool

	offers       [cluster.OperatorCount]receivedOffer
	certificates [cluster.OperatorCount]receivedCertificate
	deadline     time.Duration
	nextPoll     time.Duration
	// hasSignedQuorum says that three operators have signed offers for one index.
	hasSignedQuorum bool
	// siblingDeadline is zero until three offers agree.
	startedAt, siblingDeadline time.Duration

	download
}

// NewFetcher returns a Fetcher that writes a checkpoint with an index above after into installation.
// choice is random, so that repeated attempts try different sources.
func NewFetcher(now time.Duration, environment Environment, after, choice uint64, installation disk.Installation) *Fetcher {
	return &Fetcher{environment: environment, after: after, choice: choice, installation: installation, startedAt: now, deadline: now + offerTimeout}
}

// Tick sends the requests that are due to nodes, the shard's other responsive replicas. An error is one of the disk.
func (f *Fetcher) Tick(now time.Duration, nodes []cluster.NodeID) (State, error) {
	switch {
	case f.isCanceled && !f.isWriting:
		f.err = nil
		f.fail(errors.New("the replica has stopped"))
	case f.state != Fetching:
	case f.receiver != nil:
		f.tickDownload(now, nodes)
	case now >= f.deadline:
		if failure := f.describeOffers(); !f.startRetainedDownload(now) {
			f.fail(failure)
		}
	case now >= f.nextPoll:
		f.nextPoll = now + pollInterval
		for _, node := range nodes {
			f.environment.Network.Send(node, f.environment.Shard, &peerproto.CheckpointRequest{After: f.after, OmitsLog: f.OmitsLog})
		}
	}
	if f.isWriting { // The caller aborts the installation of a failed fetcher.
		return Fetching, nil
	}
	return f.state, f.err
}

// HandleOffer takes a replica's offer, and starts to stream once three operators have signed the same.
func (f *Fetcher) HandleOffer(now time.Duration, from cluster.NodeID, offer *peerproto.CheckpointOffer) {
	if f.receiver != nil || offer.Index <= f.after {
		return
	}
	signed := f.addOffer(now, from, offer)
	if signed == nil {
		return
	}
	var sources []cluster.NodeID
	if f.UsesSibling {
		// A sibling may take as long again as the other operators did.
		f.siblingDeadline = cmp.Or(f.siblingDeadline, now+max(now-f.startedAt, offerTimeout))
		switch own := f.offers[f.UncountedOperator-1]; {
		case (!own.isCurrent(now, offer.Index) || !own.offer.IsSigned) && now < f.siblingDeadline:
			f.deadline = now + offerTimeout
			return
		case bytes.Equal(own.statement, signed[0].statement):
			sources = append(sources, own.from)
		}
	}
	for i := range uint64(len(signed)) {
		sources = append(sources, signed[(f.choice%uint64(len(signed))+i)%uint64(len(signed))].from)
	}
	f.spoolHeader(signed, sources)
	f.startDownload(now, offer, sources)
	f.tickDownload(now, sources)
}

func (r *receivedOffer) isCurrent(now time.Duration, index uint64) bool {
	return r.offer != nil && r.offer.Index == index && now-r.receivedAt <= offerTimeout
}

// addOffer returns the signed offers that equal offer, or nil unless three operators have made one.
func (f *Fetcher) addOffer(now time.Duration, from cluster.NodeID, offer *peerproto.CheckpointOffer) (signed []receivedOffer) {
	manifest, statement := f.environment.GetCredentials().Manifests.GetNewest(), offer.AppendStatement(nil, f.environment.ClusterID, f.environment.Shard)
	//guard:reject I1 TestOfferNeedsThreeOperatorsSignatures
	if offer.IsSigned && !manifest.VerifyStatement(from.Operator(), statement, offer.Signature) {
		return nil
	}
	statement = manifest.BindStatement(statement) // Offers of two key epochs thus differ (K3).
	f.offers[from.Operator()-1] = receivedOffer{from: from, offer: offer, statement: statement, receivedAt: now}
	workerCount, signedCount := 0, 0
	for _, other := range f.offers {
		if !other.isCurrent(now, offer.Index) || other.from.Operator() == f.UncountedOperator {
			continue
		}
		workerCount++
		if other.offer.IsSigned {
			signedCount++
			if bytes.Equal(other.statement, statement) {
				signed = append(signed, other)
			}
		}
	}
	f.hasSignedQuorum = f.hasSignedQuorum || signedCount >= cluster.Threshold
	//guard:require I1 TestOfferNeedsThreeOperatorsSignatures
	if len(signed) >= cluster.Threshold {
		return signed
	}
	if workerCount >= cluster.Threshold && signedCount < workerCount {
		f.deadline = now + offerTimeout // hashing a large state takes a while
	}
	return nil
}

// describeOffers explains why no three offers agree.
func (f *Fetcher) describeOffers() error {
	var descriptions []string
	for _, received := range f.offers {
		if offer := received.offer; offer != nil && offer.IsSigned {
			descriptions = append(descriptions, fmt.Sprintf("node %v has digest %x at index %d", received.from, offer.Digest[:8], offer.Index))
		}
	}
	return fmt.Errorf("fewer than three operators signed the same state: [%s]", strings.Join(descriptions, ", "))
}

func (f *Fetcher) fail(reason error) { f.state, f.failure = Failed, reason }

// Cancel makes Tick return Failed as soon as no background task uses the installation.
func (f *Fetcher) Cancel() { f.isCanceled = true }

// HasStartedDownload reports whether three operators have signed a checkpoint, so that chunks were requested.
func (f *Fetcher) HasStartedDownload() bool { return f.receiver != nil }

// GetProgress returns the bytes of the checkpoint that have been written, and its size. Both are zero before HasStartedDownload.
func (f *Fetcher) GetProgress() (writtenSize, size uint64) {
	if f.receiver == nil {
		return 0, 0
	}
	return f.writtenSize, f.receiver.offer.Size
}

// GetFailure returns why the state is Failed.
func (f *Fetcher) GetFailure() error { return f.failure }

// ShouldRetryWithoutLog reports whether the fetch has failed, and log entries may be the cause of this failure or of an
// earlier one. They cannot be before three operators have signed one checkpoint.
func (f *Fetcher) ShouldRetryWithoutLog() bool {
	return f.state == Failed && (f.hasSignedQuorum || f.OmitsLog)
}

// PrepareLog does a bounded part of the work of Install, and changes nothing visible. The state must be Verified.
func (f *Fetcher) PrepareLog() (hasMore bool, err error) {
	return f.installation.PrepareLog(f.receiver.offer.BaseIndex, f.receiver.offer.BaseTerm)
}

// Install replaces the shard's disk with the checkpoint. The state must be Verified.
func (f *Fetcher) Install(predecessor replica.Predecessor) error {
	defer f.removeSpool()
	return f.receiver.commit(predecessor)
}

// Abort discards what has arrived. It does nothing after Install.
func (f *Fetcher) Abort() {
	f.removeSpool()
	f.Close()
}

// Close is Abort for a node that stops. It keeps the spool.
func (f *Fetcher) Close() { f.installation.Abort() }

// GetIndex returns the log index of the checkpoint. The state must be Verified.
func (f *Fetcher) GetIndex() uint64 { return f.receiver.offer.Index }

// GetTerm returns the term of the entry at GetIndex.
func (f *Fetcher) GetTerm() uint64 { return f.receiver.offer.Term }
