package client_test

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// reverseProxy is in front of the leader. The client knows no other node.
type reverseProxy struct {
	*httputil.ReverseProxy
	server   *httptest.Server
	upstream *http.Transport
	// editStreamRequest and editStreamResponse wrap the two bodies of a stream.
	editStreamRequest, editStreamResponse func(io.Reader) io.Reader
	singleCallCount, endedStreamCount     atomic.Int32
	paymentCount                          atomic.Int32
	client                                *client.Client
	wallet                                *client.Wallet
}

func startReverseProxy(t *testing.T, configure func(*reverseProxy)) *reverseProxy {
	f, keepBody := newFixture(t), func(body io.Reader) io.Reader { return body }
	p := &reverseProxy{
		ReverseProxy: httputil.NewSingleHostReverseProxy(must(url.Parse(f.nodes.Nodes[0].URL))), editStreamRequest: keepBody, editStreamResponse: keepBody,
		upstream: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: f.nodes.RootCAs}, ForceAttemptHTTP2: true},
	}
	p.Transport, p.ModifyResponse, p.ErrorLog = p.upstream, p.editResponse, log.New(io.Discard, "", 0)
	p.server = httptest.NewUnstartedServer(p)
	p.server.EnableHTTP2 = true
	configure(p)
	p.server.StartTLS()
	t.Cleanup(p.server.Close)
	f.config.URLs, f.config.RootCAs, f.config.Key = []string{p.server.URL}, x509.NewCertPool(), f.agentKey
	f.config.RootCAs.AddCert(p.server.Certificate())
	p.client = must(client.Connect(t.Context(), f.config))
	t.Cleanup(p.client.Close)
	p.wallet = must(p.client.OpenWallet(t.Context(), "acme", "travel"))
	return p
}

func wrapBody(body io.ReadCloser, edit func(io.Reader) io.Reader) io.ReadCloser {
	return struct {
		io.Reader
		io.Closer
	}{edit(body), body}
}

func (p *reverseProxy) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.Method == http.MethodPut {
		p.singleCallCount.Add(1)
	} else if request.URL.Path == api.PaymentStreamPath {
		defer p.endedStreamCount.Add(1)
		request.Body = wrapBody(request.Body, p.editStreamRequest)
	}
	p.ReverseProxy.ServeHTTP(writer, request)
}

func (p *reverseProxy) editResponse(response *http.Response) error {
	switch response.Request.URL.Path {
	case api.PaymentStreamPath:
		response.Body = wrapBody(response.Body, p.editStreamResponse)
	case "/v1/cluster":
		response.Header.Del("Content-Length")
		response.Body = wrapBody(response.Body, func(body io.Reader) io.Reader {
			return bytes.NewBufferString(editReply(reply{body: string(must(io.ReadAll(body)))}, func(description *api.Cluster) {
				for i := range description.Nodes {
					description.Nodes[i].URL = p.server.URL
				}
			}).body)
		})
	}
	return nil
}

func (p *reverseProxy) pay(t *testing.T) {
	intent := api.Intent{Asset: api.AssetUSDC, Payee: payee, Amount: 1}
	if _, err := p.wallet.Pay(t.Context(), fmt.Sprint("order-", p.paymentCount.Add(1)), intent, transfer); err != nil {
		t.Error(err)
	}
}

// payUntil makes a payment every 10 ms until isDone, which learns whether that one was a single call.
func (p *reverseProxy) payUntil(t *testing.T, description string, isDone func(wasSingleCall bool) bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !t.Failed() && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		count := p.singleCallCount.Load()
		if p.pay(t); isDone(p.singleCallCount.Load() > count) {
			return
		}
	}
	t.Fatalf("timeout waiting until %s", description)
}

func (p *reverseProxy) openStream(t *testing.T) {
	t.Helper()
	p.payUntil(t, "a payment takes the stream", func(wasSingleCall bool) bool { return !wasSingleCall })
}

func TestStreamPassesThroughAReverseProxy(t *testing.T) {
	p := startReverseProxy(t, func(*reverseProxy) {})
	p.openStream(t)
	singleCallCount := p.singleCallCount.Load()
	var payments sync.WaitGroup
	for range 100 {
		payments.Go(func() { p.pay(t) })
	}
	payments.Wait()
	// Both verdicts need the receipt that their frames carry.
	_, err := p.wallet.Pay(t.Context(), "refused", newIntent(501), transfer)
	if _, isRefused := errors.AsType[*client.RefusedError](err); !isRefused {
		t.Errorf("Pay = %v, expected a RefusedError", err)
	}
	must(p.wallet.Pay(t.Context(), "other-memo", newIntent(1), client.SolanaTransfer{GetBlockhash: transfer.GetBlockhash, Memo: "invoice"}))
	if count := p.singleCallCount.Load() - singleCallCount; count != 0 {
		t.Errorf("%d payments were single calls although the stream was open", count)
	}
}

func readWholeBody(body io.Reader) io.Reader {
	data, _ := io.ReadAll(body)
	return bytes.NewReader(data)
}

func TestPaymentsAreSingleCallsWhereNoStreamWorks(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, configure := range map[string]func(*reverseProxy){
		"buffered request":     func(p *reverseProxy) { p.editStreamRequest = readWholeBody },
		"buffered response":    func(p *reverseProxy) { p.editStreamResponse = readWholeBody },
		"HTTP/1.1 to the node": func(p *reverseProxy) { p.upstream.ForceAttemptHTTP2 = false },
	} {
		t.Run(name, func(t *testing.T) {
			p := startReverseProxy(t, configure)
			p.payUntil(t, "the client abandons its stream", func(bool) bool { return p.endedStreamCount.Load() > 0 })
			if p.pay(t); p.singleCallCount.Load() != p.paymentCount.Load() {
				t.Errorf("%d payments made %d single calls", p.paymentCount.Load(), p.singleCallCount.Load())
			}
		})
	}
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(buffer []byte) (int, error) { return f(buffer) }

func TestPaymentIsRetriedAfterADamagedAnswerOnTheStream(t *testing.T) {
	slowtest.SkipIfShort(t)
	signatureKey := []byte(`"signature":"`)
	for name, damage := range map[string]func(frames []byte) error{
		"forged signature": func(frames []byte) error {
			_, signature, _ := bytes.Cut(frames, signatureKey)
			copy(signature, "AAAAAAAA")
			return nil
		},
		"malformed frame": func(frames []byte) error {
			clear(frames)
			return nil
		},
		"early end": func([]byte) error { return io.EOF },
	} {
		t.Run(name, func(t *testing.T) {
			var answerCount atomic.Int32
			answerCount.Store(1)
			p := startReverseProxy(t, func(p *reverseProxy) {
				p.editStreamResponse = func(body io.Reader) io.Reader {
					return readerFunc(func(buffer []byte) (int, error) {
						size, err := body.Read(buffer)
						if bytes.Contains(buffer[:size], signatureKey) && answerCount.Add(1) == 1 && damage(buffer[:size]) != nil {
							return 0, io.EOF
						}
						return size, err
					})
				}
			})
			p.openStream(t)
			answerCount.Store(0)
			p.singleCallCount.Store(0)
			if p.pay(t); answerCount.Load()+p.singleCallCount.Load() != 2 {
				t.Errorf("the payment had %d answers on a stream and %d single calls, expected 2 in total", answerCount.Load(), p.singleCallCount.Load())
			}
			p.openStream(t)
		})
	}
}
