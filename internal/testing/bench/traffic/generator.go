// Package traffic plays the clients of a workload: it creates the businesses and wallets, sends the
// scheduled payments, approvals and policy edits, and records all of it in a history.
package traffic

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/testing/bench/faults"
	"github.com/cuvane/cuvane/internal/testing/bench/loadclient"
	"github.com/cuvane/cuvane/internal/testing/history"
	"github.com/cuvane/cuvane/internal/testing/workload"
)

const (
	// callTimeout is when a client gives up on a call. It exceeds transactionLifetime.
	callTimeout      = time.Minute
	progressInterval = 5 * time.Second
	overloadBackoff  = 100 * time.Millisecond
	maxErrorCount    = 10
)

// Config configures a Generator.
type Config struct {
	Population  *workload.Population
	Client      *loadclient.Client
	PlatformKey *loadclient.Key
	// SDKClients, if there are any, send the scheduled payments. The businesses are dealt out among them.
	SDKClients []*client.Client
	// BusinessSuffix ends each business ID, so that runs on one cluster do not collide.
	BusinessSuffix string
	// ClockOffset is how far the history's client time is ahead of the machine's.
	ClockOffset time.Duration
	Logger      *slog.Logger
}

// Generator runs one part of a workload. Call SetUp, Run, Drain and Resolve in that order.
type Generator struct {
	Config
	// History and Samples are complete once Resolve returns.
	History *history.History
	Samples *Samples

	workload *workload.Workload
	baseTime time.Time
	// The indexes of businesses and wallets are those of the Population and of the History.
	businesses []business
	wallets    []wallet

	// followUps counts the approvals and edits in progress.
	followUps    sync.WaitGroup
	shed         paymentSet
	replacements replacementTable

	errorMutex sync.Mutex // Guards the fields below.
	errors     []error
	// unknownOutcomes counts by cause.
	unknownOutcomes map[string]int
}

type business struct {
	index           int
	name            string
	shard           cluster.Shard
	admin, approver loadclient.Key
	firstPolicy     *api.BusinessPolicy
	editor          *editor
	finalBudget     api.Budget
}

type wallet struct {
	name, path  string
	business    *business
	address     api.Address
	agent       loadclient.Key
	firstPolicy *api.WalletPolicy
	editor      *editor
	sdkWallet   *client.Wallet
	isUsed      bool
	finalSigned api.Amount
	// These are the token accounts of a Solana wallet and of its first payees.
	account       chain.Account
	payeeAccounts []chain.Account
}

// New returns a generator, or an error if it cannot build payments for the workload's chain.
func New(config Config) (*Generator, error) {
	w := config.Population.Workload
	if chainAdapters[w.Chain] == nil {
		return nil, fmt.Errorf("chain is %q, which the load generator does not support", w.Chain)
	}
	return &Generator{Config: config, History: history.New(), workload: w, baseTime: time.Now(), unknownOutcomes: map[string]int{}}, nil
}

// ConvertTime returns the history's client time for t. Unlike the wall clock, it never steps.
func (g *Generator) ConvertTime(t time.Time) history.Time {
	return history.Time(g.baseTime.UnixNano()).Add(g.ClockOffset + t.Sub(g.baseTime))
}

func (g *Generator) getTime() history.Time { return g.ConvertTime(time.Now()) }

// reportError notes a fault of the cluster that the history cannot express, such as a malformed response.
func (g *Generator) reportError(err error) {
	g.errorMutex.Lock()
	defer g.errorMutex.Unlock()
	if len(g.errors) < maxErrorCount && !errors.Is(err, context.Canceled) {
		g.Logger.Error(err.Error())
		g.errors = append(g.errors, err)
	}
}

// ListErrors returns the first few faults of the cluster that are not in the history.
func (g *Generator) ListErrors() []error { return g.errors }

// callUntilAdmitted repeats a call while the cluster answers 429, within the call's timeout.
func (g *Generator) callUntilAdmitted(ctx context.Context, call loadclient.Call) (loadclient.Response, error) {
	for deadline := time.Now().Add(call.Timeout); ; {
		response, err := g.Client.Do(ctx, call)
		if err != nil || response.Status != http.StatusTooManyRequests {
			return response, err
		}
		if time.Now().After(deadline) {
			return response, fmt.Errorf("%s %s: %w", call.Method, call.Target, response.ParseProblem())
		}
		if err := faults.SleepUntil(ctx, time.Now().Add(overloadBackoff)); err != nil {
			return response, err
		}
	}
}

// callJSON makes a call that must succeed. It encodes request unless that is nil, and decodes into result.
func (g *Generator) callJSON(ctx context.Context, call loadclient.Call, request, result any) (err error) {
	if request != nil {
		if call.Body, err = api.Encode(request); err != nil {
			return err
		}
	}
	response, err := g.callUntilAdmitted(ctx, call)
	if err != nil {
		return err
	}
	if response.Status != http.StatusOK {
		return fmt.Errorf("%s %s: %w", call.Method, call.Target, response.ParseProblem())
	}
	if err := json.Unmarshal(response.Body, result); err != nil {
		return fmt.Errorf("%s %s: malformed response: %w", call.Method, call.Target, err)
	}
	return nil
}

// runTasks runs tasks 0 to taskCount-1 on workerCount goroutines, stops at the first error, and logs its
// progress. Each task returns how many of totalCount items it completed.
func (g *Generator) runTasks(ctx context.Context, activity string, totalCount, taskCount, workerCount int, run func(context.Context, int) (int, error)) error {
	started := time.Now()
	var nextTask, doneCount atomic.Int64
	defer logPeriodically(2*time.Second, func() { g.Logger.Info(activity, "done", doneCount.Load(), "total", totalCount) })()
	group, ctx := errgroup.WithContext(ctx)
	for range min(workerCount, taskCount) {
		group.Go(func() error {
			for task := int(nextTask.Add(1)) - 1; task < taskCount && ctx.Err() == nil; task = int(nextTask.Add(1)) - 1 {
				count, err := run(ctx, task)
				if err != nil {
					return fmt.Errorf("%s: %w", activity, err)
				}
				doneCount.Add(int64(count))
			}
			return ctx.Err()
		})
	}
	if err := group.Wait(); err != nil || taskCount == 0 {
		return err
	}
	g.Logger.Info(activity, "done", totalCount, "total", totalCount, "elapsed", time.Since(started).Round(time.Millisecond))
	return nil
}

// logPeriodically calls log at each interval until the returned function is called.
func logPeriodically(interval time.Duration, log func()) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		for faults.SleepUntil(ctx, time.Now().Add(interval)) == nil {
			log()
		}
	}()
	return cancel
}
