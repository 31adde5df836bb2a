package bench

import "fmt"

// Transport says how the generator sends its calls. It implements pflag.Value.
type Transport string

// The transports. The zero value means TransportHTTP1.
const (
	TransportHTTP1 Transport = "http1"
	TransportHTTP2 Transport = "http2"
	// TransportStream multiplexes payments, and sends other calls over HTTP/2.
	TransportStream Transport = "stream"
	// TransportSDK sends payments through the Go SDK, with all its checks and retries, and other calls over HTTP/2.
	TransportSDK Transport = "sdk"
)

func (t *Transport) String() string { return string(*t) }

// Type implements pflag.Value.
func (*Transport) Type() string { return "NAME" }

// Set implements pflag.Value.
func (t *Transport) Set(name string) error {
	if *t = Transport(name); *t != TransportHTTP1 && *t != TransportHTTP2 && *t != TransportStream && *t != TransportSDK {
		return fmt.Errorf("expected %s, %s, %s or %s", TransportHTTP1, TransportHTTP2, TransportStream, TransportSDK)
	}
	return nil
}
