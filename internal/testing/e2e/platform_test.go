package e2e

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/operator/health"
)

// A restrictionPhase lasts from the acknowledgement of one change to the start of the next.
type restrictionPhase struct {
	// expectedCode is empty if payments must be signed.
	expectedCode api.ReasonCode
	// checkedCounts holds each shard's number of payments that started and ended within the phase.
	checkedCounts [shardCount]atomic.Int64
}

// payThroughPhases pays from shard's wallet until isStopped, and returns the usage that it caused.
func (f *fixture) payThroughPhases(shard int, current *atomic.Pointer[restrictionPhase], isStopped *atomic.Bool) (usage api.Usage) {
	for number := 0; !isStopped.Load(); number++ {
		phase := current.Load()
		_, err := f.wallets[shard].Pay(f.Context(), fmt.Sprint("order-", number), newIntent(api.Dollar), builder)
		var code api.ReasonCode
		switch refusal, isRefused := errors.AsType[*client.RefusedError](err); {
		case isRefused:
			code, usage.RefusedCount = refusal.Code, usage.RefusedCount+1
		case err == nil:
			usage.SignedCount++
		default:
			f.Errorf("payment %d of shard %d failed: %v", number, shard, err)
			return usage
		}
		if phase != nil && phase == current.Load() {
			if phase.checkedCounts[shard].Add(1); code != phase.expectedCode {
				f.Errorf("payment %d of shard %d has reason %q, expected %q", number, shard, code, phase.expectedCode)
			}
		}
	}
	return usage
}

func TestRestrictionsHoldUnderLoadAndFaults(t *testing.T) {
	f, ctx := startFixture(t, devcluster.Options{}), t.Context()
	var current atomic.Pointer[restrictionPhase]
	var isStopped atomic.Bool
	var payers sync.WaitGroup
	var expectedUsage [shardCount]api.Usage
	for shard := range shardCount {
		payers.Go(func() { expectedUsage[shard] = f.payThroughPhases(shard, &current, &isStopped) })
	}
	stopPayers := func() {
		isStopped.Store(true)
		payers.Wait()
	}
	defer stopPayers()
	runPhase := func(expectedCode api.ReasonCode, change func() error, injectFault func()) {
		current.Store(nil)
		phase, results := &restrictionPhase{expectedCode: expectedCode}, make(chan error, 1)
		go func() {
			err := change()
			current.Store(phase)
			results <- err
		}()
		injectFault()
		f.check(<-results)
		for shard := range shardCount {
			startCount := phase.checkedCounts[shard].Load()
			f.waitUntil("payments have followed the change and the fault", func() bool { return t.Failed() || phase.checkedCounts[shard].Load() > startCount+10 })
		}
	}
	changeAllBusinesses := func(change func(business string) error) func() error {
		return func() (err error) {
			for _, business := range f.businesses {
				err = errors.Join(err, change(business))
			}
			return err
		}
	}
	payees := []api.Address{payee}
	for range 3 * api.MaxDeniedPayeesPerChange {
		payees = append(payees, api.Address{Chain: api.ChainSolana, Bytes: must(builder.GetBlockhash(ctx))})
	}
	suspendAll := changeAllBusinesses(func(business string) error { return f.platform.SuspendBusiness(ctx, business, "") })

	runPhase(api.ReasonPayeeDenied, func() error { return f.platform.ReplaceDeniedPayees(ctx, payees) }, func() {
		f.check(errors.Join(f.Kill(1), f.Kill(2), f.Kill(3)))
		f.startNodes(1, 2, 3)
	})
	runPhase(api.ReasonPayeeDenied, func() error { return f.platform.UpdateDeniedPayees(ctx, nil, payees[1:2]) }, func() {
		f.wipeNode(3)
		f.startNodes(3)
		f.check(errors.Join(f.Kill(4), f.Kill(5)))
	})
	runPhase("", func() error { return f.platform.UpdateDeniedPayees(ctx, nil, payees[:1]) }, func() { f.startNodes(4, 5) })
	runPhase(api.ReasonBusinessSuspended, suspendAll, func() { f.check(errors.Join(f.Kill(1), f.Kill(2))) })
	runPhase("", changeAllBusinesses(func(business string) error { return f.platform.ResumeBusiness(ctx, business) }), func() { f.startNodes(1, 2) })
	stopPayers()

	if list := must(f.platform.GetDeniedPayees(ctx)); len(list.Payees) != len(payees)-2 || len(list.IncompleteShards) > 0 {
		t.Errorf("the list has %d payees and the incomplete shards %v, expected %d and none", len(list.Payees), list.IncompleteShards, len(payees)-2)
	}
	totals := map[string]api.Usage{}
	for _, usage := range must(f.platform.GetUsage(ctx, time.Time{}, time.Time{})) {
		earlier := totals[usage.Business]
		totals[usage.Business] = api.Usage{SignedCount: earlier.SignedCount + usage.SignedCount, RefusedCount: earlier.RefusedCount + usage.RefusedCount}
	}
	for shard, business := range f.businesses {
		if totals[business] != expectedUsage[shard] {
			t.Errorf("the usage of %s is %+v, expected %+v", business, totals[business], expectedUsage[shard])
		}
	}
}

