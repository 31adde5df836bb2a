package checkpoint

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/history"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/secrets"
)

const (
	// maxSnapshots allows each other operator to fetch a different checkpoint at once.
	maxSnapshots = cluster.OperatorCount - 1
	// leaseDuration is how long a snapshot is kept after the last request that it could serve.
	leaseDuration = 5 * time.Second
	// The lease of a snapshot is extended by the time that its transfer has taken, within these bounds. The transfer so
	// survives a broken link, or a restart of the fetching node.
	minResumeDuration = time.Minute
	// MaxResumeDuration is also the age from which a disk.Spool is useless.
	MaxResumeDuration = 15 * time.Minute
)

// snapshot is one checkpoint of this replica.
type snapshot struct {
	state   disk.Snapshot
	content content
	// stored replaces state and content in a retained checkpoint.
	stored disk.RetainedSpool
	offer  peerproto.CheckpointOffer
	// signer has made offer.Signature.
	signer   *secrets.Credentials
	deadline time.Duration
	// logDeadline is the time until which the entries are kept from archiving. No request extends it.
	logDeadline time.Duration
	// isRequested says that a fetcher has chosen this replica as a source.
	isRequested bool
	createdAt   time.Duration

	hashing
	// chunks is set together with offer.IsSigned.
	chunks  []hashedChunk
	uploads [cluster.OperatorCount]upload
}

// An upload is the transfer of a snapshot to one operator.
type upload struct {
	// A task is reading the first of requests, and owns reader.
	requests []receivedRequest
	reader   chunkReader
	// sentNumbers holds those of the latest maxWindowSize chunks.
	sentNumbers []uint64
}

type receivedRequest struct {
	from   cluster.NodeID
	number uint64
}

func (s *snapshot) hasTask() bool {
	return s.taskCount > 0 || slices.ContainsFunc(s.uploads[:], func(u upload) bool { return len(u.requests) > 0 })
}

func (s *snapshot) getResumeDuration() time.Duration {
	return min(max(s.deadline-leaseDuration-s.createdAt, minResumeDuration), MaxResumeDuration)
}

// Source makes, signs and serves one replica's checkpoints.
type Source struct {
	environment Environment
	// Certifier has snapshots of its own, which ReleaseUnused, WithdrawAll and Close release too.
	Certifier Certifier
	snapshots []*snapshot
	// retained and its certificate are nil unless LoadRetained has found one. It needs no lease.
	retained    *snapshot
	certificate *peerproto.CheckpointCertificate
	// isObsolete is the result of IsRetainedObsolete for checkedCredentials.
	isObsolete         bool
	checkedCredentials *secrets.Credentials
	// unreadableIndex is the index of the latest checkpoint whose state could not be read.
	unreadableIndex uint64
	err             error
}

// NewSource returns a Source that has no checkpoint.
func NewSource(environment Environment) *Source {
	s := &Source{environment: environment}
	s.Certifier.environment = &s.environment
	return s
}

// Add starts a checkpoint of state, which must reflect exactly the entries up to offer.Index. It also takes
// Term, BaseIndex and Membership from offer.
func (s *Source) Add(now time.Duration, log disk.Log, state disk.State, offer peerproto.CheckpointOffer) {
	if len(s.snapshots) >= maxSnapshots && !s.evictSnapshot(now) {
		return
	}
	added := &snapshot{offer: offer, deadline: now + leaseDuration, logDeadline: now + leaseDuration, createdAt: now}
	added.state = state.NewSnapshot()
	added.content = content{log: log, baseIndex: offer.BaseIndex, lastIndex: offer.Index, state: history.NewLiveState(added.state, s.environment.History)}
	s.snapshots = append(s.snapshots, added)
	if offer.BaseIndex == offer.Index {
		s.hashStateOnly(added)
	} else {
		s.hashWithEntries(added)
	}
}

func (s *Source) hashStateOnly(hashed *snapshot) {
	offer := &hashed.offer
	offer.BaseIndex, offer.BaseTerm, hashed.content.baseIndex = offer.Index, offer.Term, offer.Index
	s.hashContent(hashed)
}

