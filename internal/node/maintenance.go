package node

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/internal/lib/ctxtime"
)

const (
	// taskStallTimeout is the time without progress after which a running task counts as failing.
	taskStallTimeout = 5 * time.Second
	// taskStopTimeout bounds a shutdown's wait for the running tasks.
	taskStopTimeout = time.Second
	// mergeCheckInterval is the period at which a merge of the index that waits for free space is tried again.
	mergeCheckInterval = 5 * time.Second
)

// A task is periodic work that no payment depends on, so its failure does not stop the node.
type task struct {
	name     string
	interval time.Duration
	run      func(context.Context) error
	// getStall is set if a run may take long. It returns the time since the run's last progress.
	getStall func() time.Duration
	// isFailing says that the latest run has returned an error, or is stalled.
	isFailing atomic.Bool
}

// reportNoStall is the getStall of a task whose runs may take any time.
func reportNoStall() time.Duration { return 0 }

func (n *Node) listTasks() []*task {
	tasks := []*task{
		{name: "heap", interval: heapTuningInterval, run: n.newHeapTuner()},
		{name: "drain_marker", interval: drainPollInterval, run: func(context.Context) error { return n.readDrainMarker() }},
		{name: "certificate", interval: certificatePollInterval, run: n.runCertificateTask},
		{name: "key_files", interval: keyFilePollInterval, run: n.loadNewKeyFiles, getStall: reportNoStall},
		{name: "leaving_replicas", interval: archiveCheckInterval, run: n.retirements.getFailure},
		{name: "index_merge", interval: mergeCheckInterval, run: func(context.Context) error { return n.store.ResumeMerges() }},
		{name: "history", interval: historyCheckInterval, run: n.checkHistory},
		{name: "base_stock", interval: poolFilesInterval, run: n.poolFiles.Maintain, getStall: reportNoStall},
		{name: "disk_forecast", interval: forecastInterval, run: n.sampleFreeSpace},
		{
			name: "archive", interval: n.settings.GetLogRetention() / archiveRunsPerRetention, run: n.archiveOldEntries,
			getStall: func() time.Duration { return n.store.GetArchiveStall(n.settings.GetArchiveDir()) },
		},
		verifyRequest.newTask(n.settings.AnchorFile, n.scrubber.buildReport),
		n.newBackupTask(),
		n.newConfigTask(),
		n.newApprovalsTask(),
	}
	tasks = append(tasks, n.scrubber.listTasks()...)
	if n.settings.ArchiveDir != "" {
		tasks = append(tasks, n.newArchiveCheckTask())
	}
	return tasks
}

// startTasks returns a function that stops the tasks and waits up to taskStopTimeout for them.
func (n *Node) startTasks() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	for _, repeated := range n.tasks {
		running.Go(func() { n.repeatTask(ctx, repeated) })
	}
	return func() {
		cancel()
		stopped := make(chan struct{})
		go func() {
			running.Wait()
			close(stopped)
		}()
		select {
		case <-stopped:
		case <-time.After(taskStopTimeout):
		}
	}
}

func (n *Node) repeatTask(ctx context.Context, repeated *task) {
	for {
		if ctxtime.Sleep(ctx, repeated.interval) != nil {
			return
		}
		startedAt, getStall := time.Now(), repeated.getStall
		if getStall == nil {
			getStall = func() time.Duration { return time.Since(startedAt) }
		}
		var runErr error // It bypasses awaitResult, because it may itself wrap errStalled.
		finished := startOperation(func() error {
			runErr = repeated.run(ctx)
			return nil
		})
		if stallErr := awaitResult(finished, getStall, taskStallTimeout); stallErr != nil {
			n.recordTaskResult(repeated, stallErr)
			<-finished //nolint:errcheck // The operation always returns nil.
		}
		n.recordTaskResult(repeated, runErr)
	}
}

// recordTaskResult logs only the first of consecutive failures.
func (n *Node) recordTaskResult(repeated *task, err error) {
	if wasFailing := repeated.isFailing.Swap(err != nil); err != nil && !wasFailing {
		n.logger.Error("a periodic task failed and will be repeated", "task", repeated.name, "error", err)
	}
}
