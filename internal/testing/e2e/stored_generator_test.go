package e2e

import (
	"archive/zip"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"flag"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/history"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster/devclustertest"
	"github.com/cuvane/cuvane/internal/node/config"
)

var storeClusterPath = flag.String("store-cluster", "", "write a stored cluster to this new zip `file`; see testdata/README.md")

const (
	storedShardCount = 2
	frozenBusinessID = "public-test-frozen"
)

var (
	// concurrentRequestIDs are sent together, so that they share blocks.
	concurrentRequestIDs = []string{"signed", "signed-2", "signed-3", "signed-4"}
	// storedRequestIDs are the payments of populateWallet.
	storedRequestIDs = append([]string{"refused", "approved", "open", "open-approved", "prebuilt", "usdc", "native"}, concurrentRequestIDs...)
)

// TestGenerateStoredCluster writes the input of TestStoredClusters.
func TestGenerateStoredCluster(t *testing.T) {
	if *storeClusterPath == "" {
		t.Skip("-store-cluster is not set")
	}
	f := &fixture{TB: t, directory: t.TempDir(), binary: devclustertest.BuildBinary(t)}
	for _, name := range []string{adminKeyName, agentKeyName, approverKeyName} {
		f.check(client.GenerateKey().Save(f.getPath(name)))
	}
	f.startCluster(devcluster.Options{ShardCount: storedShardCount, EditConfig: func(id cluster.NodeID, settings *config.Node) {
		if id.Operator() == 1 {
			enableArchiving(id, settings)
		}
		makePathsRelative(settings)
	}})
	f.loadKeys()
	wallets := f.populateRecoveredBusinesses()
	epoch := f.beginEpoch()
	epoch.rotateKeys(1, 2, 3, 4, 5)
	epoch.approveAndStart()
	f.waitForRetirement(1)
	f.moveEventsToSegment(0)
	for shard := range cluster.Shard(storedShardCount) {
		wallets = append(wallets, f.populateBusiness(f.findBusinessID("public-test-", shard))...)
	}
	f.populateFrozenBusiness()
	f.populateControls()
	f.populateRepeatedFreeze()
	businesses := []storedBusiness{f.readBusiness(frozenBusinessID), f.readBusiness(cappedBusinessID), f.readBusiness(suspendedBusinessID)}
	for pair := range slices.Chunk(wallets, 2) {
		businesses = append(businesses, f.readBusiness(pair[0].Business))
	}
	f.businesses[0] = wallets[0].Business
	f.check(os.WriteFile(f.getPath(answersName), must(api.Encode(wallets)), 0o600))
	f.check(os.WriteFile(f.getPath(businessesName), must(api.Encode(businesses)), 0o600))
	f.check(os.Rename(f.exportHistory(0), f.getPath(exportName)))
	f.waitUntilApplied()
	f.waitUntil("node 1 has archived its log", func() bool {
		metrics := f.scrapeMetrics(1)
		for shard, applied := range metrics["cuvane_shard_applied_index"].GetMetric() {
			if metrics["cuvane_shard_archived_index"].GetMetric()[shard].GetGauge().GetValue() < applied.GetGauge().GetValue() {
				return false
			}
		}
		return true
	})
	f.stopForStorage()
	if len(must(filepath.Glob(f.getPath("*/*/store/states/*/*.run")))) == 0 {
		t.Fatal("the request index has no run: expected the smaller key buffer of testdata/README.md")
	}

	output := must(os.OpenFile(*storeClusterPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644))
	archive := zip.NewWriter(output)
	f.check(errors.Join(archive.AddFS(os.DirFS(f.directory)), archive.Close(), output.Close()))
}

// moveEventsToSegment fills shard's first segment with a request's white space, which compresses well.
func (f *fixture) moveEventsToSegment(shard cluster.Shard) {
	business, policy := f.findBusinessID("public-test-padding-", shard), api.BusinessPolicy{Version: 1, Admins: []api.Key{f.admin.PublicKey()}}
	must(f.platform.CreateNewBusiness(f.Context(), business, policy))
	editPolicy := func(paddingSize int) {
		policy.Version++
		f.putBody(f.adminKey, "/v1/businesses/"+business, append(must(api.Encode(policy)), bytes.Repeat([]byte(" "), paddingSize)...))
	}
	editPolicy(history.StandardLimits.SegmentSize)
	f.waitForSegments(func() { editPolicy(0) })
}

