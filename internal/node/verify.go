package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/history"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/storage"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

// A running node holds the lock of its data, so VerifyData asks it to do the work. The command creates a request file beside
// the anchor file. The node replaces that by a report, unless the command has withdrawn it.
const (
	verifyRequestInfix = ".verify-"
	verifyReportInfix  = ".verified-"
	verifyPollInterval = 200 * time.Millisecond
)

// A verifyReport is the result of one verification.
type verifyReport struct {
	Findings []string `json:"findings"`
	// Error says why the verification did not finish, or is empty.
	Error string `json:"error"`
}

// VerifyData checks every checksum of a running or stopped node's logs, states, segments and archives, at full speed.
// It returns a description of each damaged part.
func VerifyData(ctx context.Context, settings *config.Node, logger *slog.Logger) (findings []string, err error) {
	keyring, err := settings.LoadKeyring()
	if err != nil {
		return nil, err
	}
	manifest := keyring.Credentials.Manifests.GetFirst()
	// Such a node would never answer the request, and opening its store would upgrade that for good.
	if storage.NeedsUpgrade(settings.DataDir) {
		return nil, fmt.Errorf("data_dir = %q has the format of an earlier release: upgrade the node and start it, then run verify again", settings.DataDir)
	}
	id := rand.Text()
	requestPath, reportPath := settings.AnchorFile+verifyRequestInfix+id, settings.AnchorFile+verifyReportInfix+id
	defer os.Remove(reportPath)
	defer os.Remove(requestPath)
	var report *verifyReport
	for isRequested := false; report == nil && err == nil; isRequested = true {
		if report, err = verifyStoppedNode(ctx, settings, manifest, logger); !errors.Is(err, storage.ErrLocked) {
			break
		}
		if !isRequested {
			if err := os.WriteFile(requestPath, nil, 0o644); err != nil {
				return nil, err
			}
		}
		time.Sleep(verifyPollInterval)
		report, err = readVerifyReport(reportPath)
		err = cmp.Or(err, ctx.Err())
	}
	if err != nil {
		return nil, err
	}
	if report.Error != "" {
		err = errors.New(report.Error)
	}
	return report.Findings, err
}

func verifyStoppedNode(ctx context.Context, settings *config.Node, manifest *cluster.Manifest, logger *slog.Logger) (*verifyReport, error) {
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

// readVerifyReport returns nil if the file does not exist yet.
func readVerifyReport(path string) (report *verifyReport, err error) {
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &report)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return report, err
}

func (s *scrubber) buildReport(ctx context.Context) *verifyReport {
	report := new(verifyReport)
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

// answerRequests serves the calls of VerifyData.
func (s *scrubber) answerRequests(ctx context.Context) error {
	anchorFile := s.settings.AnchorFile
	entries, err := os.ReadDir(filepath.Dir(anchorFile))
	for _, entry := range entries {
		if id, isRequest := strings.CutPrefix(entry.Name(), filepath.Base(anchorFile)+verifyRequestInfix); isRequest {
			encoded, _ := json.Marshal(s.buildReport(ctx)) // Strings always have an encoding.
			if removeErr := os.Remove(anchorFile + verifyRequestInfix + id); !errors.Is(removeErr, fs.ErrNotExist) {
				err = errors.Join(err, removeErr, writeFileDurably(anchorFile+verifyReportInfix+id, encoded))
			}
		}
	}
	return err
}
