package config

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/node/keyfile"
	"github.com/cuvane/cuvane/internal/node/keyfile/keyfiletest"
)

const sampleConfig = `manifest_file = "manifest.json"
key_file = "operator.key"
data_dir = "/var/lib/cuvane/data"
anchor_file = "/var/lib/cuvane/data.anchor"
api_listen = "10.0.0.1:7400"
tls_cert_file = "tls/api.pem"
tls_key_file = "tls/api.key"
peer_listen = ":7401"
peer_address = "one.example:7401"

[[peers]]
operator = 2
address = "two.example:7401"

[deny]
payees = ["0x833589fCD6eDb6E08f4c7C32D4f71b54bdA02913"]
businesses = ["closed"]
wallets = ["acme/old"]
amount_above = "100.50"
`

func loadText(t *testing.T, text string) (node *Node, directory string) {
	t.Helper()
	directory = t.TempDir()
	path := filepath.Join(directory, "node.toml")
	if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
	node, err := Load(path)
	if err != nil {
		t.Fatal(err)
	}
	return node, directory
}

func TestLoadResolvesPathsAndDefaults(t *testing.T) {
	for _, text := range []string{sampleConfig, "\ufeff" + strings.ReplaceAll(sampleConfig, "\n", "\r\n")} {
		node, directory := loadText(t, text)
		if node.TLSKeyFile != filepath.Join(directory, "tls/api.key") || node.DataDir != "/var/lib/cuvane/data" || node.PassphraseFile != "" {
			t.Errorf("unexpected paths in %+v", node)
		}
		if node.NodeNumber != 1 || node.LogLevel != "info" || node.APIURL != "https://10.0.0.1:7400" || node.Peers[0].GetID().String() != "2.1" {
			t.Errorf("unexpected defaults in %+v", node)
		}
	}
}

func TestErrorsNameKeyAndValue(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{`key_file = "operator.key"`, ``, "key_file is required"},
		{`data_dir =`, `datadir =`, "line 3, `datadir = \"/var/lib/cuvane/data\"`: unknown key datadir"},
		{`payees =`, `payee =`, "unknown key deny.payee"},
		{`payees =`, "Payees = []\npayees =", "unknown key deny.Payees"},
		{`"100.50"`, `100.50`, "`amount_above = 100.50`"},
		{`"100.50"`, `""`, `deny.amount_above: amount ""`},
		{`"100.50"`, `"1,000"`, `deny.amount_above: amount "1,000"`},
		{`manifest_file`, "node_number = 0\nmanifest_file", "node_number = 0: expected 1 to 64"},
		{`manifest_file`, "node_number = 300\nmanifest_file", "`node_number = 300`"},
		{`manifest_file`, "log_level = \"loud\"\nmanifest_file", `log_level = "loud"`},
		{`manifest_file`, "log_retention = \"7d\"\nmanifest_file", `log_retention = "7d": expected a duration`},
		{`manifest_file`, "history_url = \"s3:/bucket\"\nmanifest_file", `history_url = "s3:/bucket": expected a path, or a URL`},
		{`manifest_file`, "history_cache_size = \"16\"\nmanifest_file", `history_cache_size = "16": expected a size`},
		{`manifest_file`, "history_cache_size = \"1,5GiB\"\nmanifest_file", `history_cache_size = "1,5GiB": expected a size`},
		{`manifest_file`, "index_filter_size = \"384\"\nmanifest_file", `index_filter_size = "384": expected a size`},
		{`manifest_file`, "archive_dir = \"s3:/bucket\"\nmanifest_file", `archive_dir = "s3:/bucket": expected a path, or a URL`},
		{`manifest_file`, "history_cache_size = 16\nmanifest_file", `history_cache_size`},
		{`manifest_file`, "scrub_interval = \"7d\"\nmanifest_file", `scrub_interval = "7d": expected a duration`},
		{`manifest_file`, "scrub_mib_per_second = 0\nmanifest_file", `scrub_mib_per_second = 0: expected`},
		{`manifest_file`, "archive_dir = \"/var/lib/cuvane/data/old\"\nmanifest_file", `archive_dir = "/var/lib/cuvane/data/old": expected a path outside`},
		{`data.anchor`, `data/anchor`, `anchor_file = "/var/lib/cuvane/data/anchor": expected a path outside data_dir`},
		{`"/var/lib/cuvane/data.anchor"`, `"operator.key"`, "expected a path other than key_file"},
		{`"10.0.0.1:7400"`, `":7400"`, "api_url is required"},
		{`":7401"`, `"7401"`, `peer_listen = "7401"`},
		{`peer_address = "one.example:7401"`, ``, "peer_address is required"},
		{`operator = 2`, `operator = 6`, "peers[0].operator = 6"},
		{`two.example:7401`, `two.example`, `peers[0].address = "two.example"`},
		{`[deny]`, "[[peers]]\noperator = 2\nnode = 1\naddress = \"b:1\"\n[deny]", "peers[1]: operator = 2, node = 1 is listed twice"},
		{`0x833589fCD6`, `0x833589fCd6`, "deny.payees[0]"},
		{`"closed"`, `"closed "`, `deny.businesses[0]: business "closed "`},
		{`acme/old`, `old`, `deny.wallets[0] = "old"`},
	} {
		_, err := parse([]byte(strings.Replace(sampleConfig, test.old, test.replacement, 1)), "/etc/cuvane")
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error = %v, expected %q", err, test.expected)
		}
	}
}

