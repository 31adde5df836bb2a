package node

import (
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sys/unix"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/coordinator"
	"github.com/cuvane/cuvane/internal/core/intake"
	"github.com/cuvane/cuvane/internal/core/latency"
	"github.com/cuvane/cuvane/internal/node/connlimit"
	"github.com/cuvane/cuvane/internal/node/storage/statedb"
)

const (
	maxConcurrentScrapes = 4
	scrapeTimeout        = 10 * time.Second
)

// serveMetrics starts the listener of metrics_listen, if that is set, and returns a function that closes it.
func (n *Node) serveMetrics() (stop func(), err error) {
	if n.settings.MetricsListen == "" {
		return func() {}, nil
	}
	listener, err := connlimit.Listen(n.settings.MetricsListen, n.descriptors.MetricsConnections, n.logger)
	if err != nil {
		return nil, fmt.Errorf("metrics_listen = %q: %w", n.settings.MetricsListen, err)
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector{n}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	routes := http.NewServeMux()
	routes.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxConcurrentScrapes}))
	addProfileRoutes(routes)
	server := &http.Server{Handler: routes, ReadTimeout: scrapeTimeout, WriteTimeout: scrapeTimeout, IdleTimeout: 2 * time.Minute}
	go func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			n.logger.Error("stopped serving metrics", "error", err)
		}
	}()
	return func() { _ = server.Close() }, nil
}

// collector reads the node's counters at each scrape, so metrics add nothing to a payment's cost.
type collector struct{ *Node }

// Describe describes nothing, which registers the collector as unchecked.
func (collector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c collector) Collect(metrics chan<- prometheus.Metric) {
	status := c.getStatus()
	c.collectNode(metrics, status)
	c.collectRequests(metrics, status)
	c.collectPeers(metrics, status)
	c.collectShards(metrics, status)
	c.collectStorage(metrics, status)
	c.collectStates(metrics)
	c.collectHistory(metrics, status)
}

// A sink's methods take labels as alternating names and values.
type sink chan<- prometheus.Metric

func describeMetric(name, help string, labels []string) *prometheus.Desc {
	pairs := make(prometheus.Labels)
	for pair := range slices.Chunk(labels, 2) {
		pairs[pair[0]] = pair[1]
	}
	return prometheus.NewDesc(name, help, nil, pairs)
}

func (s sink) add(kind prometheus.ValueType, name, help string, value float64, labels []string) {
	s <- prometheus.MustNewConstMetric(describeMetric(name, help, labels), kind, value)
}

func (s sink) addHistogram(name, help string, histogram latency.Snapshot, labels ...string) {
	s <- prometheus.MustNewConstHistogram(describeMetric(name, help, labels), histogram.Count, histogram.Sum, histogram.Buckets)
}

func (s sink) addGauge(name, help string, value float64, labels ...string) {
	s.add(prometheus.GaugeValue, name, help, value, labels)
}

func (s sink) addCounter(name, help string, value uint64, labels ...string) {
	s.add(prometheus.CounterValue, name, help, float64(value), labels)
}

func (s sink) addFlag(name, help string, isSet bool, labels ...string) {
	var value float64
	if isSet {
		value = 1
	}
	s.addGauge(name, help, value, labels...)
}

func (c collector) collectNode(s sink, status *api.NodeStatus) {
	s.addGauge("cuvane_info", "Always 1.", 1, "node", status.Node, "version", status.Version, "cluster_id", status.ClusterID.String())
	s.addFlag("cuvane_ready", "Whether the node is a caught-up voter that can sign.", status.IsReady)
	s.addFlag("cuvane_draining", "Whether the node hands its replicas to its operator's other nodes.", status.IsDraining)
	s.addFlag("cuvane_clock_quorum", "Whether three operators' clocks agree.", status.ClockOffsetMilliseconds != nil)
	if offset := status.ClockOffsetMilliseconds; offset != nil {
		s.addGauge("cuvane_clock_offset_seconds", "The node's clock minus the median of the operators' clocks.", float64(*offset)/1000)
	}
	s.addGauge("cuvane_certificate_expiry_timestamp_seconds", "When the API's certificate or a still valid intermediate expires.", float64(findChainExpiry(c.certificate.Load()).Unix()))
	s.addFlag("cuvane_certificate_intermediate_expired", "Whether an intermediate of the API's certificate has expired.", hasExpiredIntermediate(c.certificate.Load()))
	s.add(prometheus.CounterValue, "cuvane_gc_marking_seconds_total", "The estimated time during which the garbage collector has marked.", readHeapSample().markingSeconds, nil)
	s.addGauge("cuvane_memory_limit_bytes", "The soft limit of the Go runtime's memory.", float64(c.memoryLimit))
	for _, repeated := range c.tasks {
		s.addFlag("cuvane_task_failing", "Whether the latest run of a periodic task failed.", repeated.isFailing.Load(), "task", repeated.name)
	}
	counts := make(map[alarm.Kind]uint64)
	for _, raised := range status.Alarms {
		counts[alarm.Kind(raised.Kind)] += raised.Count
	}
	for _, kind := range alarm.Kinds {
		s.addCounter("cuvane_alarms_total", "Alarms raised.", counts[kind], "kind", string(kind))
	}
}

