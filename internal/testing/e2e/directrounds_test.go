package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/business/cli/review"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/testing/bench/faults"
)

const (
	distantRoundTrip = 30 * time.Millisecond
	// callersPerPayer keeps some direct rounds open at every moment.
	callersPerPayer      = 3
	baseWalletID         = "base"
	importableBackupText = "A recovery can import each of its shards"
)

// A distantFixture has distantRoundTrip between its nodes, and a Base wallet beside each Solana wallet.
type distantFixture struct {
	*fixture
	payers []*payer
	// mayLoseSignatures says that the recovery continues from data that is older than the last signature.
	mayLoseSignatures bool

	mutex    sync.Mutex // Guards attempts while the load runs.
	attempts []*attempt
}

type payer struct {
	*client.Wallet
	id      string
	shard   int
	intent  api.Intent
	builder client.TransactionBuilder
}

// An attempt is one request ID. answer is nil until a call has returned its signature.
type attempt struct {
	payer     *payer
	requestID string
	request   api.PaymentRequest
	answer    *api.Payment
}

func startDistantFixture(t *testing.T, editConfig func(cluster.NodeID, *config.Node)) *distantFixture {
	network := faults.NewNetwork()
	t.Cleanup(network.Close)
	f := &distantFixture{fixture: startFixture(t, devcluster.Options{EditConfig: func(id cluster.NodeID, settings *config.Node) {
		for i, peer := range settings.Peers {
			network.SetLink(id, peer.GetID(), faults.Link{RoundTrip: distantRoundTrip})
			settings.Peers[i].Address, settings.Peers[i].IsPinned = must(network.AddProxy(id, peer.GetID(), peer.Address)), true
		}
		editConfig(id, settings)
	}})}
	baseIntent := api.Intent{Asset: api.AssetUSDC, Payee: must(api.ParseAddress("0x000000000000000000000000000000000000dEaD")), Amount: api.Dollar}
	policy := f.newWalletPolicy(1)
	policy.Payees, policy.AgentLimits = []api.Address{baseIntent.Payee}, map[api.Key]api.AgentLimits{f.agent.PublicKey(): {TotalCap: &policy.DailyCap}}
	// These bytes lack the request ID, so the client accepts their signature only with a receipt.
	receiptBuilder := f.agent.NewBaseTransferBuilder(func(context.Context, api.Address) (client.BaseTransactionOptions, error) {
		return client.BaseTransactionOptions{Nonce: uint64(f.paymentCount.Add(1)), MaxFeePerGas: 1}, nil
	})
	for shard, business := range f.businesses {
		must(f.admin.CreateWallets(t.Context(), business, []api.NewWallet{{ID: baseWalletID, Chain: api.ChainBase, Policy: policy}}))
		baseWallet := must(f.agent.OpenWallet(t.Context(), business, baseWalletID))
		f.payers = append(f.payers,
			&payer{f.wallets[shard], walletID, shard, newIntent(api.Dollar), builder},
			&payer{baseWallet, baseWalletID, shard, baseIntent, f.agent.NewBaseAuthorizationBuilder(time.Hour - time.Minute)},
			&payer{baseWallet, baseWalletID, shard, baseIntent, receiptBuilder})
	}
	return f
}

// startCallers keeps paying from every wallet. stop abandons the calls in flight. Any other error fails the test.
func (f *distantFixture) startCallers() (stop func()) {
	ctx, cancel := context.WithCancel(f.Context())
	var group sync.WaitGroup
	for i := range callersPerPayer * len(f.payers) {
		group.Go(func() {
			for p := f.payers[i%len(f.payers)]; ctx.Err() == nil; {
				a := &attempt{payer: p, requestID: fmt.Sprint("direct-", f.paymentCount.Add(1)), request: api.PaymentRequest{Intent: p.intent}}
				a.request.Transaction = must(p.builder.BuildTransaction(f.Context(), p.Address(), a.requestID, p.intent))
				answer, err := p.SubmitPayment(ctx, a.requestID, a.request)
				if err == nil {
					a.answer = answer
				} else if ctx.Err() == nil {
					f.Errorf("%s of wallet %s failed under load: %v", a.requestID, p.id, err)
				}
				f.mutex.Lock()
				f.attempts = append(f.attempts, a)
				f.mutex.Unlock()
			}
		})
	}
	stop = func() {
		cancel()
		group.Wait()
	}
	f.Cleanup(stop)
	return stop
}

