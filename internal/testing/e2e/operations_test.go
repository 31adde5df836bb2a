package e2e

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/operator/health"
)

func TestStatusCommand(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	f.payMany(shardCount)
	devFile := f.getPath("dev.json")
	f.runCommand(0, "is healthy", "status", "--config", f.nodes[0].ConfigFile, "--ca-file", f.Description().CAFile)
	output := f.runCommand(0, "", "status", "--dev", devFile, "--json")
	var report health.Report
	f.check(json.Unmarshal([]byte(output), &report))
	if len(report.Nodes) != len(f.nodes) || len(report.Nodes[0].Status.Replicas) != shardCount || *report.Nodes[0].Status.DiskBytes == 0 {
		t.Errorf("the report is incomplete: %s", output)
	}
	if strings.Contains(output, "business") || strings.Contains(output, payee.String()) {
		t.Errorf("the report names a business or a payee: %s", output)
	}

	f.check(f.Stop(5))
	f.payMany(shardCount)
	f.runCommand(2, "operator 5 has no caught-up voter in 4 shards", "status", "--dev", devFile)
	f.check(errors.Join(f.Kill(4), f.Kill(3)))
	f.runCommand(3, "is unavailable", "status", "--dev", devFile)
	f.runCommand(3, "is unavailable", "status", "--config", f.nodes[0].ConfigFile, "--ca-file", f.Description().CAFile)
	f.runCommand(1, "state is unknown", "status", "--config", f.nodes[4].ConfigFile)
}

// A missing anchor needs three other voters, as a reboot does.
func TestVouchedNodeRejoinsWithTwoOperatorsDown(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	f.payMany(shardCount)
	vouch := []string{"operator", "vouch", "--config", f.nodes[0].ConfigFile}
	f.runCommand(1, "another process may be using", vouch...)
	f.check(errors.Join(f.Kill(4), f.Kill(5), f.Kill(1), os.Remove(f.nodes[0].AnchorFile)))
	f.runCommand(0, "until the next reboot", vouch...)
	f.startNodes(1)
	f.payMany(shardCount)
	f.checkPayments()

	f.wipeNode(1)
	f.runCommand(1, "holds no replica", vouch...)
}

func TestDenyRuleRefusesPayment(t *testing.T) {
	f := startFixture(t, devcluster.Options{EditConfig: func(node cluster.NodeID, settings *config.Node) {
		if node.Operator() == 1 {
			settings.Deny.AmountAbove = new("50.00")
		}
	}})
	f.check(errors.Join(f.Kill(4), f.Kill(5)))
	_, err := f.wallets[0].Pay(t.Context(), "denied", newIntent(51*api.Dollar), builder)
	f.expectRefusal(err, api.ReasonSignerDisagreement)
	if budget := must(f.admin.GetBusinessBudget(t.Context(), f.businesses[0])); budget.Reserved+budget.Signed != 0 {
		t.Errorf("the budget is %+v, expected nothing reserved or signed", budget)
	}
	must(f.wallets[0].Pay(t.Context(), "allowed", newIntent(50*api.Dollar), builder))
}

func TestRollingRestartFailsNoPayment(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	stopLoad := f.startLoad()
	for index := 1; index <= len(f.nodes); index++ {
		f.check(f.Stop(index))
		f.startNodes(index)
	}
	stopLoad()
	f.checkPayments()
}

func TestCertificateRenewal(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	settings := must(config.Load(f.nodes[0].ConfigFile))
	publicKey, key, _ := ed25519.GenerateKey(rand.Reader)
	template := &x509.Certificate{IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().Add(time.Hour)}
	encoded := must(x509.CreateCertificate(rand.Reader, template, template, publicKey, key))

	f.check(os.WriteFile(settings.TLSCertFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), 0o600))
	f.waitUntil("the node rejects a certificate without its key", func() bool {
		return strings.Contains(string(must(os.ReadFile(f.nodes[0].LogFile))), "task=certificate")
	})
	f.check(f.WaitReady(t.Context(), 1)) // It connects anew, and trusts only the old certificate.

	f.check(os.WriteFile(settings.TLSKeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(key))}), 0o600))
	roots := x509.NewCertPool()
	roots.AddCert(must(x509.ParseCertificate(encoded)))
	f.waitUntil("the node presents the new certificate", func() bool {
		connection, err := tls.Dial("tcp", settings.APIListen, &tls.Config{RootCAs: roots})
		return err == nil && connection.Close() == nil
	})
}

