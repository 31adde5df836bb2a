package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/replica"
	"github.com/cuvane/cuvane/internal/node/storage"
	"github.com/cuvane/cuvane/internal/node/storage/archive"
)

const (
	replayFlushCount = 4096
	replayBatchSize  = 64
)

// Replay selects the archived log to replay.
type Replay struct {
	Manifest  *cluster.Manifest
	Directory string
	Shard     cluster.Shard
	// If Business is set, the result has the head of its history, up to EventLimit events.
	Business   string
	EventLimit uint64
}

// ReplayResult describes a shard after its last archived entry.
type ReplayResult struct {
	Shard cluster.Shard `json:"shard"`
	// Index and Hash are those of the hash chain over all entries and verdicts, which each replica keeps.
	Index uint64   `json:"index"`
	Hash  api.Hash `json:"hash"`
	// SealedCount payments were sealed, each with a valid signature by its agent.
	SealedCount  uint64        `json:"sealed_payments"`
	BusinessHead api.AuditHead `json:"business_head,omitzero"`
	// ExportedCount is the number of events in the export of CompareWithArchive, of which BusinessHead covers the first.
	ExportedCount uint64 `json:"exported_events,omitzero"`
	// HasEvents says that some command took effect, as none does under another cluster's manifest.
	HasEvents bool `json:"-"`
}

// Run applies the archived entries, from index 1, to an empty ledger in a temporary directory. So it
// derives every verdict again from the signed requests. It also verifies the agent's signature on each
// sealed payment, which an export does not hold.
func (r Replay) Run(ctx context.Context) (_ *ReplayResult, err error) {
	if r.Manifest.Epoch > 0 {
		return nil, fmt.Errorf("the manifest is of key epoch %d: a replay starts with the cluster's first manifest", r.Manifest.Epoch)
	}
	directory, err := os.MkdirTemp("", "cuvane-replay-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	store, err := storage.Open(storage.Options{DataDir: filepath.Join(directory, "data"), AnchorFile: filepath.Join(directory, "anchor")})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	_, diskState, err := store.OpenShard(r.Shard)
	if err != nil {
		return nil, err
	}
	observer := &replayer{Replay: r, clusterID: r.Manifest.ComputeClusterID(), result: ReplayResult{Shard: r.Shard}}
	observer.ledger, err = ledger.Open(ledger.Config{
		Manifest: r.Manifest, Shard: r.Shard, State: diskState, Chains: newChains(r.Manifest), Observer: observer,
		CacheBudget: state.NewCacheBudget(64 << 20),
	})
	if err == nil {
		err = observer.applyArchives(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("shard %d: %w", r.Shard, err)
	}
	return &observer.result, nil
}

// replayer implements ledger.Observer.
type replayer struct {
	Replay
	clusterID cluster.ID
	ledger    *ledger.Ledger
	result    ReplayResult
	// sealed holds the requests whose signatures are not verified yet.
	sealed []*logformat.Request
}

func (r *replayer) applyArchives(ctx context.Context) error {
	for entry, err := range archive.ReadEntries(vfs.Default, r.clusterID, r.Shard, 1, r.Directory) {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		err = r.ledger.Apply(entry.Index, replica.GetPayload(entry))
		if err == nil && r.ledger.GetDirtyCount() >= replayFlushCount {
			err = r.ledger.Flush()
		}
		if err == nil && len(r.sealed) >= replayBatchSize {
			err = r.verifySealed()
		}
		if err != nil {
			return err
		}
	}
	head := r.ledger.GetHead()
	r.result.Index, r.result.Hash = head.Index, head.Hash
	return r.verifySealed()
}

func (r *replayer) verifySealed() error {
	for i, isValid := range logformat.VerifyRequests(r.clusterID, r.sealed) {
		if request := r.sealed[i]; !isValid {
			return fmt.Errorf("payment %s/%s/%s was sealed, but key %s did not sign it", request.Business, request.Wallet, request.RequestID, request.Key)
		}
	}
	r.result.SealedCount += uint64(len(r.sealed))
	r.sealed = r.sealed[:0]
	return nil
}

func (r *replayer) HandlePayment(payment *ledger.Payment) {
	// A pinned payment can be charged at its end, without a seal.
	isChargedWithoutSeal := payment.Seal == nil && payment.Record.Signers != 0
	//guard:reject I1 TestReplayVerifiesTheRequestOfEachChargedPaymentOnce
	if payment.Phase == record.PhaseSealed || isChargedWithoutSeal {
		r.sealed = append(r.sealed, payment.Evaluation.Request)
	}
}

func (r *replayer) HandleEvent(business string) {
	r.result.HasEvents = true
	if business == r.Business && r.result.BusinessHead.Count < r.EventLimit {
		r.result.BusinessHead = r.ledger.GetAuditHead(business)
	}
}

func (*replayer) AwaitsRequest(*[64]byte) bool            { return false }
func (*replayer) HandleOutcome(*[64]byte, ledger.Outcome) {}
func (*replayer) HandleKeyBatch(*ledger.KeyBatch)         {}
func (*replayer) HandleTopic(ledger.Topic)                {}
func (*replayer) HandleCheckpoint(logformat.Checkpoint)   {}

// CompareWithArchive verifies the export at exportPath, replays its business's shard from directory,
// and checks that the replay gives all the export's events or, if acceptsPrefix is set, its first ones.
func CompareWithArchive(ctx context.Context, manifest *cluster.Manifest, exportPath, directory string, acceptsPrefix bool) (*ReplayResult, error) {
	summary, err := VerifyFile(manifest, exportPath, nil)
	if err != nil {
		return nil, err
	}
	if summary.Range != nil {
		return nil, fmt.Errorf("%s has only a range of the history, but a replay needs an export without --since and --until", exportPath)
	}
	result, err := Replay{manifest, directory, manifest.LocateShard(summary.Business), summary.Business, summary.Head.Count}.Run(ctx)
	if err != nil {
		return nil, err
	}
	replayed, exported := result.BusinessHead, summary.Head
	if replayed.Count == 0 {
		return nil, fmt.Errorf("the archive of shard %d has no event of business %q", result.Shard, summary.Business)
	}
	var lastTime time.Time
	if result.ExportedCount = exported.Count; replayed.Count < exported.Count {
		_, err = VerifyFile(manifest, exportPath, func(event *api.Event, head api.AuditHead) error {
			if head.Count == replayed.Count {
				exported, lastTime = head, event.Time
			}
			return nil
		})
	}
	if err == nil && replayed != exported {
		err = fmt.Errorf("after %d events the archive has hash %s, but the export has %s", replayed.Count, replayed.Hash, exported.Hash)
	}
	if err == nil && replayed.Count < result.ExportedCount && !acceptsPrefix {
		err = fmt.Errorf("the archive of shard %d has only the first %d of the export's %d events, until %s: add the later files, "+
			"which nodes write after log_retention, or pass --accept-prefix", result.Shard, replayed.Count, result.ExportedCount, lastTime.Format(time.RFC3339))
	}
	return result, err
}