func (f *distantFixture) sumCounter(name string, indexes ...int) (sum float64) {
	for _, index := range indexes {
		for _, metric := range f.scrapeMetrics(index)[name].GetMetric() {
			sum += metric.GetCounter().GetValue()
		}
	}
	return sum
}

// waitForDirectRounds returns once the nodes have opened count further ones.
func (f *distantFixture) waitForDirectRounds(count float64, indexes ...int) {
	f.Helper()
	target := f.sumCounter("cuvane_direct_rounds_total", indexes...) + count
	f.waitUntil("payments take direct rounds", func() bool { return f.sumCounter("cuvane_direct_rounds_total", indexes...) >= target })
}

func (f *distantFixture) killAllAtOnce() {
	for i := range f.nodes {
		f.check(f.Signal(i+1, syscall.SIGKILL))
	}
	for i := range f.nodes {
		f.check(f.Kill(i + 1))
	}
}

func (f *distantFixture) forEachAttempt(action func(*attempt)) {
	var group sync.WaitGroup
	slots := make(chan struct{}, 128)
	for _, a := range f.attempts {
		slots <- struct{}{}
		group.Go(func() {
			defer func() { <-slots }()
			action(a)
		})
	}
	group.Wait()
}

// retryAttempts expects each returned signature again, unless mayFail allows an unknown outcome. Each request ID must count once.
func (f *distantFixture) retryAttempts(mayFail func(*attempt) bool) {
	f.Helper()
	startDay := must(f.admin.GetBusinessBudget(f.Context(), f.businesses[0])).Day
	var totals [shardCount]api.Amount
	f.forEachAttempt(func(a *attempt) {
		again, err := a.payer.SubmitPayment(f.Context(), a.requestID, a.request)
		failure, isFailed := errors.AsType[*client.FailedError](err)
		switch {
		case isFailed && failure.Code == api.ReasonOutcomeUnknown && mayFail(a):
			again = failure.Payment
		case err != nil || a.answer != nil && !bytes.Equal(again.Signature, a.answer.Signature):
			f.Errorf("the retry of %s of wallet %s returned %+v, %v: expected %+v", a.requestID, a.payer.id, again, err, a.answer)
			return
		}
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if again.Day == "" || again.Day == startDay {
			totals[a.payer.shard] += a.request.Intent.Amount
		}
	})
	for shard, expected := range totals {
		if budget := must(f.admin.GetBusinessBudget(f.Context(), f.businesses[shard])); budget.Day == startDay && (budget.Signed != expected || budget.Reserved != 0) {
			f.Errorf("%s has signed %s and reserved %s, expected %s and nothing", f.businesses[shard], budget.Signed, budget.Reserved, expected)
		}
	}
}

func (f *distantFixture) verifyExports() (paths []string) {
	f.Helper()
	for shard := range shardCount {
		paths = append(paths, f.exportHistory(shard))
		f.runCommand(0, "The export is valid", f.formatAuditArguments("verify", paths[shard])...)
	}
	return paths
}

func TestDirectRoundsUnderFaultsPassEveryVerification(t *testing.T) {
	f, all := startDistantFixture(t, enableArchiving), []int{1, 2, 3, 4, 5}
	stopCallers := f.startCallers()
	f.waitForDirectRounds(200, all...)
	f.runBackup(1, 0, importableBackupText, "--verify")
	for _, index := range []int{2, 3} {
		f.check(f.Kill(index))
		f.runBackup(1, 0, importableBackupText, "--verify")
		f.startNodes(index)
		f.waitForDirectRounds(200, all...)
	}
	f.check(errors.Join(f.Kill(4), f.Kill(5)))
	f.verifyExports()
	f.startNodes(4, 5)
	f.waitForDirectRounds(200, all...)
	f.killAllAtOnce()
	f.startNodes(all...)
	f.waitForDirectRounds(200, all...)
	stopCallers()
	f.retryAttempts(func(*attempt) bool { return false })
	exports := f.verifyExports()
	f.waitUntilArchived()
	for _, path := range exports {
		f.runCommand(0, "", f.formatAuditArguments("replay", "--export", path, f.nodes[0].DataDir+"-archive")...)
	}
}