// makePathsRelative undoes what config.Load did to the paths of a development node.
func makePathsRelative(settings *config.Node) {
	directory := filepath.Dir(settings.KeyFile)
	for _, path := range []*string{
		&settings.ManifestFile, &settings.KeyFile, &settings.DataDir, &settings.AnchorFile,
		&settings.ArchiveDir, &settings.TLSCertFile, &settings.TLSKeyFile,
	} {
		if *path != "" {
			*path = must(filepath.Rel(directory, *path))
		}
	}
}

// populateBusiness creates a business, and returns its two wallets, one on each chain. A third is closed.
func (f *fixture) populateBusiness(business string) []storedWallet {
	must(f.platform.CreateNewBusiness(f.Context(), business,
		api.BusinessPolicy{Version: 1, Admins: []api.Key{f.admin.PublicKey()}, Approvers: []api.Key{f.approver.PublicKey()}}))
	f.populateClosedWallet(business)
	return []storedWallet{
		f.populateWallet(business, payee), f.populateWallet(business, must(api.ParseAddress("0x000000000000000000000000000000000000dEaD"))),
	}
}

// populateWallet creates a wallet on payee's chain, with a policy edit and a payment in each lasting state.
func (f *fixture) populateWallet(business string, payee api.Address) storedWallet {
	ctx, id, document := f.Context(), payee.Chain.String(), f.newWalletPolicy(1)
	document.Payees = []api.Address{payee}
	must(f.admin.CreateWallets(ctx, business, []api.NewWallet{{ID: id, Chain: payee.Chain, Policy: document}}))
	wallet, builder := must(f.agent.OpenWallet(ctx, business, id)), f.selectBuilder(payee.Chain)
	makeIntent := func(amount api.Amount) api.Intent {
		return api.Intent{Asset: api.AssetUSDC, Payee: payee, Amount: amount * api.Dollar, Description: "public test data"}
	}
	var payments sync.WaitGroup
	for _, requestID := range concurrentRequestIDs {
		payments.Go(func() { must(wallet.Pay(ctx, requestID, makeIntent(1), builder)) })
	}
	payments.Wait()
	_, err := wallet.Pay(ctx, "refused", makeIntent(501), builder)
	f.expectRefusal(err, api.ReasonPerPaymentLimitExceeded)

	// Under the new limit, the refusal above can come only from its record.
	document.Version, document.PerPaymentLimit = 2, 1000*api.Dollar
	document.ApprovalTimeoutSeconds = new(uint32(time.Minute.Seconds()))
	document.DailyFeeCapLamports, document.DailyFeeCapWei = new(uint64(1e9)), new(uint64(1e16))
	must(f.admin.PutWalletPolicy(ctx, business, id, document))
	must(wallet.StartPayment(ctx, "approved", makeIntent(600), builder))
	f.sendDecisions(business, id, "approved", makeIntent(600), api.DecisionApprove, api.DecisionRetract, api.DecisionApprove)
	must(wallet.Pay(ctx, "approved", makeIntent(600), builder))
	must(wallet.StartPayment(ctx, "open", makeIntent(101), builder))
	f.sendDecisions(business, id, "open", makeIntent(101), api.DecisionApprove, api.DecisionRetract)
	must(wallet.StartPayment(ctx, "open-approved", makeIntent(102), builder))
	f.sendDecisions(business, id, "open-approved", makeIntent(102), api.DecisionApprove)

	// These bytes cost the wallet a fee on both chains, and do not hold their request ID.
	transfer, nativeAsset := builder, api.AssetSOL
	if payee.Chain == api.ChainBase {
		transfer, nativeAsset = f.agent.NewBaseTransferBuilder(func(context.Context, api.Address) (client.BaseTransactionOptions, error) {
			return client.BaseTransactionOptions{MaxFeePerGas: 1e7}, nil
		}), api.AssetETH
	}
	must(wallet.Pay(ctx, "prebuilt", makeIntent(2), client.PrebuiltTransaction(must(transfer.BuildTransaction(ctx, wallet.Address(), "memo", makeIntent(2))))))
	withdrawer := must(f.admin.OpenWallet(ctx, business, id))
	must(withdrawer.Withdraw(ctx, "usdc", api.Withdrawal{Asset: api.AssetUSDC, Payee: payee, Units: api.NewUnits(3)}, builder))
	must(withdrawer.Withdraw(ctx, "native", api.Withdrawal{Asset: nativeAsset, Payee: payee, Units: api.NewUnits(4)}, transfer))
	f.check(f.admin.AuthorizeWithdrawal(ctx, business, id, "authorized", api.Withdrawal{Asset: nativeAsset, Payee: payee, Units: api.NewUnits(5)}))
	if _, err := f.agent.FreezeWallet(ctx, business, id); err == nil {
		f.Fatal("the agent froze the wallet: expected a rejection, which the shard remembers")
	}
	return f.readWallet(business, id, storedRequestIDs)
}

