package e2e

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster/devclustertest"
	"github.com/cuvane/cuvane/internal/node/config"
)

// The files that a stored cluster has beside those of a development cluster.
const (
	adminKeyName    = "admin.pem"
	agentKeyName    = "agent.pem"
	approverKeyName = "approver.pem"
	answersName     = "answers.json"
	businessesName  = "businesses.json"
	exportName      = "history.jsonl"
)

// storedWallet holds what the release that stored a cluster answered about one wallet. The
// business of the first one is that of the export.
type storedWallet struct {
	Business string         `json:"business"`
	Wallet   *api.Wallet    `json:"wallet"`
	Payments []*api.Payment `json:"payments"`
	// RecoveryStage is empty unless the business is older than a recovery.
	RecoveryStage recoveryStage `json:"recovery_stage,omitempty"`
}

// storedBusiness holds the lists of one business. The first release's stored cluster has none.
type storedBusiness struct {
	ID      string       `json:"id"`
	Wallets []api.Wallet `json:"wallets"`
	Events  []api.Event  `json:"events"`
}

// TestStoredClusters starts this release on the files that each earlier one wrote.
func TestStoredClusters(t *testing.T) {
	paths := must(filepath.Glob("testdata/*.zip"))
	if len(paths) == 0 {
		t.Fatal("testdata holds no stored cluster")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) { checkStoredCluster(t, path) })
	}
}

func checkStoredCluster(t *testing.T, path string) {
	f := restoreCluster(t, path)
	var wallets []storedWallet
	f.check(json.Unmarshal(must(os.ReadFile(f.getPath(answersName))), &wallets))

	export := f.getPath(exportName)
	f.runCommand(0, "The export is valid", f.formatAuditArguments("verify", export)...)
	// The replay gives every old log entry its verdict again, and the export holds the old verdicts.
	f.runCommand(0, "the export's first", f.formatAuditArguments("replay", "--export", export, f.nodes[0].DataDir+"-archive")...)

	if data, err := os.ReadFile(f.getPath(businessesName)); !errors.Is(err, fs.ErrNotExist) {
		var businesses []storedBusiness
		f.check(json.Unmarshal(must(data, err), &businesses))
		for _, stored := range businesses {
			actual := f.readBusiness(stored.ID)
			actual.Events = actual.Events[:min(len(actual.Events), len(stored.Events))] // Later ones are expiries.
			if !f.isStoredAtEntryVersion5() {
				actual.clearFieldsOfEntryVersion5()
			}
			if !reflect.DeepEqual(actual, stored) {
				f.Errorf("the business is %s, expected %s", must(api.Encode(actual)), must(api.Encode(stored)))
			}
		}
	}

	if f.isStoredAtEntryVersion4() {
		f.checkStoredControls()
	}
	if f.isStoredAtEntryVersion5() {
		f.checkStoredFreeze()
	}
	f.liftStoredFreezes(wallets)

	// With two nodes down, each of the others must vote and sign from its own files.
	for round, stopped := range [][]int{{4, 5}, {1, 2}} {
		f.check(errors.Join(f.Stop(stopped[0]), f.Stop(stopped[1])))
		for _, stored := range wallets {
			f.checkStoredWallet(stored, fmt.Sprint("new-", round))
		}
		f.startNodes(stopped...)
	}
	for _, node := range f.nodes {
		if status := must(f.admin.GetStatus(f.Context(), node.URL)); len(status.Alarms) > 0 {
			f.Errorf("node %s has alarms: %+v", node.GetID(), status.Alarms)
		}
		if rejected := must(filepath.Glob(filepath.Join(node.DataDir, "set-aside-*"))); len(rejected) > 0 {
			f.Errorf("node %s rejected its stored data: %v", node.GetID(), rejected)
		}
	}
	f.businesses[0] = wallets[0].Business
	f.runCommand(0, "The export is valid", f.formatAuditArguments("verify", f.exportHistory(0))...)
}

// restoreCluster starts a copy of the stored cluster at path. It replaces the files of a new cluster,
// and keeps only that cluster's ports and API certificates.
func restoreCluster(t *testing.T, path string) *fixture {
	f := &fixture{TB: t, directory: t.TempDir(), binary: devclustertest.BuildBinary(t)}
	donors := make(map[cluster.NodeID]*config.Node)
	for _, node := range must(devcluster.Create(t.Context(), devcluster.Options{Directory: f.directory, Binary: f.binary, ShardCount: 1})).Nodes {
		donors[node.GetID()] = must(config.Load(node.ConfigFile))
		f.check(errors.Join(os.RemoveAll(node.DataDir), os.RemoveAll(node.AnchorFile)))
	}
	f.extractFiles(path)
	f.startCluster(devcluster.Options{EditConfig: func(id cluster.NodeID, settings *config.Node) {
		donor := donors[id]
		settings.APIListen, settings.APIURL, settings.MetricsListen = donor.APIListen, donor.APIURL, donor.MetricsListen
		settings.PeerListen, settings.PeerAddress, settings.Peers = donor.PeerListen, donor.PeerAddress, donor.Peers
		settings.TLSCertFile, settings.TLSKeyFile = donor.TLSCertFile, donor.TLSKeyFile
		settings.MinFreePercent = 1 // Otherwise a full test machine would archive what a stopped node needs.
	}})
	f.loadKeys()
	return f
}

func (f *fixture) isStoredAtEntryVersion4() bool {
	_, err := os.Stat(f.getPath(usageName))
	return !errors.Is(err, fs.ErrNotExist)
}