// listUnshownPayments returns the file of the manual's step 3 for each business, and the status that each listed payment shows.
func (f *distantFixture) listUnshownPayments() (paths [shardCount]string, statuses map[*attempt]api.Status) {
	var lines [shardCount][]byte
	var lossTimes [shardCount]time.Time
	for shard, business := range f.businesses {
		lossTimes[shard] = must(review.FindRecoveryFreeze(f.Context(), f.admin, business)).LostSince
	}
	statuses = make(map[*attempt]api.Status)
	f.forEachAttempt(func(a *attempt) {
		if a.answer == nil {
			return
		}
		shown, err := a.payer.GetPayment(f.Context(), a.requestID, 0)
		if err == nil && bytes.Equal(shown.Signature, a.answer.Signature) {
			return
		}
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if statuses[a] = ""; err == nil {
			statuses[a] = shown.Status
		}
		if lostSince := lossTimes[a.payer.shard]; a.answer.DecidedAt.Before(lostSince) && statuses[a] != api.StatusFailed {
			f.Errorf("%s of %v shows %q with error %v, but lost_since is %v", a.requestID, a.answer.DecidedAt, statuses[a], err, lostSince)
		}
		lines[a.payer.shard] = append(append(lines[a.payer.shard], must(api.Encode(map[string]any{
			"wallet": a.payer.id, "request_id": a.requestID, "payee": a.request.Intent.Payee, "amount": a.request.Intent.Amount, "agent": a.answer.Agent,
			"transaction_id": api.TransactionID(a.answer.Signature), "transaction": a.request.Transaction,
		}))...), '\n')
	})
	for shard := range paths {
		if paths[shard] = f.getPath(fmt.Sprint("lost-", shard)); lines[shard] == nil {
			lines[shard] = []byte("[]")
		}
		f.check(os.WriteFile(paths[shard], lines[shard], 0o600))
	}
	return paths, statuses
}

// reconcileAndRetry follows the manual from the start of the nodes. Only a payment that the recovered log cannot open may fail.
func (f *distantFixture) reconcileAndRetry() {
	all := []int{1, 2, 3, 4, 5}
	f.startNodes(all...)
	f.check(f.platform.ConfirmRestrictions(f.Context()))
	f.verifyExports()
	f.runBackup(2, 0, importableBackupText, "--verify")
	paths, statuses := f.listUnshownPayments()
	for shard, business := range f.businesses {
		f.runAdminCommand(business, "is reconciled and still frozen", "business", "reconcile", "--yes", paths[shard])
		f.runAdminCommand(business, "is in force", "unfreeze", "--all", "--yes")
	}
	f.retryAttempts(func(a *attempt) bool {
		status, isListed := statuses[a]
		return a.answer == nil || isListed && status != api.StatusSigning && f.mayLoseSignatures
	})
	f.verifyExports()
	f.runBackup(4, 0, importableBackupText, "--verify")
	f.startCallers()
	f.waitForDirectRounds(100, all...)
}

func TestRecoveryKeepsTheReturnedSignaturesOfDirectRounds(t *testing.T) {
	f := startDistantFixture(t, enableArchiving)
	stopCallers := f.startCallers()
	f.waitForDirectRounds(300, 1, 2, 3, 4, 5)
	f.waitUntilArchived()
	f.killAllAtOnce()
	stopCallers()
	for index := 1; index <= 3; index++ {
		f.wipeNode(index)
	}
	approvals := f.approveRecovery("copy a survivor's data_dir", 4, 5)
	arguments := slices.Clone(approvals)
	for _, node := range f.nodes[3:] {
		f.check(os.CopyFS(node.DataDir+"-copy", os.DirFS(node.DataDir)))
		arguments = append(arguments, "--copy-from", node.DataDir+"-copy")
	}
	for index := 1; index <= 5; index++ {
		if index <= 3 {
			f.check(os.Remove(f.nodes[index-1].AnchorFile))
		}
		f.runRecoveryStep(0, "", "apply", index, arguments...)
	}
	f.reconcileAndRetry()
}

func TestRecoveryFromBackupsWithOpenDirectRounds(t *testing.T) {
	f, all := startDistantFixture(t, func(cluster.NodeID, *config.Node) {}), []int{1, 2, 3, 4, 5}
	f.mayLoseSignatures = true
	stopCallers := f.startCallers()
	f.waitForDirectRounds(200, all...)
	var backups []string
	for _, index := range all {
		backups = append(backups, f.runBackup(index, 0, "Wrote")[0])
	}
	f.killAllAtOnce()
	stopCallers()
	for _, index := range all {
		f.restoreBackup(index, backups[index-1])
	}
	approvals := f.approveRecovery("continue from the log of node", all...)
	for _, index := range all {
		f.runRecoveryStep(0, "0 were set aside", "apply", index, approvals...)
	}
	f.reconcileAndRetry()
}