func (c collector) collectRequests(s sink, status *api.NodeStatus) {
	metrics := c.server.GetMetrics()
	for _, response := range metrics.Responses {
		s.addCounter("cuvane_http_responses_total", "Responses to this node's own clients.", response.Count,
			"route", response.Route, "status", strconv.Itoa(response.Status))
	}
	s.addHistogram("cuvane_payment_duration_seconds", "Time to answer a payment with its signature.", metrics.PaymentLatency)
	for stage := range coordinator.StageCount {
		s.addHistogram("cuvane_payment_stage_duration_seconds", "Time that a payment spends in each stage on its coordinator.",
			c.set.Coordinators.StageLatencies[stage].GetSnapshot(), "stage", stage.String())
	}
	s.addHistogram("cuvane_shard_input_duration_seconds", "Time from a shard's input until it is processed.", c.set.InputLatency.GetSnapshot())
	load := c.set.Intake.GetStatus()
	s.addGauge("cuvane_payments_in_flight", "Admitted payments of the shards that the node leads.", float64(load.RunningCount))
	s.addGauge("cuvane_payments_in_flight_limit", "The sum of the chains' windows, which follow the queueing delay.", float64(load.Limit))
	s.addGauge("cuvane_payments_waiting", "Payments that wait for admission.", float64(load.WaitingCount))
	s.addFlag("cuvane_overloaded", "Whether the node sheds payments.", load.IsOverloaded)
	for stage, count := range load.ShedCounts {
		s.addCounter("cuvane_shed_total", "Commands that got 429, by how far they had come.", count, "stage", intake.ShedStage(stage).String())
	}
	s.addGauge("cuvane_spare_capacity_ratio", "The part of its full rate at which background work may run.", c.set.SpareCapacity.GetFraction())
	s.addGauge("cuvane_block_interval_seconds", "The time between two blocks of payments.", load.BlockInterval.Seconds())
	s.addCounter("cuvane_signatures_total", "Signatures that the node coordinated.", status.Signatures)
	s.addCounter("cuvane_rounds_total", "Signing rounds that the node started, once for each payment in them.", status.Rounds)
	s.addCounter("cuvane_hedged_rounds_total", "Rounds started because another was slow, once for each payment in them.", status.HedgedRounds)
	counters := &c.set.Coordinators.Counters
	s.addCounter("cuvane_direct_rounds_total", "Rounds that were direct, once for each payment in them.", counters.DirectRounds.Load())
	s.addCounter("cuvane_direct_seals_total", "Payments of direct rounds whose votes were late, so that the node sealed them.", counters.DirectSeals.Load())
	s.addCounter("cuvane_direct_closes_total", "Payments of direct rounds that lacked a share, so that the node closed them.", counters.DirectCloses.Load())
	s.addCounter("cuvane_shares_total", "Signature shares that the node sent.", status.Shares)
	s.addCounter("cuvane_early_shares_total", "Signature shares that the node computed before it applied their requests.", c.set.CountEarlyShares())
	s.addCounter("cuvane_abstentions_total", "Payments from which a signer abstained in a round.", status.Abstentions)
	if pool := status.BaseStock; pool != nil {
		s.addGauge("cuvane_base_stock_bytes", "Memory of the stock for Base payments.", float64(pool.Bytes))
		s.addGauge("cuvane_base_stock_disk_bytes", "The files of the stock for Base payments.", float64(pool.DiskBytes))
		s.addCounter("cuvane_base_stock_lost_total", "Correlations in files of the stock that were missing or damaged.", uint64(pool.LostCorrelationCount))
		s.addGauge("cuvane_base_stock_max_cover_seconds", "The cover that the stock can reach within its memory and disk.", float64(pool.MaxCoverSeconds))
		s.addGauge("cuvane_base_stock_cover_seconds", "How long the stock would last at the recent peak rate.", float64(pool.CoverSeconds))
		s.addFlag("cuvane_base_stock_stalled", "Whether the stock is not being replenished.", pool.IsStalled)
		s.addFlag("cuvane_base_stock_exhausted", "Whether a shard of this node has no three signers with stock.", pool.IsExhausted)
	}
}