// hashWithEntries falls back to hashStateOnly if the entries are archived, damaged or too large.
func (s *Source) hashWithEntries(hashed *snapshot) {
	var baseTerm uint64
	var logErr error
	s.startHashingTask(hashed, func() error {
		if baseTerm, logErr = readBaseTerm(hashed.content.log, &hashed.offer); logErr == nil {
			logErr = hashed.content.checkEntries()
		}
		return nil
	}, func() {
		if logErr != nil {
			s.environment.Logger.Warn("a checkpoint omits the log entries that another operator may lack", "shard", s.environment.Shard, "reason", logErr)
			s.hashStateOnly(hashed)
			return
		}
		hashed.offer.BaseTerm = baseTerm
		s.hashContent(hashed)
	})
}

// handleReadError withdraws a snapshot. The disk itself reports damage or a failure.
func (s *Source) handleReadError(failed *snapshot, err error) {
	s.environment.Logger.Warn("withdrew a checkpoint", "shard", s.environment.Shard, "index", failed.offer.Index, "reason", err)
	if failed.deadline = 0; failed == s.retained {
		s.removeRetained()
	} else if failed.stored == nil && !errors.Is(err, errUnreadableLog) {
		s.unreadableIndex = max(s.unreadableIndex, failed.offer.Index)
	}
}

// LimitArchiving returns the highest index up to maxIndex that may be archived. A snapshot's entries stay while it
// is being hashed, and for leaseDuration afterwards. A transfer reads them first.
func (s *Source) LimitArchiving(now time.Duration, maxIndex uint64) uint64 {
	for _, held := range s.snapshots {
		if now < held.logDeadline {
			maxIndex = min(maxIndex, held.offer.BaseIndex)
		}
	}
	return maxIndex
}

// evictSnapshot releases the snapshot that has been unused for longest, if that is over chunkTimeout.
// Otherwise failed fetches could fill each source with other indexes, so that no three ever agree.
func (s *Source) evictSnapshot(now time.Duration) bool {
	oldest := slices.MinFunc(s.snapshots, func(a, b *snapshot) int { return cmp.Compare(a.deadline, b.deadline) })
	if now-(oldest.deadline-leaseDuration) > chunkTimeout {
		oldest.deadline = 0
		_ = s.Tick(now) // The next Tick returns the error again.
	}
	return len(s.snapshots) < maxSnapshots
}

// signOffer signs a hashed snapshot once in each key epoch.
func (s *Source) signOffer(signed *snapshot) {
	if signer := s.environment.GetCredentials(); signed.offer.IsSigned && signed.signer != signer {
		statement := signed.offer.AppendStatement(nil, s.environment.ClusterID, s.environment.Shard)
		signed.signer, signed.offer.Signature = signer, signer.Manifest.SignStatement(signer.Identity, statement)
	}
}

// OfferRetained sends the certificate of the retained checkpoint, if there is one.
func (s *Source) OfferRetained(to cluster.NodeID) {
	if s.certificate != nil {
		s.environment.Network.Send(to, s.environment.Shard, s.certificate)
	}
}

// HandleRequest offers the oldest checkpoint that suits the request, and reports whether there is one. One with an
// unreadable state counts, because the other replicas have it, and this one could not read a newer one either.
func (s *Source) HandleRequest(now time.Duration, from cluster.NodeID, request *peerproto.CheckpointRequest) bool {
	s.OfferRetained(from)
	for _, offered := range s.snapshots {
		if offered.offer.Index > request.After && offered.deadline != 0 {
			offered.deadline = now + leaseDuration
			s.signOffer(offered)
			offer := offered.offer
			s.environment.Network.Send(from, s.environment.Shard, &offer)
			return true
		}
	}
	return s.unreadableIndex > request.After
}

