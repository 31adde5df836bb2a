package mcpserver

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"syscall"
	"time"

	"code.dny.dev/ssrf"
	"golang.org/x/net/idna"

	"github.com/cuvane/cuvane/internal/lib/httppool"
)

const (
	maxHeaderSize = 256 << 10
	// lookupTimeout is short because a sandbox may drop DNS queries.
	lookupTimeout = time.Second
)

// numericHost matches a host that inet_aton may read as an address, such as 127.1. Go's resolver does not, but a proxy's may.
var numericHost = regexp.MustCompile(`(?i)(^|\.)(\d+|0x[\da-f]*)\.?$`)

// sellerTransport reaches only public addresses and privateSellers.
type sellerTransport struct {
	privateSellers  []netip.AddrPort
	guard           *ssrf.Guardian
	selectProxy     func(*http.Request) (*url.URL, error)
	lookUpHost      func(ctx context.Context, network, host string) ([]netip.Addr, error)
	direct, proxied http.RoundTripper
}

// NewSellerClient returns an HTTP client that connects only to public addresses and to privateSellers. The check applies
// to each connection, so neither a DNS answer nor a redirect evades it. With HTTPS_PROXY, see [sellerTransport.RoundTrip].
func NewSellerClient(privateSellers []netip.AddrPort) *http.Client {
	return &http.Client{Transport: newSellerTransport(privateSellers, http.ProxyFromEnvironment)}
}

func newSellerTransport(privateSellers []netip.AddrPort, selectProxy func(*http.Request) (*url.URL, error)) *sellerTransport {
	t := &sellerTransport{privateSellers: privateSellers, guard: ssrf.New(ssrf.WithAnyPort()), selectProxy: selectProxy, lookUpHost: net.DefaultResolver.LookupNetIP}
	dialer := &net.Dialer{Control: t.checkAddress}
	t.direct = httppool.NewTransport(&http.Transport{DialContext: dialer.DialContext, IdleConnTimeout: time.Minute, MaxResponseHeaderBytes: maxHeaderSize})
	t.proxied = httppool.NewTransport(&http.Transport{Proxy: selectProxy, IdleConnTimeout: time.Minute, MaxResponseHeaderBytes: maxHeaderSize})
	return t
}

func (t *sellerTransport) checkAddress(network, address string, connection syscall.RawConn) error {
	if target, err := netip.ParseAddrPort(address); err == nil && slices.Contains(t.privateSellers, target) {
		return nil
	}
	return t.guard.Safe(network, address, connection)
}

// RoundTrip gives a proxy only https requests, and only for a host that has no private address here. The proxy hides the
// address that it connects to, but a server there must still have a trusted certificate for the host.
func (t *sellerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if proxy, err := t.selectProxy(request); request.URL.Scheme != "https" || proxy == nil && err == nil {
		return t.direct.RoundTrip(request)
	}
	if err := t.checkHost(request.Context(), request.URL); err != nil {
		if request.Body != nil {
			_ = request.Body.Close()
		}
		return nil, err
	}
	return t.proxied.RoundTrip(request)
}

// checkHost accepts a name that only the proxy can resolve.
func (t *sellerTransport) checkHost(ctx context.Context, target *url.URL) error {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	host := target.Hostname()
	if encoded, err := idna.Lookup.ToASCII(host); err == nil { // The transport gives the proxy this form.
		host = encoded
	}
	if _, err := netip.ParseAddr(host); err != nil && numericHost.MatchString(host) {
		return fmt.Errorf("%w: host %q is not in the standard notation of IPv4", ssrf.ErrProhibitedIP, host)
	}
	addresses, _ := t.lookUpHost(ctx, "ip", host)
	for _, address := range addresses {
		network, port := "tcp6", target.Port()
		if address = address.Unmap(); address.Is4() {
			network = "tcp4"
		}
		if port == "" {
			port = "443"
		}
		if err := t.checkAddress(network, net.JoinHostPort(address.String(), port), nil); err != nil {
			return err
		}
	}
	return nil
}
