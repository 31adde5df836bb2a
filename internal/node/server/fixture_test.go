package server_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/hex"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/legacy"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/node/server/servertest"
)

const (
	businessPath = "/v1/businesses/acme"
	walletPath   = businessPath + "/wallets/travel"
)

var admin, secondAdmin, approver, agent, unauthorized = deriveKey(1), deriveKey(2), deriveKey(3), deriveKey(4), deriveKey(5)

func deriveKey(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
}

func listPublicKeys(keys ...ed25519.PrivateKey) (publicKeys []api.Key) {
	for _, key := range keys {
		publicKeys = append(publicKeys, api.Key(key.Public().(ed25519.PublicKey)))
	}
	return publicKeys
}

var loadSpecification = sync.OnceValues(func() (*openapi3.T, routers.Router) {
	specification := must(openapi3.NewLoader().LoadFromFile("../../../api/openapi.yaml"))
	return specification, must(legacy.NewRouter(specification)) // NewRouter validates the document.
})

func newBusinessPolicy(version uint64) api.BusinessPolicy {
	return api.BusinessPolicy{Version: version, Admins: listPublicKeys(admin, secondAdmin), Approvers: listPublicKeys(approver)}
}

func newWalletPolicy(version uint64) api.WalletPolicy {
	return api.WalletPolicy{
		Version: version, Agents: listPublicKeys(agent), Payees: []api.Address{payee},
		PerPaymentLimit: 500 * api.Dollar, DailyCap: 1000 * api.Dollar, Approvals: []api.ApprovalTier{{Above: 100 * api.Dollar, Required: 1}},
	}
}

// fixture is a cluster with one business and one wallet. It checks every exchange against
// api/openapi.yaml.
type fixture struct {
	*servertest.Cluster
	t          *testing.T
	httpClient *http.Client
	// entry is the node that receives the calls.
	entry   *servertest.Node
	address api.Address
	// successfulRoutes holds the method and path template of each operation that returned a 200.
	successfulRoutes sync.Map
}

func newFixture(t *testing.T, entryIndex int) *fixture {
	t.Parallel()
	return newSerialFixture(t, entryIndex)
}

// newSerialFixture is for tests that move tens of megabytes within the server's timeouts, and so need the CPU.
func newSerialFixture(t *testing.T, entryIndex int) *fixture {
	f := &fixture{Cluster: servertest.Start(t), t: t}
	f.entry = f.Nodes[entryIndex]
	f.httpClient = &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: f.RootCAs}}}
	f.expect(200, f.PlatformKey, "PUT", businessPath, newBusinessPolicy(1))
	wallets := api.CreateWalletsRequest{Wallets: []api.NewWallet{{ID: "travel", Chain: api.ChainSolana, Policy: newWalletPolicy(1)}}}
	f.address = decode[api.CreateWalletsResponse](f.expect(200, admin, "POST", businessPath+"/wallets", wallets)).Wallets[0].Address
	return f
}

type answer struct {
	status int
	header http.Header
	body   string
}

func decode[T any](a answer) (value T) {
	if err := api.Decode([]byte(a.body), &value); err != nil {
		panic(err)
	}
	return value
}

// newRequest sends a string as it is, and encodes any other body. A nil key leaves it unsigned.
func (f *fixture) newRequest(key ed25519.PrivateKey, method, target string, body any) *http.Request {
	text, isText := body.(string)
	if !isText && body != nil {
		text = string(must(api.Encode(body)))
	}
	request := must(http.NewRequest(method, f.entry.URL+target, strings.NewReader(text)))
	request.Header.Set("Content-Type", "application/json")
	if key != nil {
		f.sign(request, key, time.Now(), text)
	}
	return request
}

func (f *fixture) sign(request *http.Request, key ed25519.PrivateKey, now time.Time, body string) {
	text := api.AppendSigningText(nil, f.ID, request.Method, request.URL.RequestURI(), now.UnixMilli(), []byte(body))
	request.Header.Set(api.HeaderKey, listPublicKeys(key)[0].String())
	request.Header.Set(api.HeaderTimestamp, strconv.FormatInt(now.UnixMilli(), 10))
	request.Header.Set(api.HeaderSignature, hex.EncodeToString(ed25519.Sign(key, text)))
}

// send may run on any goroutine.
func (f *fixture) send(request *http.Request) answer {
	f.t.Helper()
	response, err := f.httpClient.Do(request)
	if err != nil {
		f.t.Errorf("%s %.100s: %v", request.Method, request.URL, err)
		return answer{}
	}
	defer response.Body.Close()
	result := answer{response.StatusCode, response.Header, string(must(io.ReadAll(response.Body)))}
	if err := f.checkSpecification(request, result); err != nil {
		f.t.Errorf("%s %.100s violates openapi.yaml: %.1000v", request.Method, request.URL, err)
	}
	return result
}

func (f *fixture) checkSpecification(request *http.Request, result answer) error {
	_, router := loadSpecification()
	route, parameters, err := router.FindRoute(request)
	if err != nil && result.status >= 400 {
		return nil
	} else if err != nil {
		return err
	}
	options := &openapi3filter.Options{IncludeResponseStatus: true, SkipSettingDefaults: true, AuthenticationFunc: openapi3filter.NoopAuthenticationFunc}
	input := &openapi3filter.RequestValidationInput{Request: request.Clone(f.t.Context()), PathParams: parameters, Route: route, Options: options}
	if result.status == 200 && request.GetBody != nil {
		f.successfulRoutes.Store(route.Method+" "+route.Path, true)
		input.Request.Body = must(request.GetBody())
		if err := openapi3filter.ValidateRequest(f.t.Context(), input); err != nil {
			return err
		}
	}
	return openapi3filter.ValidateResponse(f.t.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: input, Status: result.status, Header: result.header,
		Body: io.NopCloser(strings.NewReader(result.body)), Options: options,
	})
}

// expect sends a call, and checks its status and that its body contains each of fragments.
func (f *fixture) expect(status int, key ed25519.PrivateKey, method, target string, body any, fragments ...string) answer {
	f.t.Helper()
	return f.expectAnswer(status, f.newRequest(key, method, target, body), fragments...)
}

func (f *fixture) expectAnswer(status int, request *http.Request, fragments ...string) answer {
	f.t.Helper()
	result := f.send(request)
	isExpected := result.status == status
	for _, fragment := range fragments {
		isExpected = isExpected && strings.Contains(result.body, fragment)
	}
	if !isExpected {
		f.t.Errorf("%s %.100s = %d %.500s, expected %d with %q", request.Method, request.URL.RequestURI(), result.status, result.body, status, fragments)
	}
	return result
}

func (f *fixture) newPayment(requestID string, amount api.Amount) api.PaymentRequest {
	transaction := must(solana.BuildTransfer(chain.Transfer{Wallet: f.address, Payee: payee, Amount: amount}, solana.BuildOptions{Memo: requestID}))
	return api.PaymentRequest{Intent: newIntent(amount), Transaction: transaction}
}

func (f *fixture) pay(status int, requestID string, amount api.Amount, fragments ...string) answer {
	f.t.Helper()
	return f.expect(status, agent, "PUT", walletPath+"/payments/"+requestID, f.newPayment(requestID, amount), fragments...)
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}