func (c collector) collectPeers(s sink, status *api.NodeStatus) {
	responsive := c.set.Peers.GetView().GetResponsiveOperators()
	for operator := range cluster.AllOperators.All() {
		label := strconv.Itoa(int(operator))
		s.addFlag("cuvane_operator_responsive", "Whether a node of the operator answers.", responsive.Contains(operator), "operator", label)
		s.addFlag("cuvane_operator_banned", "Whether the node has caught the operator cheating.", c.bans.Get().Contains(operator), "operator", label)
		s.addCounter("cuvane_objections_total", "Payments that the operator's objections refused.", c.set.CountObjections(operator), "operator", label)
	}
	s.addGauge("cuvane_duplicate_nodes", "Node IDs that two running processes use.", float64(len(status.DuplicateNodes)))
	for _, peer := range c.set.Peers.GetView().Peers {
		name := peer.ID.String()
		s.addGauge("cuvane_peer_latency_seconds", "The time that a connected node needs to commit an entry.", peer.Status.Latency.Seconds(), "peer", name)
		s.addGauge("cuvane_peer_health", "A connected node's health: 0 good, 1 recovering, 2 slow, 3 behind, 4 starved.", float64(peer.Status.Health), "peer", name)
		s.addGauge("cuvane_peer_capacity", "The Solana payments a second that a connected node could follow. Leading one counts as five.", float64(peer.Status.Capacity), "peer", name)
		s.addGauge("cuvane_peer_delay_seconds", "What distance, disk and lost CPU would add to a payment that a connected node leads.", peer.Status.Delay.Seconds(), "peer", name)
	}
	for _, peer := range status.Peers {
		s.addGauge("cuvane_peer_round_trip_seconds", "Round trip to a connected node.", peer.RoundTripMilliseconds/1000, "peer", peer.Node)
		s.addGauge("cuvane_nonce_pool_size", "Unused nonce commitments of a connected node.", float64(peer.NoncePoolSize), "peer", peer.Node)
	}
}

func (c collector) collectShards(s sink, status *api.NodeStatus) {
	view, stateCounts := c.set.Peers.GetView(), make(map[api.ReplicaState]int)
	for _, replica := range status.Replicas {
		stateCounts[replica.State]++
		label, details := []string{"shard", strconv.Itoa(replica.Shard)}, c.set.GetShards()[replica.Shard].GetStatus()
		s.addFlag("cuvane_shard_leading", "Whether the node leads the shard.", replica.Leader == status.Node, label...)
		s.addFlag("cuvane_shard_has_leader", "Whether the replica knows a leader.", replica.Leader != "", label...)
		s.addGauge("cuvane_shard_term", "The replica's Raft term.", float64(replica.Term), label...)
		s.addGauge("cuvane_shard_lag_entries", "Committed log entries that the replica has not applied.", float64(replica.Lag), label...)
		s.addGauge("cuvane_shard_applied_index", "The replica's last applied log index.", float64(details.Applied), label...)
		s.addGauge("cuvane_shard_archived_index", "The index up to which the latest archive run left the log empty.",
			float64(c.baseIndexes[replica.Shard].Load()), label...)
		s.addGauge("cuvane_shard_caught_up_operators", "Operators that report a caught-up replica.",
			float64(view.GetShard(cluster.Shard(replica.Shard)).CaughtUp.Len()), label...)
	}
	for _, state := range []api.ReplicaState{api.ReplicaCatchingUp, api.ReplicaVoter, api.ReplicaRemoved, api.ReplicaHalted} {
		s.addGauge("cuvane_replicas", "The node's replicas.", float64(stateCounts[state]), "state", string(state))
	}
}