// HandleChunkRequest renews the lease and queues the read of a chunk.
func (s *Source) HandleChunkRequest(now time.Duration, from cluster.NodeID, request *peerproto.ChunkRequest) {
	held := append(slices.Clone(s.snapshots), s.retained)
	index := slices.IndexFunc(held, func(s *snapshot) bool { return s != nil && s.offer.Index == request.Index && s.deadline != 0 })
	if index < 0 {
		s.environment.Network.Send(from, s.environment.Shard, &peerproto.Chunk{Index: request.Index, IsMissing: true})
		return
	}
	served := held[index]
	served.deadline, served.isRequested = now+leaseDuration, true
	//guard:reject I7 TestChunkRequestsAreBoundedAndAwaitTheDigest only=ChunkCount
	if request.IsRenewal || request.Number >= served.offer.ChunkCount { // That is zero until the snapshot is hashed.
		return
	}
	u, added := &served.uploads[from.Operator()-1], receivedRequest{from, request.Number}
	//guard:reject I7 TestChunkRequestsAreBoundedAndAwaitTheDigest only=maxWindowSize
	if len(u.requests) == maxWindowSize || slices.Contains(u.requests, added) {
		return
	}
	if u.requests = append(u.requests, added); len(u.requests) == 1 {
		s.sendNextChunk(served, u)
	}
}

// readChunk runs in a background task. number is below the offer's ChunkCount.
func (s *snapshot) readChunk(reader *chunkReader, number uint64, size int) (*peerproto.Chunk, error) {
	if s.stored == nil {
		hashed := &s.chunks[number]
		data, _, _, err := s.readData(reader, hashed.chunkLocation, size)
		return &peerproto.Chunk{Data: data, IsIndexPart: hashed.upper != nil, NextDigest: hashed.nextDigest}, err
	}
	if chunk := decodeSpooledChunk(s.stored.ReadRecordAt(1 + int(number))); chunk != nil {
		return chunk, nil
	}
	return nil, errRetainedChunkLost
}

func (s *Source) sendNextChunk(served *snapshot, u *upload) {
	request, size := u.requests[0], s.environment.ChunkSize
	s.environment.StartTask(func() {
		chunk, err := served.readChunk(&u.reader, request.number, size)
		s.environment.Post(func() {
			if err != nil {
				s.handleReadError(served, err)
			} else {
				chunk.Index, chunk.Number, chunk.IsRepeated = served.offer.Index, request.number, slices.Contains(u.sentNumbers, request.number)
				s.environment.Counters.SentBytes.Add(uint64(len(chunk.Data)))
				s.environment.Network.Send(request.from, s.environment.Shard, chunk)
				u.sentNumbers = append(u.sentNumbers[max(len(u.sentNumbers)+1-maxWindowSize, 0):], request.number)
			}
			if u.requests = u.requests[1:]; served.deadline == 0 {
				u.requests = nil
			} else if len(u.requests) > 0 {
				s.sendNextChunk(served, u)
			}
		})
	})
}

// Tick releases the snapshots whose lease has ended. It returns the first disk error.
func (s *Source) Tick(now time.Duration) error {
	s.snapshots = slices.DeleteFunc(s.snapshots, func(held *snapshot) bool {
		if held.taskCount > 0 {
			held.logDeadline = now + leaseDuration
		}
		switch {
		case now < held.deadline, held.isRequested && held.deadline != 0 && now < held.deadline+held.getResumeDuration():
			return false
		case held.hasTask():
			held.deadline = 0 // no further task starts
			return false
		}
		s.err = cmp.Or(s.err, held.state.Close())
		return true
	})
	return s.err
}

// ReleaseUnused stops keeping snapshots for transfers that might resume, and reports whether none is left.
func (s *Source) ReleaseUnused(now time.Duration) (isIdle bool) {
	for _, held := range s.snapshots {
		held.isRequested = false
	}
	_ = s.Tick(now) // The next Tick returns the error again.
	return s.Certifier.Cancel() && len(s.snapshots) == 0
}

// WithdrawAll ends all transfers, and reports whether no snapshot is left. One stays while a task reads it.
func (s *Source) WithdrawAll() (isIdle bool) {
	for _, held := range s.snapshots {
		held.deadline = 0
	}
	return s.ReleaseUnused(0)
}

// Close releases all snapshots. None of the source's background tasks may run during or after the call.
func (s *Source) Close() error {
	for _, held := range s.snapshots {
		s.err = cmp.Or(s.err, held.state.Close())
	}
	s.snapshots = nil
	s.Certifier.close()
	return cmp.Or(s.err, s.Certifier.err)
}