func (f *fixture) readWallet(business, id string, requestIDs []string) storedWallet {
	stored := storedWallet{Business: business, Wallet: must(f.admin.GetWallet(f.Context(), business, id))}
	for _, requestID := range requestIDs {
		stored.Payments = append(stored.Payments, must(f.agent.GetPayment(f.Context(), business, id, requestID, 0)))
	}
	return stored
}

func (f *fixture) sendDecisions(business, wallet, requestID string, intent api.Intent, decisions ...api.Decision) {
	var previous api.Hash
	for _, decision := range decisions {
		previous = must(f.approver.ReplaceDecision(f.Context(), business, wallet, requestID, decision, intent, previous)).DecisionIDs[f.approver.PublicKey()]
	}
}

// populateClosedWallet creates a wallet, replaces its agent's key and closes it.
func (f *fixture) populateClosedWallet(business string) {
	const id = "closed"
	must(f.admin.CreateWallets(f.Context(), business, []api.NewWallet{{ID: id, Chain: api.ChainSolana, Policy: f.newWalletPolicy(1)}}))
	f.check(f.admin.RotateAgent(f.Context(), business,
		api.AgentRotation{OldKey: f.agent.PublicKey(), NewKey: new(client.GenerateKey().Public()), Wallets: []string{id}}))
	must(f.admin.CloseWallet(f.Context(), business, id))
}

// populateFrozenBusiness creates a business that the platform has frozen, and whose next policy waits for a second admin.
func (f *fixture) populateFrozenBusiness() {
	document := api.BusinessPolicy{Version: 1, Admins: []api.Key{f.admin.PublicKey(), f.approver.PublicKey()}, AdminQuorum: 2}
	must(f.platform.CreateNewBusiness(f.Context(), frozenBusinessID, document))
	must(f.platform.FreezeBusiness(f.Context(), frozenBusinessID))
	frozen := must(f.admin.GetBusiness(f.Context(), frozenBusinessID))
	document.Version, document.FreezeID = frozen.Version+1, frozen.FreezeID
	_, err := f.admin.PutBusiness(f.Context(), frozenBusinessID, document)
	if _, isPending := errors.AsType[*client.PendingChangeError](err); !isPending {
		f.Fatalf("the first of two votes returned %v, expected a pending change", err)
	}
}

// stopForStorage stops the cluster, and leaves only files that depend on neither this machine nor its boot.
func (f *fixture) stopForStorage() {
	// Nodes 4 and 5 crash, so that their logs may be ahead of their states. They keep no anchor.
	f.check(errors.Join(f.Kill(4), f.Kill(5), f.Close()))
	for i, node := range f.nodes {
		if i < 3 {
			f.check(os.WriteFile(node.AnchorFile, clearBootID(must(os.ReadFile(node.AnchorFile))), 0o600))
		} else {
			f.check(os.Remove(node.AnchorFile))
		}
	}
	for _, pattern := range []string{".lock", "layout.json", "ca.pem", "cli", "*.log", "operator-*/*.log", "operator-*/*-api.*"} {
		for _, path := range must(filepath.Glob(f.getPath(pattern))) {
			f.check(os.RemoveAll(path))
		}
	}
	f.check(os.WriteFile(f.getPath("README.md"), must(os.ReadFile("testdata/README.md")), 0o600))
}

// clearBootID returns an anchor as a node reads it after a reboot. An anchor ends with a hash of the boot ID and a checksum.
func clearBootID(anchor []byte) []byte {
	content := anchor[:len(anchor)-crc32.Size]
	clear(content[len(content)-sha256.Size:])
	return binary.BigEndian.AppendUint32(content, crc32.Checksum(content, crc32.MakeTable(crc32.Castagnoli)))
}
