package server_test

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"net/http"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
)

func TestRequestThatIsCutOffGetsNoFinalRejection(t *testing.T) {
	f := newFixture(t, 1)
	// The HTTP library reads the first 8 KiB of a body, and the server the rest.
	body := string(must(api.Encode(f.newPayment("order", api.Dollar)))) + strings.Repeat(" ", 10<<10)
	request := f.newRequest(agent, "PUT", walletPath+"/payments/order", body)
	var encoded bytes.Buffer
	must(0, request.Write(&encoded))
	for _, test := range []struct{ size, expectedStatus int }{{100, 408}, {2000, 408}, {encoded.Len() - 10, 408}, {encoded.Len(), 200}} {
		connection := must(tls.Dial("tcp", request.URL.Host, &tls.Config{RootCAs: f.RootCAs}))
		must(connection.Write(encoded.Bytes()[:test.size]))
		must(0, connection.CloseWrite())
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		must(0, err)
		if response.StatusCode != test.expectedStatus {
			t.Errorf("%d of %d bytes got status %d, expected %d", test.size, encoded.Len(), response.StatusCode, test.expectedStatus)
		}
		_, _ = response.Body.Close(), connection.Close()
	}
}
