package relay

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/cuvane/cuvane/api"
)

func (f *fixture) expectPreflightError(expectedText string) {
	f.Helper()
	if _, err := f.requestPreflight("next", 1); err == nil || !strings.Contains(err.Error(), expectedText) {
		f.Errorf("the preflight gives %v, expected an error with %q", err, expectedText)
	}
}

func TestPreflightFailsWhileNothingCanBeSent(t *testing.T) {
	runOnBothChains(t, func(f *fixture) {
		f.interceptCalls(func(method string, _ []any) any {
			return map[string]any{"sendTransaction": rpcError{-32005, "Node is unhealthy"}, "eth_sendRawTransaction": rpcError{-32000, "txpool is full"}}[method]
		})
		f.acceptPayments(1)
		f.tryAdvancing(1)
		f.outage.startedAt = f.outage.startedAt.Add(-minOutageDuration)
		f.tryAdvancing(1)
		f.expectPreflightError("cannot send payments now")
		f.restoreServer()
		f.advanceNow()
		must(f.requestPreflight("next", 1))
	})
}

func TestPreflightFailsWhileTheNextNonceWaitsForABlock(t *testing.T) {
	f := newFixture(t, api.ChainBase)
	f.isDropping.Store(true)
	f.acceptPayments(1)
	f.advanceNow()
	f.broadcaster.(*baseBroadcaster).batches[0].nextAt = time.Now().Add(-maxBlockWait)
	f.advanceNow()
	f.outage.startedAt = f.outage.startedAt.Add(-minOutageDuration)
	f.expectPreflightError("in no block")
}

func TestPreflightFailsWithAServerThatIsBehind(t *testing.T) {
	runOnBothChains(t, func(f *fixture) {
		blockTime := time.Now().Add(-2 * time.Minute).Unix()
		f.interceptCalls(func(method string, _ []any) any {
			return map[string]any{"getBlockTime": blockTime, "eth_getBlockByNumber": object{"timestamp": hexutil.Uint64(blockTime)}}[method]
		})
		f.expectPreflightError("no newer one has followed")
		if f.chain == api.ChainSolana {
			f.interceptCalls(func(method string, _ []any) any {
				return map[string]any{"getHealth": rpcError{-32005, "Node is behind"}}[method]
			})
			f.expectPreflightError("Node is behind")
		}
	})
}

func TestOldBlockPassesOnlyWhileTheChainAdvances(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tracker headTracker
		start := time.Now().Add(-time.Hour)
		for index, step := range []struct {
			delay, blockTime time.Duration
			isAccepted       bool
		}{
			{0, 0, false}, {time.Second, time.Minute, true}, {time.Second, 0, false}, {time.Second, time.Minute, true},
			{maxBaseHeadAge, time.Minute, false}, {time.Hour, 2 * time.Minute, false},
		} {
			time.Sleep(step.delay)
			if err := tracker.checkHead(start.Add(step.blockTime), maxBaseHeadAge); (err == nil) != step.isAccepted {
				t.Errorf("step %d gives %v, expected isAccepted = %t", index, err, step.isAccepted)
			}
		}
	})
}

func TestHungCallsDelayNoOtherSolanaPayment(t *testing.T) {
	f := newFixture(t, api.ChainSolana)
	f.isDropping.Store(true)
	f.acceptPayments(1)
	f.advanceNow()
	f.isDropping.Store(false)
	var hungCount atomic.Int64
	var steps sync.WaitGroup
	hung, release := make(chan struct{}), make(chan struct{})
	f.interceptCalls(func(method string, _ []any) any {
		if slices.Contains([]string{"sendTransaction", "getSignatureStatuses"}, method) && hungCount.Add(1) <= 2 {
			hung <- struct{}{}
			<-release
		}
		return nil
	})
	f.makeRetriesDue()
	steps.Go(func() { _ = f.broadcaster.advanceDeliveries(f.Context()) })
	<-hung
	<-hung
	must(f.acceptDelivery(f.signPayment("other", 10)))
	must(0, f.broadcaster.advanceDeliveries(f.Context()))
	f.expectPayeeBalance(10)
	close(release)
	steps.Wait()
}

func TestStepStartsWhileAnEarlierOneRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var runningCount atomic.Int64
		go repeatStep(ctx, api.ChainSolana, pollInterval, 3, func(ctx context.Context) error {
			runningCount.Add(1)
			<-ctx.Done()
			return nil
		})
		if time.Sleep(callTimeout); runningCount.Load() != 3 {
			t.Errorf("%d steps run, expected 3", runningCount.Load())
		}
	})
}

func TestPriorityFeeIgnoresTheRelaysOwnBids(t *testing.T) {
	f := newFixture(t, api.ChainSolana)
	f.interceptCalls(func(method string, parameters []any) any {
		if method == "getRecentPrioritizationFees" && len(parameters[0].([]any)) > 0 {
			return []object{{"prioritizationFee": 1e6}}
		}
		return nil
	})
	if price := must(f.requestPreflight("order", 1)).ComputeUnitPrice; price != minComputeUnitPrice {
		t.Errorf("the price is %d, expected %d", price, minComputeUnitPrice)
	}
}

func TestOnlyAVerdictOnASolanaTransactionIsNoOutage(t *testing.T) {
	for code, isOutage := range map[int]bool{-32603: true, -32601: true, -32002: false, -32602: false} {
		t.Run(fmt.Sprint(code), func(t *testing.T) {
			f := newFixture(t, api.ChainSolana)
			f.interceptCalls(func(method string, _ []any) any {
				return map[string]any{"sendTransaction": rpcError{code, "injected"}}[method]
			})
			f.acceptPayments(1)
			f.tryAdvancing(1)
			f.outage.startedAt = f.outage.startedAt.Add(-minOutageDuration)
			f.tryAdvancing(1)
			if _, err := f.requestPreflight("next", 1); (err != nil) != isOutage {
				t.Errorf("the preflight gives %v, expected a failure: %t", err, isOutage)
			}
		})
	}
}

func TestServerFaultEndsNoHold(t *testing.T) {
	f := newFixture(t, api.ChainSolana)
	f.interceptCalls(func(method string, _ []any) any {
		return map[string]any{"sendTransaction": rpcError{-32005, "Node is unhealthy"}}[method]
	})
	must(f.acceptDelivery(f.signPayment("first", 60*api.Dollar)))
	f.tryAdvancing(2 * minRejectionCount)
	f.restoreServer()
	f.reportOutage(nil)
	f.expectCode(api.ProblemOverloaded, getProblemCode(f.requestPreflight("second", 60*api.Dollar)))
}
