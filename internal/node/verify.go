package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/storage"
)

var verifyRequest = requestKind{"verify", ".verify-", ".verified-"}

// VerifyData checks every checksum of a running or stopped node's logs, states, segments and archives, at full speed.
// It returns a description of each damaged part.
func VerifyData(ctx context.Context, settings *config.Node, logger *slog.Logger) (findings []string, err error) {
	return VerifySelectedData(ctx, settings, logger, nil)
}

// VerifySelectedData is VerifyData with a storefs.Pass.Selection, which a running node ignores.
func VerifySelectedData(ctx context.Context, settings *config.Node, logger *slog.Logger, selection map[string]bool) (findings []string, err error) {
	keyring, err := settings.LoadKeyring()
	if err != nil {
		return nil, err
	}
	manifest := keyring.Credentials.Manifests.GetFirst()
	return verifyRequest.submit(ctx, settings, func() (*requestReport, error) { return verifyStoppedNode(ctx, settings, manifest, logger, selection) })
}

func verifyStoppedNode(ctx context.Context, settings *config.Node, manifest *cluster.Manifest, logger *slog.Logger, selection map[string]bool) (*requestReport, error) {
	segments, err := OpenOfflineHistory(manifest, settings.GetHistoryURL())
	if err != nil {
		return nil, err
	}
	store, err := openConfiguredStore(settings, manifest, storage.Options{Mode: storage.OpenExisting, Logger: logger})
	if err != nil {
		return nil, err
	}
	verifier := newScrubber(store, settings, slog.New(slog.DiscardHandler), newHistoryGetter(store, segments))
	verifier.selection = selection
	report := verifier.buildReport(ctx)
	return report, store.Close()
}

func (s *scrubber) buildReport(ctx context.Context) *requestReport {
	report := new(requestReport)
	var errs []error
	for _, v := range s.verifications {
		pass := v.progress.NewFullPass(func(int) error { return ctx.Err() })
		pass.Selection = s.selection
		found, err := v.verify(pass)
		v.hasFailed.CompareAndSwap(false, len(found) > 0)
		for _, damage := range found {
			report.Findings = append(report.Findings, damage.String())
		}
		errs = append(errs, err)
	}
	if err := errors.Join(errs...); err != nil {
		report.Error = fmt.Sprint("the verification did not finish: ", err)
	}
	return report
}