func (c collector) collectStorage(s sink, status *api.NodeStatus) {
	s.addHistogram("cuvane_log_sync_duration_seconds", "Time to write and sync one group of log records.", c.store.GetSyncLatency())
	s.addGauge("cuvane_damaged_replicas", "Replicas with damage that is not repaired yet.", float64(len(status.DamagedShards)))
	s.addGauge("cuvane_damaged_archives", "Archive files that failed their latest check.", float64(status.DamagedArchiveCount))
	s.addCounter("cuvane_replica_damage_total", "Times that a replica's data was found damaged.", c.set.DamageCount.Load())
	s.addGauge("cuvane_backup_timestamp_seconds", "When the latest complete backup started, or 0.", float64(readBackupTime(c.settings)))
	s.addCounter("cuvane_scrub_bytes_total", "Bytes that the scrubber has checked.", c.scrubber.byteCount.Load())
	s.addGauge("cuvane_scrub_completed_timestamp_seconds", "When the scrubber last finished all logs and states, or 0.", float64(c.scrubber.completedAt.Load()))
	if status.DiskBytes != nil {
		s.addGauge("cuvane_data_bytes", "The size of data_dir.", float64(*status.DiskBytes))
	}
	fullSeconds := math.Inf(1)
	if status.DiskFullSeconds != nil {
		fullSeconds = float64(*status.DiskFullSeconds)
	}
	s.addGauge("cuvane_disk_full_seconds", "The time until data_dir is full at the last day's growth, or +Inf.", fullSeconds)
	dataSpace := new(unix.Statfs_t)
	if unix.Statfs(c.settings.DataDir, dataSpace) != nil {
		dataSpace = nil
	}
	for key, stat := range map[string]*unix.Statfs_t{"data_dir": dataSpace, "archive_dir": c.archiveSpace.Load()} {
		if stat != nil {
			blockSize := float64(stat.Bsize)
			available := float64(stat.Bavail) * blockSize
			if stat == dataSpace {
				available += float64(c.poolFiles.GetSize())
			}
			s.addGauge("cuvane_filesystem_available_bytes", "Free space on a directory's file system, with what the stock would give back.", available, "directory", key)
			s.addGauge("cuvane_filesystem_size_bytes", "The size of a directory's file system.", float64(stat.Blocks)*blockSize, "directory", key)
		}
	}
}

func (c collector) collectStates(s sink) {
	metrics := c.store.GetStateMetrics()
	for kind, work := range map[string]statedb.Work{"flush": metrics.Flushes, "compaction": metrics.Compactions} {
		s.addCounter("cuvane_compactions_total", "Flushes and compactions of the states.", work.Count, "kind", kind)
		s.addCounter("cuvane_compaction_bytes_total", "The input of flushes and compactions.", work.InputBytes, "kind", kind)
		s.add(prometheus.CounterValue, "cuvane_compaction_seconds_total", "The duration of flushes and compactions.", work.Duration.Seconds(), []string{"kind", kind})
	}
	s.addGauge("cuvane_index_keys", "Keys in the request index.", float64(metrics.IndexKeyCount))
	s.addHistogram("cuvane_index_read_duration_seconds", "Time that a lookup waits for one read of the request index.", metrics.IndexReads)
	s.addCounter("cuvane_index_written_bytes_total", "Bytes that merges and rebuilds have written to the request index.", metrics.IndexWrittenBytes)
}

func (c collector) collectHistory(s sink, status *api.NodeStatus) {
	s.addGauge("cuvane_history_missing_bytes", "The size of the history segments that the node has yet to copy.", float64(c.set.GetHistoryStatus().MissingSize))
	unconfirmedCount := 0
	for _, replica := range status.Replicas {
		if replica.State == api.ReplicaVoter && replica.History != api.HistoryComplete {
			unconfirmedCount++
		}
	}
	s.addGauge("cuvane_history_incomplete_replicas", "Voters whose history segments the node's store lacks, or is not known to have.", float64(unconfirmedCount))
	s.addCounter("cuvane_history_copied_bytes_total", "The size of the missing history segments that the node has obtained.", c.set.History.CopiedBytes.Load())
	s.addCounter("cuvane_history_evicted_bytes_total", "Bytes that have moved from the states to history segments.", c.set.History.EvictedBytes.Load())
	s.addGauge("cuvane_history_missing_indexes", "Indexes of history segments that the node has yet to build.", float64(c.set.GetHistoryStatus().UnindexedCount))
	s.addCounter("cuvane_history_indexed_bytes_total", "Bytes of indexes that the node has written to its history store.", c.set.History.IndexedBytes.Load())
	s.addCounter("cuvane_history_cache_misses_total", "Parts of history segments that were read from a store.", c.set.History.LoadCount.Load())
	_, missingSize := c.set.EstimateDownloads()
	s.addGauge("cuvane_checkpoint_missing_bytes", "The estimated size of the checkpoints that the node has yet to receive.", float64(missingSize))
	s.addCounter("cuvane_checkpoint_sent_bytes_total", "Bytes of checkpoints that the node has sent.", c.set.Checkpoints.SentBytes.Load())
	s.addCounter("cuvane_checkpoint_received_bytes_total", "Bytes of checkpoints that the node has received.", c.set.Checkpoints.ReceivedBytes.Load())
}
