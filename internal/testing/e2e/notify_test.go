package e2e

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/go-json-experiment/json"
	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/business/notify"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
)

var webhookSecret = "whsec_" + strings.Repeat("abcd", 8)

// configureNotify points the businesses' webhooks at a server that verifies them, and answers 503 unless accept returns true.
func (f *fixture) configureNotify(readerKey client.PrivateKey, businesses []string, accept func(id string, message *notify.Message) bool) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		var message notify.Message
		if err == nil && (must(standardwebhooks.NewWebhook(webhookSecret)).Verify(body, request.Header) != nil || json.Unmarshal(body, &message) != nil) {
			f.Errorf("webhook %s is invalid", body)
		}
		if err != nil || !accept(request.Header.Get("webhook-id"), &message) {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	f.Cleanup(server.Close)
	var settings []byte
	for _, business := range businesses {
		settings = fmt.Appendf(settings, "[[endpoint]]\nbusiness = %q\nurl = %q\nsecret = %q\nprivate = true\n", business, server.URL, webhookSecret)
	}
	f.check(os.WriteFile(f.getPath("notify.toml"), settings, 0o600))
	f.check(readerKey.Save(f.getPath("reader.pem")))
	f.runCommand(0, "", "profile", "set", "test", "--dev", f.getPath("dev.json"))
}

func (f *fixture) startNotify() (kill func() *os.ProcessState) {
	command := exec.Command(f.binary, "notify", "--config", f.getPath("notify.toml"), "--key", f.getPath("reader.pem"))
	command.Env, command.Stderr = append(os.Environ(), "CUVANE_CONFIG_DIR="+f.getPath("cli")), f.Output()
	f.check(command.Start())
	kill = sync.OnceValue(func() *os.ProcessState {
		_, _ = command.Process.Kill(), command.Wait()
		return command.ProcessState
	})
	f.Cleanup(func() { kill() })
	return kill
}

func TestNotifyLosesNoWebhookAcrossKills(t *testing.T) {
	t.Parallel()
	f, readerKey := startFixture(t, devcluster.Options{}), client.GenerateKey()
	business, wallet := f.businesses[0], f.wallets[0]
	var ids sync.Map
	var isAvailable atomic.Bool
	var attemptCount atomic.Int64
	f.configureNotify(readerKey, []string{business}, func(id string, message *notify.Message) bool {
		name := string(message.Type)
		if payment := message.Data.Payment; payment != nil {
			if name += " " + payment.RequestID; payment.Signature != nil {
				t.Errorf("webhook %s has a signature", name)
			}
		} else if policy := message.Data.Policy; policy != nil {
			name += fmt.Sprintf(" %s@%d", message.Data.Wallet, policy.Version)
		}
		if attemptCount.Add(1); !isAvailable.Load() {
			return false
		}
		if previous, _ := ids.LoadOrStore(name, id); previous != id {
			t.Errorf("webhook %s has ID %s, expected %s", name, id, previous)
		}
		return true
	})
	kill := f.startNotify()
	policy := must(f.admin.GetBusiness(f.Context(), business))
	policy.Version, policy.Readers, policy.DailyCap = 2, []api.Key{readerKey.Public()}, new(250*api.Dollar)
	must(f.admin.PutBusiness(f.Context(), business, *policy))
	must(wallet.StartPayment(f.Context(), "large", newIntent(101*api.Dollar), builder))
	must(f.admin.CancelPayment(f.Context(), business, walletID, "large"))
	f.waitUntil("a delivery has failed", func() bool { return attemptCount.Load() > 3 })
	kill()

	expected := []string{"policy.changed @2", "payment.pending_approval large", "payment.refused large", "cap.warning second", "wallet.frozen main@2", "change.applied"}
	must(wallet.Pay(f.Context(), "first", newIntent(100*api.Dollar), builder))
	must(wallet.Pay(f.Context(), "second", newIntent(100*api.Dollar), builder))
	isAvailable.Store(true)
	for number := range 60 {
		if number%20 == 0 {
			kill()
			kill = f.startNotify()
		}
		if _, err := wallet.Pay(f.Context(), fmt.Sprint(number), newIntent(99*api.Dollar), builder); err == nil {
			t.Fatal("a payment above the business's cap was signed")
		}
		expected = append(expected, fmt.Sprint("payment.refused ", number))
	}
	must(f.admin.FreezeWallet(f.Context(), business, walletID))
	for _, name := range expected {
		f.waitUntil("webhook "+name+" has arrived", func() bool { _, found := ids.Load(name); return found })
	}
	f.runCommand(0, "", "audit", "export", "--business", business, "--key", f.getPath("reader.pem"), "--output", f.getPath("export"))
}
