package x402

import (
	"bytes"
	"fmt"
	"maps"
	"net/http"
	"net/url"

	"github.com/cuvane/cuvane/internal/lib/httppool"
)

// maxRedirectCount is the default of [http.Client].
const maxRedirectCount = 10

// originHeaders includes Referer, in which [http.Client] sends the previous URL with its query.
var originHeaders = []string{"Authorization", "Cookie", "Referer"}

func isSameOrigin(a, b *url.URL) bool { return a.Scheme == b.Scheme && a.Host == b.Host }

// restrictCredentials returns a copy of base that sends originHeaders only to a request's first origin.
// [http.Client] also sends credentials to subdomains, to other ports, and from https to http.
func restrictCredentials(base *http.Client) *http.Client {
	restricted := *base
	restricted.CheckRedirect = func(request *http.Request, via []*http.Request) error {
		if !isSameOrigin(request.URL, via[0].URL) {
			for _, name := range originHeaders {
				request.Header.Del(name)
			}
		}
		if base.CheckRedirect != nil {
			return base.CheckRedirect(request, via)
		}
		if len(via) >= maxRedirectCount {
			return fmt.Errorf("stopped after %d redirects", maxRedirectCount)
		}
		return nil
	}
	return &restricted
}

// target is a request that can be sent repeatedly.
type target struct {
	request *http.Request
	body    []byte
	// hasLostMethod says that a redirect other than 303 has made it a GET. That is then not the request that the caller buys.
	hasLostMethod bool
}

// checkMethod returns a [*NoPayableOfferError] if a redirect has replaced the caller's request.
func (t target) checkMethod() error {
	if !t.hasLostMethod {
		return nil
	}
	location := t.request.URL
	return &NoPayableOfferError{Reasons: []string{fmt.Sprintf("a redirect turned the request into a GET of %s://%s%s without its body: send the request to that URL",
		location.Scheme, location.Host, location.EscapedPath())}}
}

// sendRequest also returns the request that got the response, after any redirects.
func (t target) sendRequest(httpClient http.Client) (*http.Response, target, error) {
	request, err := http.NewRequestWithContext(t.request.Context(), t.request.Method, t.request.URL.String(), bytes.NewReader(t.body))
	if err != nil {
		return nil, t, err
	}
	request.Host = t.request.Host
	maps.Copy(request.Header, t.request.Header.Clone())
	checkRedirect := httpClient.CheckRedirect
	httpClient.CheckRedirect = func(next *http.Request, via []*http.Request) error {
		err := checkRedirect(next, via)
		t.hasLostMethod = t.hasLostMethod || next.Method != t.request.Method && next.Response.StatusCode != http.StatusSeeOther
		if t.request = next.Clone(t.request.Context()); next.Body == nil {
			t.body = nil
		}
		return err
	}
	response, err := httppool.RejectUpgrade(httpClient.Do(request))
	return response, t, err
}

// paymentTransport adds header only to requests for the origin of offerURL. An [http.Client] would copy
// the header to every origin in a chain of redirects, and whoever holds a payment can redeem it.
type paymentTransport struct {
	base     http.RoundTripper
	offerURL *url.URL
	header   http.Header
}

func (t paymentTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if isSameOrigin(request.URL, t.offerURL) {
		request = request.Clone(request.Context())
		maps.Copy(request.Header, t.header)
	}
	return t.base.RoundTrip(request)
}
