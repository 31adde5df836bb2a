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
	c := &Client{session: new(session), sign: func(text []byte) []byte {
		signedText = string(text)
		return nil
	}}
	header := c.signCall(&call{method: http.MethodPut, body: make([]byte, api.MaxPaymentBodySize+1)}, time.Now())
	if hash := header.Get(api.HeaderBodyHash); !strings.HasSuffix(signedText, "\n"+hash) {
		t.Errorf("header %s is %q, expected the last line of %q", api.HeaderBodyHash, hash, signedText)
	}
}
