package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/storage"
)

const (
	requestPollInterval = 200 * time.Millisecond
	// restartTimeout is how long a command leaves the store to a node that has stopped, and that its supervisor may start again.
	restartTimeout = 30 * time.Second
)

// A requestKind is work on the store that a command asks of a running node, which holds the store's lock. The command creates a
// request file beside the anchor file. The node replaces that by a report, unless the command has withdrawn it.
type requestKind struct{ name, requestInfix, reportInfix string }

// A requestReport is the result of one request.
type requestReport struct {
	Findings []string `json:"findings"`
	// Error says why the work did not finish, or is empty.
	Error string `json:"error"`
}

// submit returns the findings of runOffline or, while that returns storage.ErrLocked, those of the running node.
func (k requestKind) submit(ctx context.Context, settings *config.Node, runOffline func() (*requestReport, error)) (findings []string, err error) {
	// Such a node would never answer the request, and opening its store would upgrade that for good.
	if storage.NeedsUpgrade(settings.DataDir) {
		return nil, fmt.Errorf("data_dir = %q has the format of an earlier release: upgrade the node and start it, then run %s again", settings.DataDir, k.name)
	}
	id := rand.Text()
	requestPath, reportPath := settings.AnchorFile+k.requestInfix+id, settings.AnchorFile+k.reportInfix+id
	defer os.Remove(reportPath)
	defer os.Remove(requestPath)
	var report *requestReport
	for lockedAt := (time.Time{}); report == nil && err == nil; {
		if time.Since(lockedAt) >= restartTimeout {
			if report, err = runOffline(); !errors.Is(err, storage.ErrLocked) {
				break
			}
			if lockedAt.IsZero() {
				if err := os.WriteFile(requestPath, nil, 0o644); err != nil {
					return nil, err
				}
			}
			lockedAt = time.Now()
		} else if storage.IsLocked(settings.AnchorFile) {
			lockedAt = time.Now()
		}
		time.Sleep(requestPollInterval)
		report, err = readReport(reportPath)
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

// readReport returns nil if the file does not exist yet.
func readReport(path string) (report *requestReport, err error) {
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &report)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return report, err
}

// newTask returns the task that answers each request with the result of run.
func (k requestKind) newTask(anchorFile string, run func(context.Context) *requestReport) *task {
	return &task{name: k.name, interval: requestPollInterval, getStall: reportNoStall, run: func(ctx context.Context) error {
		ids, err := k.listRequests(anchorFile)
		for _, id := range ids {
			encoded, _ := json.Marshal(run(ctx)) // Strings always have an encoding.
			if removeErr := os.Remove(anchorFile + k.requestInfix + id); !errors.Is(removeErr, fs.ErrNotExist) {
				err = errors.Join(err, removeErr, writeFileDurably(anchorFile+k.reportInfix+id, encoded))
			}
		}
		return err
	}}
}

func (k requestKind) listRequests(anchorFile string) (ids []string, err error) {
	entries, err := os.ReadDir(filepath.Dir(anchorFile))
	for _, entry := range entries {
		if id, isRequest := strings.CutPrefix(entry.Name(), filepath.Base(anchorFile)+k.requestInfix); isRequest {
			ids = append(ids, id)
		}
	}
	return ids, err
}

func (k requestKind) withdrawAll(anchorFile string) error {
	ids, err := k.listRequests(anchorFile)
	for _, id := range ids {
		err = errors.Join(err, os.RemoveAll(anchorFile+k.requestInfix+id))
	}
	return err
}
