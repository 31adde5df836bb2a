// Package node runs one Cuvane process. It connects the deterministic core in package shard to real
// threads, clocks, sockets and disks.
package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/history"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/core/shard"
	"github.com/cuvane/cuvane/internal/crypto/curve/simd"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/connlimit"
	"github.com/cuvane/cuvane/internal/node/poolfiles"
	"github.com/cuvane/cuvane/internal/node/server"
	"github.com/cuvane/cuvane/internal/node/sharecache"
	"github.com/cuvane/cuvane/internal/node/storage"
	"github.com/cuvane/cuvane/internal/node/storage/certificates"
	"github.com/cuvane/cuvane/internal/node/transport"
)

const (
	// handoverTimeout and requestsTimeout bound the two waits of a graceful shutdown.
	handoverTimeout = 2 * time.Second
	requestsTimeout = 2 * time.Second
	// unreadyLogInterval is the period at which a starting node logs why it is not ready.
	unreadyLogInterval = 10 * time.Second
)

var defaultTuning = shard.Tuning{
	NoncePoolSize:       2048, // 100 ms of one signer's rounds at 100,000 payments/s on five nodes
	CheckpointThreshold: 4096,
	ChunkSize:           1 << 20,
	History:             history.StandardLimits,
}

// Options holds what a configuration file cannot set.
type Options struct {
	// Now is the wall clock. Nil means time.Now.
	Now func() time.Time
	// DiscardsIncomplete quarantines the replicas that `operator recover inspect` has marked as incomplete.
	DiscardsIncomplete bool
}

// Node is one running process.
type Node struct {
	id          cluster.NodeID
	settings    *config.Node
	manifest    *cluster.Manifest
	clusterID   cluster.ID
	keyring     *config.Keyring
	logger      *slog.Logger
	descriptors connlimit.Budget
	// memoryLimit is the result of setMemoryLimit.
	memoryLimit int64
	// failure ends with the first error that the node cannot continue after, which is passed to fail.
	failure context.Context
	fail    func(error)

	clock      clock
	bans       *peers.Bans
	reloadable reloadable
	// isDraining says that the drain marker exists.
	isDraining  atomic.Bool
	status      cache[*api.NodeStatus]
	diskBytes   diskUsage
	certificate atomic.Pointer[tls.Certificate]
	tasks       []*task
	retirements *retirements
	// recoveries holds the applied approvals that were known at the start.
	recoveries     appliedRecoveries
	scrubber       *scrubber
	checkpointRate transferRate
	segmentRate    transferRate
	// baseIndexes holds each shard's disk.LogState.BaseIndex after the latest archive run.
	baseIndexes  []atomic.Uint64
	diskForecast diskForecast
	// archiveSpace describes the file system of archive_dir as of its latest check, or is nil.
	archiveSpace atomic.Pointer[unix.Statfs_t]

	store     *storage.Store
	poolFiles *poolfiles.Store
	shares    *sharecache.Cache
	scheduler *scheduler
	set       *shard.Set
	server    *server.Server
	transport *transport.Transport
	// hasTransport is closed once transport is set.
	hasTransport chan struct{}
	// reportedConnections holds each operator's latest connection that has carried a malformed message.
	reportedConnections [cluster.OperatorCount]atomic.Uint64
}

type clock struct {
	origin time.Time
	now    func() time.Time
}

func (c clock) GetMonotonicTime() time.Duration { return time.Since(c.origin) }
func (c clock) GetWallTime() int64              { return c.now().UnixMilli() }

// Run runs a node until ctx ends, and then hands over its leadership and stops. If the disk fails,
// it stops at once and returns the error: everything that the node has acknowledged is durable.
// The process must then exit, because goroutines that wait for the disk may remain.
func Run(ctx context.Context, settings *config.Node, options Options) error {
	return superviseRun(func(failure context.Context, fail func(error)) error {
		n := &Node{settings: settings, failure: failure, fail: fail, hasTransport: make(chan struct{})}
		return n.run(ctx, options)
	})
}