func (f *fixture) extractFiles(zipPath string) {
	archive := must(zip.OpenReader(zipPath))
	defer archive.Close()
	f.check(fs.WalkDir(archive, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return errors.Join(err, os.MkdirAll(f.getPath(name), 0o700))
		}
		return os.WriteFile(f.getPath(name), must(fs.ReadFile(archive, name)), 0o600)
	}))
}

func (f *fixture) loadKeys() {
	loadKey := func(name string) client.PrivateKey { return must(client.LoadKey(f.getPath(name))) }
	f.adminKey = loadKey(adminKeyName)
	f.admin, f.agent, f.approver = f.platform.WithKey(f.adminKey), f.platform.WithKey(loadKey(agentKeyName)), f.platform.WithKey(loadKey(approverKeyName))
}

func (f *fixture) selectBuilder(chain api.Chain) client.TransactionBuilder {
	if chain == api.ChainBase {
		return f.agent.NewBaseAuthorizationBuilder(10 * time.Minute)
	}
	return builder
}

// readBusiness leaves out what may change: the budgets, and the wording of reasons.
func (f *fixture) readBusiness(id string) storedBusiness {
	stored := storedBusiness{ID: id, Wallets: []api.Wallet{}}
	for wallet, err := range f.admin.ListWallets(id, "").All(f.Context()) {
		f.check(err)
		wallet.Budget = api.Budget{}
		stored.Wallets = append(stored.Wallets, wallet)
	}
	var err error
	stored.Events, _, err = f.admin.WithPendingChanges().GetEvents(f.Context(), id, 0, 0)
	f.check(err)
	for _, event := range stored.Events {
		if event.Payment != nil && event.Payment.Reason != nil {
			event.Payment.Reason.Message = ""
		}
	}
	return stored
}

// clearFieldsOfEntryVersion5 leaves what the releases before the sixth returned.
func (b storedBusiness) clearFieldsOfEntryVersion5() {
	for i := range b.Wallets {
		b.Wallets[i].Policy.FreezeID = nil
	}
	for i := range b.Events {
		b.Events[i].RecoveryID = 0
	}
}

// checkStoredWallet expects the stored answers, and a valid signature for the payment newRequestID.
func (f *fixture) checkStoredWallet(stored storedWallet, newRequestID string) {
	ctx, expected := f.Context(), stored.Wallet
	actual := must(f.admin.GetWallet(ctx, stored.Business, expected.ID))
	if actual.Address != expected.Address || !reflect.DeepEqual(actual.Policy, expected.Policy) || actual.UnconfirmedOperators != nil {
		f.Fatalf("the wallet is %+v, expected %+v", actual, expected)
	}
	wallet := must(f.agent.OpenWallet(ctx, stored.Business, expected.ID))
	f.check(f.payFromStoredWallet(stored, newRequestID))

	for _, payment := range stored.Payments {
		var retried *api.Payment
		var err error
		if payment.Withdrawal != nil {
			withdrawer := must(f.admin.OpenWallet(ctx, stored.Business, expected.ID))
			retried, err = withdrawer.Withdraw(ctx, payment.RequestID, *payment.Withdrawal, client.PrebuiltTransaction(payment.Transaction))
		} else {
			retried, err = wallet.SubmitPayment(ctx, payment.RequestID, api.PaymentRequest{Intent: payment.Intent, Transaction: payment.Transaction})
		}
		switch payment.Status {
		case api.StatusSigned:
			if err != nil || !bytes.Equal(retried.Signature, payment.Signature) {
				f.Errorf("the retry of %s returned %+v, %v: expected signature %x", payment.RequestID, retried, err, payment.Signature)
			}
			if expected.Chain == api.ChainSolana && payment.Withdrawal == nil { // On Base, the authorizations have expired.
				_, err = wallet.SubmitPayment(ctx, newRequestID+"-"+payment.RequestID, api.PaymentRequest{Intent: payment.Intent, Transaction: payment.Transaction})
				f.expectRefusal(err, api.ReasonDuplicateTransaction)
			}
		case api.StatusRefused:
			f.expectRefusal(err, payment.Reason.Code)
		case api.StatusFailed:
			f.expectUnknownOutcome(0, err)
		default: // It was open, and its deadline has passed.
			f.expectRefusal(err, api.ReasonExpired)
			continue
		}
		actual := must(wallet.GetPayment(ctx, payment.RequestID, 0))
		if actual.Reason != nil && payment.Reason != nil {
			actual.Reason.Message = payment.Reason.Message // The wording may change.
		}
		// All signed transactions are years old, and only an EIP-1559 transaction never expires.
		payment.IsTransactionExpired = payment.Status == api.StatusSigned && (expected.Chain == api.ChainSolana || json.Valid(payment.Transaction))
		if !reflect.DeepEqual(actual, payment) || err == nil && retried.IsTransactionExpired != payment.IsTransactionExpired {
			f.Errorf("the payment is %s, expected %s", must(api.Encode(actual)), must(api.Encode(payment)))
		}
	}
	history := must(f.admin.ListHistory(stored.Business, expected.ID).GetPage(ctx, "", 0)).Items
	edit := expected.Policy
	edit.BaseVersion = 0 // Only a read of the wallet sets it.
	if !slices.ContainsFunc(history, func(c api.Change) bool { return reflect.DeepEqual(c.WalletPolicy, &edit) }) {
		f.Errorf("the history %+v lacks the edit that led to %+v", history, edit)
	}
}
