package mcpserver

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"slices"
	"testing"

	"code.dny.dev/ssrf"
)

func TestProxyGetsOnlyHTTPSRequestsForHostsThatAreNotPrivate(t *testing.T) {
	targets := make(chan string, 10)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		targets <- request.Host
		writer.WriteHeader(http.StatusForbidden)
	}))
	defer proxy.Close()
	transport := newSellerTransport([]netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:8443")}, func(*http.Request) (*url.URL, error) { return url.Parse(proxy.URL) })
	transport.lookUpHost = func(_ context.Context, _, host string) ([]netip.Addr, error) {
		if host == "private.test" || host == "xn--privt-jra.test" {
			return []netip.Addr{netip.MustParseAddr("::ffff:127.0.0.1")}, nil
		}
		return nil, errors.New("no such host")
	}
	for target, isRefused := range map[string]bool{
		"https://seller.test": false, "https://private.test:8443": false, "https://private.test": true, proxy.URL: true,
		"https://privät.test": true, "https://127.1": true, "https://2130706433": true, "https://0x7F.0.0.0x1.": true,
	} {
		if _, err := (&http.Client{Transport: transport}).Get(target); errors.Is(err, ssrf.ErrProhibitedIP) != isRefused { //nolint:bodyclose,noctx // Each call fails.
			t.Errorf("%s gives %v, expected isRefused = %t", target, err, isRefused)
		}
	}
	if actual := []string{<-targets, <-targets}; len(targets) > 0 || !slices.Contains(actual, "seller.test:443") {
		t.Errorf("the proxy got %q and %d more requests, expected the two allowed hosts", actual, len(targets))
	}
}
