package client

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
)

func TestLargeCallAnnouncesTheSignedHashOfItsBody(t *testing.T) {
	var signedText string
	c := &Client{session: new(session), sign: func(text []byte) [64]byte {
		signedText = string(text)
		return [64]byte{}
	}}
	header, request := http.Header{}, &call{method: http.MethodPut, body: make([]byte, api.MaxPaymentBodySize+1)}
	(&requestCopy{call: request, credentials: c.signCall(request, time.Now())}).addHeaders(header)
	if hash := header.Get(api.HeaderBodyHash); !strings.HasSuffix(signedText, "\n"+hash) {
		t.Errorf("header %s is %q, expected the last line of %q", api.HeaderBodyHash, hash, signedText)
	}
}
