package transport

import (
	"crypto/tls"
	"net"
	"strings"
	"testing"
)

func TestPeerPortRejectsTLSBefore13(t *testing.T) {
	t.Parallel()
	for maxVersion, expectedError := range map[uint16]string{tls.VersionTLS12: "unsupported versions", tls.VersionTLS13: ""} {
		config, err := newTLSConfig(testKeys[0].Identity, "test/1")
		if err != nil {
			t.Fatal(err)
		}
		clientConfig := config.Clone()
		clientConfig.MinVersion, clientConfig.MaxVersion = tls.VersionTLS12, maxVersion
		clientEnd, serverEnd := net.Pipe()
		go func() { _ = tls.Client(clientEnd, clientConfig).Handshake() }()
		err = tls.Server(serverEnd, config).Handshake()
		serverEnd.Close()
		if (err == nil) != (expectedError == "") || err != nil && !strings.Contains(err.Error(), expectedError) {
			t.Errorf("the handshake of a %s client returned %v, expected error %q", tls.VersionName(maxVersion), err, expectedError)
		}
	}
}