// denyInOneShard leaves the state of a first change whose sender reached no other shard.
func (f *fixture) denyInOneShard(shard int, payees []api.Address) {
	key := must(client.LoadKey(f.Description().PlatformKeyFile))
	f.putBody(key, fmt.Sprintf("/v1/shards/%d/denied-payees", shard), must(api.Encode(api.DeniedPayeesChange{Add: payees})))
}

// putBody repeats one signed request, without the SDK, until node 1 answers 200.
func (f *fixture) putBody(key client.PrivateKey, target string, body []byte) {
	description, timestamp := f.Description(), time.Now().UnixMilli()
	signature := ed25519.Sign(ed25519.PrivateKey(key), api.AppendSigningText(nil, description.ClusterID, http.MethodPut, target, timestamp, body))
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: must(client.LoadRootCAs(description.CAFile))}, DisableKeepAlives: true}
	f.waitUntil("the shard has the change", func() bool {
		request := must(http.NewRequestWithContext(f.Context(), http.MethodPut, f.nodes[0].URL+target, bytes.NewReader(body)))
		request.Header = http.Header{api.HeaderKey: {key.Public().String()}, api.HeaderTimestamp: {fmt.Sprint(timestamp)}, api.HeaderSignature: {fmt.Sprintf("%x", signature)}}
		response, err := transport.RoundTrip(request)
		f.check(err)
		defer response.Body.Close()
		return response.StatusCode == http.StatusOK
	})
}

func TestShardsWithDifferentDeniedPayeesConverge(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	f.denyInOneShard(0, []api.Address{payee})
	f.denyInOneShard(1, []api.Address{payee, {Chain: api.ChainBase}})
	if list := must(f.platform.GetDeniedPayees(t.Context())); len(list.Payees) != 2 || !slices.Equal(list.IncompleteShards, []int{0, 2, 3}) {
		t.Errorf("the list is %+v, expected 2 payees, and only shard 1 complete", list)
	}
	isDifferenceReported := func() bool {
		return strings.Contains(fmt.Sprint(must(health.Collect(t.Context(), f.platform)).Problems), "the denied payees of 2 shards (0 1) differ")
	}
	f.waitUntil("the status reports the different lists", isDifferenceReported)
	f.check(f.platform.ReplaceDeniedPayees(t.Context(), []api.Address{payee}))
	f.waitUntil("the cluster is healthy", func() bool { return must(health.Collect(t.Context(), f.platform)).State == health.Healthy })
	if list := must(f.platform.GetDeniedPayees(t.Context())); !slices.Equal(list.Payees, []api.Address{payee}) || len(list.IncompleteShards) > 0 {
		t.Errorf("the list is %+v, expected %s in all shards", list, payee)
	}
}

func TestLostSuspensionLetsNoPaymentBeSigned(t *testing.T) {
	f, ctx := startFixture(t, devcluster.Options{}), t.Context()
	f.waitUntilApplied()
	f.check(errors.Join(f.Kill(4), f.Kill(5)))
	f.check(f.platform.SuspendBusiness(ctx, f.businesses[0], ""))
	for index := 1; index <= 3; index++ {
		f.wipeNode(index)
	}
	approvals := f.approveRecovery("continue from the log of node", 4, 5)
	for index := 4; index <= 5; index++ {
		f.runRecoveryStep(0, "0 were set aside", "apply", index, approvals...)
	}
	f.startNodes(1, 2, 3, 4, 5)
	f.reconcileWithoutConfirmation()
	f.check(errors.Join(f.Stop(1), f.Stop(2), f.Stop(3), f.Kill(4), f.Kill(5)))
	f.startNodes(1, 2, 3, 4, 5)
	for shard, business := range f.businesses {
		f.runAdminCommand(business, "is in force", "unfreeze", "--all", "--yes")
		_, err := f.wallets[shard].Pay(ctx, "new", newIntent(api.Dollar), builder)
		f.expectReconciliationRequired("the payment", err)
	}
	isReported := func() bool {
		return strings.Contains(fmt.Sprint(must(health.Collect(ctx, f.platform)).Problems), "confirm-restrictions")
	}
	f.waitUntil("the status requests the confirmation", isReported)

	f.check(f.platform.SuspendBusiness(ctx, f.businesses[0], ""))
	denied := []api.Address{{Chain: api.ChainBase}}
	f.denyInOneShard(1, denied)
	if err := f.platform.ConfirmRestrictions(ctx); !strings.Contains(fmt.Sprint(err), "2 different lists of denied payees") || !isReported() {
		t.Fatalf("with a denial in one shard, ConfirmRestrictions = %v, expected an error and no confirmation", err)
	}
	f.check(f.platform.ReplaceDeniedPayees(ctx, denied))
	f.check(f.platform.ConfirmRestrictions(ctx))
	_, err := f.wallets[0].Pay(ctx, "new", newIntent(api.Dollar), builder)
	f.expectRefusal(err, api.ReasonBusinessSuspended)
	must(f.wallets[1].Pay(ctx, "new", newIntent(api.Dollar), builder))
	f.waitUntil("the status requests no confirmation", func() bool { return !isReported() })
}