func TestRenewalOfAnotherRootWaitsForTheCAFile(t *testing.T) {
	f := startFixture(t, devcluster.Options{EditConfig: func(_ cluster.NodeID, settings *config.Node) { settings.TLSCAFile = "../ca.pem" }})
	settings := must(config.Load(f.nodes[0].ConfigFile))
	other := must(devcluster.Create(t.Context(), devcluster.Options{Directory: t.TempDir(), Binary: f.binary, ShardCount: 1}))
	donor := must(config.Load(other.Nodes[0].ConfigFile))
	f.check(errors.Join(os.Rename(donor.TLSCertFile, settings.TLSCertFile), os.Rename(donor.TLSKeyFile, settings.TLSKeyFile)))
	f.waitForStatus(1, "the failure is reported", func(status *api.NodeStatus) bool { return slices.Contains(status.FailingTasks, "certificate") })
	f.check(f.WaitReady(t.Context(), 1)) // It connects anew, and trusts only the old root.

	otherRoot, roots := must(os.ReadFile(other.CAFile)), x509.NewCertPool()
	roots.AppendCertsFromPEM(otherRoot)
	f.check(os.WriteFile(settings.TLSCAFile, slices.Concat(must(os.ReadFile(settings.TLSCAFile)), otherRoot), 0o600))
	f.waitUntil("the node presents the new certificate", func() bool {
		connection, err := tls.Dial("tcp", settings.APIListen, &tls.Config{RootCAs: roots})
		return err == nil && connection.Close() == nil
	})
}

func TestStatusReportsAnEmptyCertificateFile(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	f.check(os.Truncate(must(config.Load(f.nodes[0].ConfigFile)).TLSCertFile, 0))
	f.waitForStatus(1, "the failure is reported", func(status *api.NodeStatus) bool { return slices.Contains(status.FailingTasks, "certificate") })
	f.runCommand(2, "certificate task", "status", "--config", f.nodes[0].ConfigFile, "--ca-file", f.Description().CAFile)
	f.runCommand(1, "only running node of operator 1", "operator", "drain", "--config", f.nodes[0].ConfigFile, "--ca-file", f.Description().CAFile)
}

func TestStatusVerifiesTheNodesChainAgainstTheCAFile(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	unrelatedFile := filepath.Join(t.TempDir(), "leaf.pem")
	otherLeaf, _ := pem.Decode(must(os.ReadFile(must(config.Load(f.nodes[1].ConfigFile)).TLSCertFile)))
	f.check(os.WriteFile(unrelatedFile, pem.EncodeToMemory(otherLeaf), 0o600))
	f.runCommand(1, "state is unknown", "status", "--config", f.nodes[0].ConfigFile, "--ca-file", unrelatedFile)

	// Clients do not trust a root because the node's chain includes it.
	chainFile := must(config.Load(f.nodes[0].ConfigFile)).TLSCertFile
	f.check(os.WriteFile(chainFile, slices.Concat(must(os.ReadFile(chainFile)), must(os.ReadFile(f.Description().CAFile))), 0o600))
	f.runCommand(1, "state is unknown", "status", "--config", f.nodes[0].ConfigFile, "--ca-file", unrelatedFile)
}

func TestDeployFilesNameExistingMetrics(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	f.payMany(shardCount)
	policy := f.newWalletPolicy(1)
	policy.Payees = nil
	must(f.admin.CreateWallets(t.Context(), f.businesses[0], []api.NewWallet{{ID: "base", Chain: api.ChainBase, Policy: policy}}))
	f.waitUntil("the Base wallet makes the node report its correlation pool", func() bool { return f.scrapeMetrics(1)["cuvane_base_stock_bytes"] != nil })
	families, guide := f.scrapeMetrics(1), string(must(os.ReadFile("../../../docs/monitoring.md")))
	metricName := regexp.MustCompile(`\b(cuvane|process|go)_[a-z_]+`)
	for _, name := range []string{"deploy/alerts.yml", "deploy/dashboard.json", "docs/monitoring.md"} {
		names := metricName.FindAllString(string(must(os.ReadFile(filepath.Join("../../..", name)))), -1)
		if len(names) == 0 {
			t.Errorf("%s names no metric", name)
		}
		for _, metric := range slices.Compact(names) {
			if families[metric] == nil && families[strings.TrimSuffix(metric, "_bucket")].GetType().String() != "HISTOGRAM" {
				t.Errorf("%s names %s, which the node does not export", name, metric)
			}
		}
	}
	for name := range families {
		if strings.HasPrefix(name, "cuvane_") && !strings.Contains(guide, "`"+name+"`") {
			t.Errorf("docs/monitoring.md lacks the metric %s", name)
		}
	}
	for _, kind := range alarm.Kinds {
		if !strings.Contains(guide, "`"+string(kind)+"`") {
			t.Errorf("docs/monitoring.md lacks the alarm %s", kind)
		}
	}
}