func (n *Node) run(ctx context.Context, options Options) (err error) {
	settings := n.settings
	if err := n.loadKeyring(); err != nil {
		return err
	}
	if err := n.reloadable.applySettings(settings); err != nil {
		return err
	}
	n.logger = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: &n.reloadable.logLevel})).With("node", n.id.String())
	n.logKeyFileProblems(n.keyring.Problems)

	if n.descriptors, err = connlimit.ReadBudget(); err != nil {
		return err
	}
	if n.descriptors.APIConnections < connlimit.MaxAPIConnections {
		n.logger.Warn("the limit on open files (ulimit -n) restricts the API", "max_connections", n.descriptors.APIConnections)
	}
	if err := n.loadInitialCertificate(); err != nil {
		return err
	}

	if options.DiscardsIncomplete {
		if err := discardIncompleteShards(settings, n.manifest, n.logger); err != nil {
			return err
		}
	}
	n.memoryLimit = setMemoryLimit(settings)
	if n.store, err = openStore(settings, n.manifest, n.logger, n.fail); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, n.store.Close()) }()
	if err := ClaimDataDirectory(settings, n.store, n.keyring.Credentials); err != nil {
		return err
	}
	shareDirectory := filepath.Join(settings.DataDir, "share-cache")
	if len(n.store.ListShards()) == 0 { // The previous store may have halted with dealings that a known recovery has replaced.
		if err := os.RemoveAll(shareDirectory); err != nil {
			return err
		}
	}
	n.shares = sharecache.Open(shareDirectory, n.keyring.Credentials.FindFirstKeyEpoch(), n.logger)
	defer func() { err = errors.Join(err, n.shares.Close()) }()
	if err := n.buildCore(options); err != nil {
		return err
	}
	return n.serve(ctx)
}

func (n *Node) buildCore(options Options) (err error) {
	if n.bans, err = loadBans(n.settings.KeyFile, n.settings.AnchorFile, n.fail); err != nil {
		return err
	}
	recoveries, err := loadAppliedRecoveries(n.settings, n.manifest, n.logger)
	if err != nil {
		return err
	}
	n.recoveries = recoveries
	segments, err := openSegmentStore(n.settings.GetHistoryURL())
	if err != nil {
		return err
	}
	if _, err := n.store.OpenArchives(n.settings.GetArchiveDir()); err != nil {
		return fmt.Errorf("archive_dir: %w", err)
	}
	tuning := defaultTuning
	tuning.CacheSize = int(cacheFraction * float64(n.memoryLimit))
	tuning.HistoryCacheSize, tuning.MinDirectRoundTrip = n.settings.GetHistoryCacheBytes(), n.settings.GetMinDirectRoundTrip()
	tuning.MaxCorrelationPoolBytes, tuning.CorrelationPoolCover = n.settings.GetCorrelationPoolBytes(), n.settings.GetCorrelationPoolCover()
	tuning.CertificateInterval = n.settings.GetCertificateInterval()
	tuning.AllowsDigitVOLE = n.settings.DigitVOLE
	n.poolFiles = newPoolFiles(n.settings)
	if options.Now == nil {
		options.Now = time.Now
	}
	n.clock = clock{origin: time.Now(), now: options.Now}
	n.retirements = &retirements{store: n.store, settings: n.settings, logger: n.logger, statfs: unix.Statfs}
	n.store.SetArchivePacer(n.retirements.pacer.waitForBytes)
	n.scrubber = newScrubber(n.store, n.settings, n.logger, n.getHistory)
	n.scheduler = newScheduler(n.flushOutput, n.fail)
	n.set = shard.NewSet(shard.Config{
		Self: n.id, Rules: &n.reloadable, Bans: n.bans, Tuning: tuning, AppliedRecoveryTimes: recoveries.times,
		RequiredFreezes: recoveries.freezes, LostShards: recoveries.lostShards,
		KeyFiles: n.keyring.Store, Manifests: n.keyring.Credentials.Manifests, SaveManifests: n.saveManifests, Attestations: n.settings,
		Chains: NewChains(n.manifest),
		Clock:  n.clock, Network: coreNetwork{n}, Storage: coreStorage{n.store, n.retirements},
		Segments: segments, SegmentIndexes: segments, SegmentRunner: segmentRunner{n.scheduler}, CorrelationDisk: n.poolFiles, ShareCache: n.shares,
		Certificates: certificates.Locate(vfs.Default, n.settings.DataDir),
		Driver:       n.scheduler, Random: rand.Reader, Logger: n.logger,
	})
	n.scheduler.setQueues(n.set.Queues)
	n.server = server.New(server.Config{
		Manifest: n.manifest, Self: n.id, Backend: backend{n}, Peers: forwardingNetwork{n}, Logger: n.logger,
	})
	n.scrubber.spare = &n.set.SpareCapacity
	n.scheduler.cutBlock, n.scheduler.routeCalls = n.set.Intake.CutBlock, n.server.HandleLeaderChange
	n.tasks, n.baseIndexes = n.listTasks(), make([]atomic.Uint64, n.manifest.ShardCount)
	return n.readDrainMarker()
}

