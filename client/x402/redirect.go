package x402

import (
	"fmt"
	"maps"
	"net/http"
	"net/url"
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