func TestAmountRuleDeniesWithdrawalsOfOtherAssets(t *testing.T) {
	for expected, deny := range map[string]Deny{"deny.amount_above": {AmountAbove: new("1000000.00")}, "": {}} {
		rules, err := deny.Compile()
		if err != nil {
			t.Fatal(err)
		}
		for _, asset := range []string{"SOL", "ETH", "0x4200000000000000000000000000000000000006"} {
			withdrawal := api.Withdrawal{Asset: asset}
			if actual := rules.FindMatch("acme", "new", new(withdrawal.GetIntent())); actual != expected {
				t.Errorf("FindMatch = %q for a withdrawal of %s, expected %q", actual, asset, expected)
			}
		}
	}
}

func TestDenyRules(t *testing.T) {
	node, _ := loadText(t, sampleConfig)
	rules, rulesError := node.Deny.Compile()
	noRules, noRulesError := Deny{}.Compile()
	denied, addressError := api.ParseAddress(strings.ToLower(node.Deny.Payees[0]))
	if err := errors.Join(rulesError, noRulesError, addressError); err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		business, wallet string
		payee            api.Address
		amount           api.Amount
		expected         string
	}{
		{"acme", "new", api.Address{}, 100_500_000, ""},
		{"other", "old", api.Address{}, 1, ""},
		{"acme", "new", api.Address{}, 100_500_001, "deny.amount_above"},
		{"acme", "old", api.Address{}, 1, "deny.wallets"},
		{"closed", "new", api.Address{}, 1, "deny.businesses"},
		{"acme", "new", denied, 1, "deny.payees"},
	} {
		intent := &api.Intent{Asset: api.AssetUSDC, Payee: test.payee, Amount: test.amount}
		if actual := rules.FindMatch(test.business, test.wallet, intent); actual != test.expected {
			t.Errorf("FindMatch(%+v) = %q", test, actual)
		}
		if actual := noRules.FindMatch(test.business, test.wallet, intent); actual != "" {
			t.Errorf("without rules, FindMatch(%+v) = %q", test, actual)
		}
	}
}

func TestLoadCredentialsChecksManifest(t *testing.T) {
	node, _ := loadText(t, sampleConfig)
	manifest, keys := keyfiletest.NewCluster(1)
	otherManifest, _ := keyfiletest.NewCluster(2)
	if err := errors.Join(keyfile.Create(node.KeyFile, "", keys[2]), os.WriteFile(node.ManifestFile, manifest.Encode(), 0o644)); err != nil {
		t.Fatal(err)
	}
	if loaded, loadedKeys, err := node.LoadCredentials(); err != nil || loaded.ComputeClusterID() != manifest.ComputeClusterID() || loadedKeys.Operator != 3 {
		t.Fatalf("LoadCredentials() = %v, %v, %v", loaded, loadedKeys, err)
	}
	if err := os.WriteFile(node.ManifestFile, otherManifest.Encode(), 0o644); err != nil {
		t.Fatal(err)
	}
	if _, _, err := node.LoadCredentials(); err == nil || !strings.Contains(err.Error(), "other keys for operator 3") {
		t.Errorf("error = %v", err)
	}
	keys[2].ClusterID = manifest.ComputeClusterID()
	manifest.ShardCount++
	if err := keys[2].CheckManifest(manifest); err == nil || !strings.Contains(err.Error(), "belong to cluster") {
		t.Errorf("edited manifest: error = %v", err)
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(sampleConfig))
	f.Add([]byte("a = ["))
	f.Fuzz(func(t *testing.T, data []byte) {
		node, err := parse(data, "/etc/cuvane")
		if err != nil {
			return
		}
		saved, _ := toml.Marshal(node)
		again, err := parse(saved, "/elsewhere")
		if err != nil {
			t.Fatal(err)
		}
		if savedAgain, _ := toml.Marshal(again); !reflect.DeepEqual(savedAgain, saved) {
			t.Errorf("saved %s, then %s", saved, savedAgain)
		}
	})
}