func (n *Node) flushOutput() {
	n.store.StartSync()
	n.transport.Flush()
}

func (n *Node) startTransport() error {
	listener, err := connlimit.Listen(n.settings.PeerListen, n.descriptors.PeerConnections, n.logger)
	if err != nil {
		return fmt.Errorf("peer_listen = %q: %w", n.settings.PeerListen, err)
	}
	n.transport, err = transport.Start(transport.Config{
		Credentials: n.set.GetCredentials(), Epochs: linkHandler{n}, Protocol: peerProtocol, Listener: listener,
		Self:  transport.NodeInfo{ID: n.id, PeerAddress: n.settings.PeerAddress, APIURL: n.settings.APIURL},
		Peers: n.settings.GetPeerAddresses(), Handler: linkHandler{n}, Logger: n.logger,
	})
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	close(n.hasTransport)
	return nil
}

func (n *Node) serve(ctx context.Context) error {
	stopMetrics, err := n.serveMetrics()
	if err != nil {
		return err
	}
	defer stopMetrics()
	listener, err := connlimit.Listen(n.settings.APIListen, n.descriptors.APIConnections, n.logger)
	if err != nil {
		return fmt.Errorf("api_listen = %q: %w", n.settings.APIListen, err)
	}
	if err := n.startTransport(); err != nil {
		return errors.Join(err, listener.Close())
	}
	n.store.DeferSyncs()
	n.scheduler.start(n.set.Tick)
	go func() { n.fail(n.server.Serve(listener, n.newTLSConfig())) }()
	stopTasks := n.startTasks()
	n.logger.Info("started", "cluster", api.Hash(n.clusterID), "url", n.settings.APIURL, "arithmetic_backend", simd.Active.String(),
		"memory_limit_mib", n.memoryLimit>>20)

	if err = n.waitForStop(ctx); err == nil {
		n.handOverLeadership()
	} else {
		n.transport.Close() // the peers elect other leaders at once
	}
	shutdownContext, cancel := context.WithTimeout(context.Background(), requestsTimeout)
	defer cancel()
	if err := n.server.Shutdown(shutdownContext); err != nil {
		n.logger.Warn("closed unfinished requests", "error", err)
	}
	n.transport.Close()
	stopTasks()
	n.scheduler.stop()
	n.logger.Info("stopped")
	return cmp.Or(err, n.set.Close())
}

// waitForStop returns nil when ctx ends, or the node's first fatal error. Meanwhile it tells the store
// when no replica can have been rolled back.
func (n *Node) waitForStop(ctx context.Context) error {
	ticker := time.NewTicker(shard.TickInterval)
	defer ticker.Stop()
	for nextLog := time.Now().Add(unreadyLogInterval); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-n.failure.Done():
			return context.Cause(n.failure)
		case now := <-ticker.C:
			if reason := n.set.CheckRecovered(); reason != nil {
				if now.After(nextLog) {
					nextLog = now.Add(unreadyLogInterval)
					n.logger.Warn("not ready yet", "reason", n.explainUnreadiness(reason))
				}
				continue
			}
			ticker.Stop()
			n.logger.Info("ready")
			if err := n.store.ConfirmTrust(); err != nil {
				return err
			}
		}
	}
}

func (n *Node) handOverLeadership() {
	n.set.BeginShutdown()
	for deadline := time.Now().Add(handoverTimeout); n.isLeading() && n.hasSuccessors() && time.Now().Before(deadline); {
		time.Sleep(shard.TickInterval)
	}
}

func (n *Node) isLeading() bool {
	for _, shard := range n.set.GetShards() {
		if shard.GetStatus().Leader == n.id {
			return true
		}
	}
	return false
}

// hasSuccessors reports whether three other operators stay up, without which no shard can have another leader.
func (n *Node) hasSuccessors() bool {
	var staying cluster.OperatorSet
	for _, peer := range n.set.Peers.GetView().Peers {
		if peer.IsResponsive && !peer.Status.IsStopping {
			staying = staying.With(peer.ID.Operator())
		}
	}
	return staying.Without(n.id.Operator()).Len() >= cluster.Threshold
}

// NewChains returns the chains that every ledger of the cluster uses.
func NewChains(manifest *cluster.Manifest) map[api.Chain]chain.Chain {
	return map[api.Chain]chain.Chain{api.ChainSolana: solana.NewForNetwork(manifest.Solana), api.ChainBase: evm.New(manifest.Base)}
}
