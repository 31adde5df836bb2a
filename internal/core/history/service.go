package history

import (
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/history/paymentindex"
	"github.com/cuvane/cuvane/internal/core/peers"
)

// storeRetryDelay is how long reads prefer peers after the store has failed one.
const storeRetryDelay = 5 * time.Second

// Store is the operator's object store. Its methods may block for a bounded time, and are safe for concurrent use.
type Store interface {
	// Put atomically and durably creates or replaces an object.
	Put(name string, data []byte) error
	// ReadRange returns exactly length bytes. It returns fs.ErrNotExist for an absent object, and io.ErrUnexpectedEOF for a short one.
	ReadRange(name string, offset, length int) ([]byte, error)
	// ReadBulkRange is ReadRange for work that no call waits for, so it allows more time.
	ReadBulkRange(name string, offset, length int) ([]byte, error)
	// CheckFreeSpace returns an error unless pendingSize more bytes of a copy of copySize bytes leave a reserve free.
	CheckFreeSpace(pendingSize, copySize int) error
	// List visits the names that start with prefix.
	List(prefix string, visit func(name string)) error
}

// A Runner runs the work that may wait for a Store.
type Runner interface {
	// StartTask returns at once, and calls task from any goroutine.
	StartTask(task func())
	// WaitUntilClosed returns when done is closed, or earlier after a timeout.
	WaitUntilClosed(done <-chan struct{})
}

// Config holds all that a Service uses.
type Config struct {
	ClusterID cluster.ID
	Limits    Limits
	// CacheSize bounds the bytes of the pages in memory.
	CacheSize int
	Store     Store
	// Indexes holds the tables of package paymentindex, and is usually Store. If it is nil, queries scan the segments.
	Indexes Store
	Runner  Runner
	Logger  *slog.Logger
	// ListPeers returns the responsive nodes that may have segments of a shard, in the order in which to ask them. It
	// varies that order with choice. Network may be nil if it returns none.
	ListPeers func(shard cluster.Shard, choice uint64) []cluster.NodeID
	Network   peers.Network
	// GetSpareFraction is work.SpareCapacity.GetFraction, or nil for an idle node.
	GetSpareFraction func() float64
}

// A Service holds what the shards of one node share. It is safe for concurrent use.
type Service struct {
	// These count the uncompressed bytes of the segments that were evicted, and of those that are no longer missing.
	EvictedBytes, CopiedBytes atomic.Uint64
	// LoadCount counts the headers and pages that were not in the cache.
	LoadCount atomic.Uint64
	// IndexedBytes counts the stored bytes of the tables that were written.
	IndexedBytes atomic.Uint64

	config      Config
	loaderCount atomic.Uint64

	// mutex guards the fields below, and the mutable fields of the service's loaders and States.
	mutex sync.Mutex
	now   time.Duration
	cache *partCache
	// retainedLoads holds the finished loads that stay for loadRetention.
	retainedLoads []*load
	// unhedgedLoads holds the running loads until their hedgeAt.
	unhedgedLoads []*load
	// readErr and writeErr are the errors of the store's latest read and write. readErr expires at storeRetryAt.
	readErr, writeErr error
	storeRetryAt      time.Duration
	// writeErr expires at writeErrExpiresAt unless a write is running. A segment that is still unwritten is tried again before then.
	writeErrExpiresAt time.Duration
	runningWriteCount int
	// spaceErr is the latest error of Store.CheckFreeSpace. It expires at spaceErrExpiresAt, unless a copy fails again.
	spaceErr          error
	spaceErrExpiresAt time.Duration

	// lastLossAt is when a read last found another object absent or damaged.
	lastLossAt time.Duration

	// runningCopySize is the uncompressed size of the segments that are being copied.
	runningCopySize int

	// batches holds the running batches. None starts before nextBatchAt.
	batches     []*batch
	nextBatchAt time.Duration

	evictions, copies, listings, searches, indexings, indexListings taskLimiter
	peerRequests
	server
}

// NewService returns a Service. A node must call its Tick.
func NewService(config Config) *Service {
	return &Service{
		config: config, cache: newPartCache(config.CacheSize),
		peerRequests: peerRequests{timeoutTimes: map[cluster.NodeID]time.Duration{}},
		server:       server{hasMissedRequest: map[cluster.Shard]bool{}, exports: map[cluster.Shard]*shardExports{}},
		evictions:    taskLimiter{freeCount: maxEvictions}, copies: taskLimiter{freeCount: maxSmallCopies}, listings: taskLimiter{freeCount: maxListings},
		searches: taskLimiter{freeCount: 1}, indexings: taskLimiter{freeCount: maxIndexings}, indexListings: taskLimiter{freeCount: maxListings},
	}
}

// Tick takes the monotonic time.
func (s *Service) Tick(now time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.now = now; now >= s.storeRetryAt {
		s.readErr = nil
	}
	if now >= s.writeErrExpiresAt && s.runningWriteCount == 0 {
		s.writeErr = nil
	}
	if now >= s.spaceErrExpiresAt {
		s.spaceErr = nil
	}
	s.retainedLoads = slices.DeleteFunc(s.retainedLoads, (*load).removeIfExpired)
	s.unhedgedLoads = slices.DeleteFunc(s.unhedgedLoads, (*load).hedgeIfDue)
	maps.DeleteFunc(s.exports, func(_ cluster.Shard, exports *shardExports) bool { return now >= exports.expiresAt })
	s.expireRequests()
	s.expireBatches()
}

// findCachedPart returns nil if the cache lacks id.
func (s *Service) findCachedPart(id partID) *part {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	cached, _ := s.cache.Get(id)
	return cached
}

// getSpareFraction is Config.GetSpareFraction.
func (s *Service) getSpareFraction() float64 {
	if s.config.GetSpareFraction == nil {
		return 1
	}
	return s.config.GetSpareFraction()
}

func (s *Service) cachePart(id partID, loaded *part) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.cache.addPart(id, loaded)
}

// GetStoreError returns the error of the store's latest write or read, if that is recent, or the lack of space for a copy, or nil.
func (s *Service) GetStoreError() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return errors.Join(s.writeErr, s.readErr, s.spaceErr)
}

// isObjectError reports whether err concerns one object, and not the whole store.
func isObjectError(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, errDamaged) || errors.Is(err, paymentindex.ErrDamaged)
}

// recordReadResult takes the result of a read of one object.
func (s *Service) recordReadResult(err error) {
	if isObjectError(err) {
		err = nil
	}
	s.recordStoreResult(err)
}

// recordStoreResult takes nil, or a failure of the whole store.
func (s *Service) recordStoreResult(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.readErr, s.storeRetryAt = nil, 0; err != nil {
		s.readErr, s.storeRetryAt = err, s.now+storeRetryDelay
	}
}

func (s *Service) isStoreFailing() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.readErr != nil
}

// NewReader returns the records of the segments in catalog. Its reads never wait, like those of a State.
func (s *Service) NewReader(shard cluster.Shard, catalog *Catalog) disk.Reader {
	return &reader{loader: s.newLoader(shard), stored: catalog, mode: loadQueued}
}
