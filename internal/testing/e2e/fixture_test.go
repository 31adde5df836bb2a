package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster/devclustertest"
	"github.com/cuvane/cuvane/internal/node/config"
)

const (
	shardCount = 4
	walletID   = "main"
	// waitTimeout bounds each wait. It is far above what a step takes, so that no test asserts a timing.
	waitTimeout = 90 * time.Second
)

var (
	payee   = api.Address{Chain: api.ChainSolana, Bytes: client.GenerateKey().Public()}
	builder = client.SolanaTransfer{GetBlockhash: func(context.Context) (blockhash [32]byte, err error) {
		_, err = rand.Read(blockhash[:])
		return blockhash, err
	}}
)

// fixture is a cluster with one business in each shard. Each business has one wallet.
type fixture struct {
	testing.TB
	*devcluster.Cluster
	directory, binary string
	nodes             []devcluster.Node
	adminKey          client.PrivateKey

	platform, admin, agent, approver *client.Client
	businesses                       [shardCount]string
	wallets                          [shardCount]*client.Wallet

	paymentCount atomic.Int64
	// signed maps each payment's number to the *api.Payment that was returned for it.
	signed sync.Map
	// unknown holds the payments whose outcome a recovery made unknown, by request ID.
	unknown [shardCount]sync.Map
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (f *fixture) check(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func startFixture(t testing.TB, options devcluster.Options) *fixture {
	f := &fixture{TB: t, directory: t.TempDir(), binary: devclustertest.BuildBinary(t), adminKey: client.GenerateKey()}
	editConfig := options.EditConfig
	options.ShardCount, options.EditConfig = shardCount, func(id cluster.NodeID, settings *config.Node) {
		// The other tests with processes cover ordinary rounds, which are the default without distance.
		if settings.DirectRoundsFrom = "0s"; editConfig != nil {
			editConfig(id, settings)
		}
	}
	f.startCluster(options)
	f.admin, f.agent, f.approver = f.platform.WithKey(f.adminKey), f.platform.WithKey(client.GenerateKey()), f.platform.WithKey(client.GenerateKey())
	for shard := range cluster.Shard(shardCount) {
		f.businesses[shard] = f.findBusinessID("business-", shard)
		f.wallets[shard] = f.createBusiness(f.businesses[shard])
	}
	return f
}

// startCluster creates or reuses the cluster in f.directory, and connects f.platform to it.
func (f *fixture) startCluster(options devcluster.Options) {
	options.Directory, options.Binary = f.directory, f.binary
	var err error
	f.Cluster, err = devcluster.Start(f.Context(), options)
	f.check(err)
	description := f.Description()
	f.nodes = description.Nodes
	f.Cleanup(func() {
		if err := f.Close(); err != nil {
			f.Error(err)
		}
		if f.Failed() {
			f.printLogs()
		}
	})
	settings := client.Config{
		ClusterID: description.ClusterID, RootCAs: must(client.LoadRootCAs(description.CAFile)),
		Key: must(client.LoadKey(description.PlatformKeyFile)), Timeout: waitTimeout,
	}
	for _, node := range f.nodes {
		settings.URLs = append(settings.URLs, node.URL)
	}
	f.platform = must(client.Connect(f.Context(), settings))
	f.Cleanup(f.platform.Close)
}

// findBusinessID returns the first ID that consists of prefix and a number, and belongs to shard.
func (f *fixture) findBusinessID(prefix string, shard cluster.Shard) string {
	manifest := must(config.LoadManifest(f.Description().ManifestFile))
	for number := 0; ; number++ {
		if business := fmt.Sprint(prefix, number); manifest.LocateShard(business) == shard {
			return business
		}
	}
}

func (f *fixture) printLogs() {
	for _, node := range f.nodes {
		log := must(os.ReadFile(node.LogFile))
		f.Logf("the log of node %s ends with:\n%s", node.GetID(), log[max(0, len(log)-2500):])
	}
}

// createBusiness returns the agent's handle on the new business's only wallet.
func (f *fixture) createBusiness(business string) *client.Wallet {
	policy := api.BusinessPolicy{Version: 1, Admins: []api.Key{f.admin.PublicKey()}, Approvers: []api.Key{f.approver.PublicKey()}}
	_, err := f.platform.CreateNewBusiness(f.Context(), business, policy)
	f.check(err)
	_, err = f.admin.WithUnconfirmedAddresses().CreateWallets(f.Context(), business, []api.NewWallet{{ID: walletID, Chain: api.ChainSolana, Policy: f.newWalletPolicy(1)}})
	f.check(err)
	return must(f.agent.OpenWallet(f.Context(), business, walletID))
}

func (f *fixture) newWalletPolicy(version uint64) api.WalletPolicy {
	return api.WalletPolicy{
		Version: version, Agents: []api.Key{f.agent.PublicKey()}, Payees: []api.Address{payee},
		PerPaymentLimit: 500 * api.Dollar, DailyCap: 1_000_000 * api.Dollar, Approvals: []api.ApprovalTier{{Above: 100 * api.Dollar, Required: 1}},
	}
}

func newIntent(amount api.Amount) api.Intent {
	return api.Intent{Asset: api.AssetUSDC, Payee: payee, Amount: amount}
}

// pay pays one dollar from the next wallet in turn.
func (f *fixture) pay() error {
	number := f.paymentCount.Add(1)
	payment, err := f.wallets[number%shardCount].Pay(f.Context(), fmt.Sprint("order-", number), newIntent(api.Dollar), builder)
	if err == nil {
		f.signed.Store(number, payment)
	}
	return err
}

func (f *fixture) payMany(count int) {
	f.Helper()
	for range count {
		f.check(f.pay())
	}
}

// startLoad keeps paying from every wallet, and fails the test at any error.
func (f *fixture) startLoad() (stop func()) {
	var isStopped atomic.Bool
	var group sync.WaitGroup
	for range shardCount {
		group.Go(func() {
			for !isStopped.Load() {
				if err := f.pay(); err != nil && f.Context().Err() == nil {
					f.Errorf("a payment failed under load: %v", err)
					return
				}
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	stop = func() {
		isStopped.Store(true)
		group.Wait()
	}
	f.Cleanup(stop)
	return stop
}

// checkPayments sends every signed payment again. It expects the same signatures, and budgets that
// count each payment once.
func (f *fixture) checkPayments() {
	f.Helper()
	var totals [shardCount]api.Amount
	var group sync.WaitGroup
	slots, today := make(chan struct{}, 16), must(f.admin.GetBusinessBudget(f.Context(), f.businesses[0])).Day
	for number, value := range f.signed.Range {
		first, shard := value.(*api.Payment), number.(int64)%shardCount
		if first.Day == today {
			totals[shard] += first.Intent.Amount
		}
		slots <- struct{}{}
		group.Go(func() {
			defer func() { <-slots }()
			again, err := f.wallets[shard].SubmitPayment(f.Context(), first.RequestID, api.PaymentRequest{Intent: first.Intent, Transaction: first.Transaction})
			if err != nil || !bytes.Equal(again.Signature, first.Signature) {
				f.Errorf("the retry of %s returned %+v, %v: expected signature %x", first.RequestID, again, err, first.Signature)
			}
		})
	}
	group.Wait()
	for shard, expected := range totals {
		for _, value := range f.unknown[shard].Range {
			if payment := value.(*api.Payment); payment.Day == today {
				expected += payment.Intent.Amount
			}
		}
		if budget := must(f.admin.GetBusinessBudget(f.Context(), f.businesses[shard])); budget.Day == today && budget.Signed != expected {
			f.Errorf("%s has signed %s, expected %s", f.businesses[shard], budget.Signed, expected)
		}
	}
}

// checkWithOnly kills all nodes but the given three, so that each of them must vote and sign.
func (f *fixture) checkWithOnly(indexes ...int) {
	f.Helper()
	for index := 1; index <= len(f.nodes); index++ {
		if !slices.Contains(indexes, index) {
			f.check(f.Kill(index))
		}
	}
	f.payMany(2 * shardCount)
	f.checkPayments()
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	f.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func (f *fixture) waitForStatus(index int, description string, condition func(*api.NodeStatus) bool) {
	f.Helper()
	f.waitUntil(fmt.Sprintf("node %s %s", f.nodes[index-1].GetID(), description), func() bool {
		status, err := f.admin.GetStatus(f.Context(), f.nodes[index-1].URL)
		return err == nil && condition(status)
	})
}

// startNodes starts the nodes and waits until they are ready.
func (f *fixture) startNodes(indexes ...int) {
	f.Helper()
	for _, index := range indexes {
		f.check(f.Restart(index))
	}
	ctx, cancel := context.WithTimeout(f.Context(), waitTimeout)
	defer cancel()
	f.check(f.WaitReady(ctx, indexes...))
}

func (f *fixture) wipeNode(index int) {
	f.Helper()
	f.check(f.Kill(index))
	f.check(os.RemoveAll(f.nodes[index-1].DataDir))
}

func (f *fixture) getPath(name string) string { return filepath.Join(f.directory, name) }

// runCommand runs cuvane, and checks its exit code and that its output contains expectedText.
func (f *fixture) runCommand(expectedCode int, expectedText string, arguments ...string) string {
	f.Helper()
	ctx, cancel := context.WithTimeout(f.Context(), waitTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, f.binary, arguments...)
	command.Env = append(os.Environ(), "CUVANE_CONFIG_DIR="+f.getPath("cli"))
	output, _ := command.CombinedOutput()
	if code := command.ProcessState.ExitCode(); code != expectedCode || !strings.Contains(string(output), expectedText) {
		f.Fatalf("cuvane %s: exit code %d, expected %d and the text %q, in:\n%s", strings.Join(arguments, " "), code, expectedCode, expectedText, output)
	}
	return string(output)
}

func (f *fixture) scrapeMetrics(index int) map[string]*dto.MetricFamily {
	f.Helper()
	response, err := http.Get(f.nodes[index-1].MetricsURL + "/metrics")
	f.check(err)
	defer response.Body.Close()
	return must(new(expfmt.TextParser).TextToMetricFamilies(response.Body))
}

func enableArchiving(_ cluster.NodeID, settings *config.Node) {
	settings.ArchiveDir, settings.LogRetention = settings.DataDir+"-archive", "1s"
	settings.MinFreePercent = 1 // Otherwise the test machine's free space would decide whether a lagging node is rebuilt.
}

// waitForLogs waits until a metric of each shard, on each of the first nodeCount nodes, reaches the highest
// index that any of them had applied at the call.
func (f *fixture) waitForLogs(metric string, nodeCount int) {
	f.Helper()
	var targets [shardCount]float64
	for index := 1; index <= nodeCount; index++ {
		for shard, applied := range f.scrapeMetrics(index)["cuvane_shard_applied_index"].GetMetric() {
			targets[shard] = max(targets[shard], applied.GetGauge().GetValue())
		}
	}
	for index := 1; index <= nodeCount; index++ {
		f.waitUntil(fmt.Sprintf("%s of node %d reaches %v", metric, index, targets), func() bool {
			for shard, actual := range f.scrapeMetrics(index)[metric].GetMetric() {
				if actual.GetGauge().GetValue() < targets[shard] {
					return false
				}
			}
			return true
		})
	}
}

// waitUntilApplied waits until all five logs have each payment that was returned so far. A direct round returns a signature
// before its Record is proposed, and a read waits for that Record.
func (f *fixture) waitUntilApplied() {
	for _, business := range f.businesses {
		ctx, cancel := context.WithTimeout(f.Context(), 10*time.Second)
		_, _ = f.admin.GetBusinessBudget(ctx, business) // A business that cannot be read has no running payment.
		cancel()
	}
	f.waitForLogs("cuvane_shard_applied_index", cluster.OperatorCount)
}

func (f *fixture) waitUntilArchived() {
	f.waitForLogs("cuvane_shard_archived_index", cluster.OperatorCount)
}
