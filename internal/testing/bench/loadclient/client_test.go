package loadclient

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/lib/retry"
)

func TestSignaturesVerifyAndNeverRepeatANonce(t *testing.T) {
	seed := [32]byte{7}
	key := NewKey(seed)
	publicKey := ed25519.NewKeyFromSeed(seed[:]).Public().(ed25519.PublicKey)
	commitments := map[[32]byte]bool{}
	for i := range 3 * nonceBatchSize {
		message := make([]byte, i)
		signature := key.Sign(message)
		if !ed25519.Verify(publicKey, message, signature[:]) || commitments[[32]byte(signature[:32])] {
			t.Fatalf("signature %d is invalid or repeats a nonce", i)
		}
		commitments[[32]byte(signature[:32])] = true
	}
	if text, expected := fmt.Sprintf("%#v", key), hex.EncodeToString(publicKey); text != expected {
		t.Errorf("the key prints as %s, expected only the public key %s", text, expected)
	}
}

func BenchmarkSign(b *testing.B) {
	key, message := NewKey([32]byte{}), make([]byte, 220)
	for b.Loop() {
		key.Sign(message)
	}
}

// handler answers a signed call on the node with an index. urls has the URL of each node.
type handler func(writer http.ResponseWriter, index int, urls []string)

// startCluster returns a client of five servers that verify signatures, of which the first leads.
func startCluster(t *testing.T, hedgeDelay time.Duration, handle handler) *Client {
	manifest := &cluster.Manifest{Version: cluster.ManifestVersion, ShardCount: 1, Base: cluster.NewDefaultBaseSettings()}
	manifest.PlatformKeys = [][32]byte{NewKey([32]byte{9}).Public}
	for i := range manifest.Operators {
		manifest.Operators[i] = cluster.OperatorKeys{Name: strconv.Itoa(i), IdentityKey: NewKey([32]byte{byte(i)}).Public, EncryptionKey: [32]byte{9, byte(i + 1)}}
	}
	config := Config{ClusterID: api.Hash(manifest.ComputeClusterID()), RootCAs: x509.NewCertPool(), MaxConnections: 4, HedgeDelay: hedgeDelay}
	urls := make([]string, cluster.OperatorCount)
	for index := range urls {
		server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/v1/cluster" {
				_ = json.MarshalWrite(writer, api.Cluster{Manifest: manifest.Encode()})
				return
			}
			body, _ := io.ReadAll(request.Body)
			publicKey, _ := hex.DecodeString(request.Header.Get(api.HeaderKey))
			signature, _ := hex.DecodeString(request.Header.Get(api.HeaderSignature))
			timestamp, _ := strconv.ParseInt(request.Header.Get(api.HeaderTimestamp), 10, 64)
			if !ed25519.Verify(publicKey, api.AppendSigningText(nil, api.Hash(manifest.ComputeClusterID()), request.Method, request.RequestURI, timestamp, body), signature) {
				t.Errorf("%s has an invalid signature", request.RequestURI)
			}
			handle(writer, index, urls)
		}))
		t.Cleanup(server.Close)
		urls[index] = server.URL
		config.RootCAs.AddCert(server.Certificate())
		config.Nodes = append(config.Nodes, api.Node{Operator: index + 1, URL: server.URL})
	}
	client, err := Connect(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	return client
}

func newCall() Call {
	return Call{Method: http.MethodPut, Target: "/v1/businesses/acme", Body: []byte("{}"), Key: new(NewKey([32]byte{1})), Timeout: time.Minute}
}

func requireStatus(t *testing.T, client *Client, call Call, expected int) Response {
	t.Helper()
	response, err := client.Do(t.Context(), call)
	if err != nil || response.Status != expected {
		t.Errorf("status = %d, error = %v, expected %d", response.Status, err, expected)
	}
	return response
}

func TestFollowsTheLeaderHeader(t *testing.T) {
	client := startCluster(t, time.Minute, func(writer http.ResponseWriter, index int, urls []string) {
		if index != 3 {
			writer.Header().Set(api.HeaderLeader, urls[3])
		}
		fmt.Fprint(writer, index)
	})
	for _, expected := range []string{"0", "3", "3"} {
		if body := string(requireStatus(t, client, newCall(), http.StatusOK).Body); body != expected {
			t.Errorf("node %s answered, expected node %s", body, expected)
		}
	}
}

func TestHedgesPastHangingNodesAndObservesLateAnswers(t *testing.T) {
	release := make(chan struct{})
	var arrivalCount, observedCount atomic.Int32
	client := startCluster(t, time.Millisecond, func(http.ResponseWriter, int, []string) {
		if arrivalCount.Add(1) < retry.MaxConcurrentAttempts {
			<-release
		}
	})
	call := newCall()
	call.Observe = func(Response) { observedCount.Add(1) }
	requireStatus(t, client, call, http.StatusOK)
	close(release)
	client.WaitForAttempts()
	if observed := observedCount.Load(); observed != arrivalCount.Load() {
		t.Errorf("observed %d responses of %d", observed, arrivalCount.Load())
	}
}

func TestRetriesUnavailableButNotOverloaded(t *testing.T) {
	statuses := slices.Concat(slices.Repeat([]int{http.StatusServiceUnavailable}, 6), []int{http.StatusTooManyRequests})
	var callCount atomic.Int32
	client := startCluster(t, time.Minute, func(writer http.ResponseWriter, _ int, _ []string) { writer.WriteHeader(statuses[callCount.Add(1)-1]) })
	requireStatus(t, client, newCall(), http.StatusTooManyRequests)
	if count := int(callCount.Load()); count != len(statuses) {
		t.Errorf("%d attempts, expected %d", count, len(statuses))
	}
}

func TestOverloadedDoesNotWaitForHangingNode(t *testing.T) {
	release := make(chan struct{})
	defer close(release)
	client := startCluster(t, time.Millisecond, func(writer http.ResponseWriter, index int, _ []string) {
		if index == 0 {
			<-release
		}
		writer.WriteHeader(http.StatusTooManyRequests)
	})
	requireStatus(t, client, newCall(), http.StatusTooManyRequests)
	if count := client.GetStatistics().FailureCount; count != 0 {
		t.Errorf("the 429 came after %d attempts had timed out, expected none", count)
	}
}

func TestTimeoutNamesTheCall(t *testing.T) {
	client := startCluster(t, time.Minute, func(writer http.ResponseWriter, _ int, _ []string) { writer.WriteHeader(http.StatusServiceUnavailable) })
	call := newCall()
	call.Timeout = 100 * time.Millisecond
	if _, err := client.Do(t.Context(), call); err == nil || !strings.Contains(err.Error(), call.Target+": no answer in 100ms") {
		t.Errorf("error = %v, expected a timeout", err)
	}
}

func TestCallsShareBoundedConnections(t *testing.T) {
	client := startCluster(t, time.Minute, func(writer http.ResponseWriter, _ int, _ []string) {
		_, _ = writer.Write(make([]byte, 10_000)) // This is large enough for chunked encoding.
	})
	var callers sync.WaitGroup
	for range 100 {
		callers.Go(func() {
			if size := len(requireStatus(t, client, newCall(), http.StatusOK).Body); size != 10_000 {
				t.Errorf("the body has %d bytes, expected 10000", size)
			}
		})
	}
	callers.Wait()
	if count := client.GetStatistics().ConnectionCount; count > client.config.MaxConnections {
		t.Errorf("%d connections, expected at most %d", count, client.config.MaxConnections)
	}
}
