package node

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/history"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/storage"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

var verifyRequest = requestKind{"verify", ".verify-", ".verified-"}

// VerifyData checks every checksum of a running or stopped node's logs, states, segments and archives, at full speed.
// It returns a description of each damaged part.
func VerifyData(ctx context.Context, settings *config.Node, logger *slog.Logger) (findings []string, err error) {
	keyring, err := settings.LoadKeyring()
	if err != nil {
		return nil, err
	}
	manifest := keyring.Credentials.Manifests.GetFirst()
	return verifyRequest.submit(ctx, settings, func() (*requestReport, error) { return verifyStoppedNode(ctx, settings, manifest, logger) })
}

func verifyStoppedNode(ctx context.Context, settings *config.Node, manifest *cluster.Manifest, logger *slog.Logger) (*requestReport, error) {
	segments, err := OpenOfflineHistory(manifest, settings.GetHistoryURL())
	if err != nil {
		return nil, err
	}
	store, err := openConfiguredStore(settings, manifest, storage.Options{Mode: storage.OpenExisting, Logger: logger})
	if err != nil {
		return nil, err
	}
	verifier := newScrubber(store, settings, slog.New(slog.DiscardHandler), func(id cluster.Shard) *history.State {
		_, state, _ := store.OpenShard(id) // It cannot fail for a stored shard.
		return segments.OpenBlocking(id, state)
	})
	report := verifier.buildReport(ctx)
	return report, store.Close()
}

func (s *scrubber) buildReport(ctx context.Context) *requestReport {
	report := new(requestReport)
	for _, verify := range []verification{s.verifyShards, s.verifySegments, s.verifyArchives} {
		found, err := verify(storefs.Pass{Pace: func(int) error { return ctx.Err() }})
		for _, damage := range found {
			report.Findings = append(report.Findings, damage.String())
		}
		if err != nil {
			report.Error = fmt.Sprint("the verification did not finish: ", err)
		}
	}
	return report
}
