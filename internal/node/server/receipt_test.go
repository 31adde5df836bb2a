package server

import (
	"net/http"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/internal/core/codec"
)

func TestForwardedReceiptMustFitAHeader(t *testing.T) {
	for encoded, isValid := range map[string]bool{
		`{"level":"applied"}`: true, "{}\r\nCuvane-Leader: https://example.com": false, strings.Repeat("a", maxReceiptSize+1): false,
	} {
		d := codec.NewDecoder(appendReply(nil, 1, &response{status: http.StatusOK, receipt: []byte(encoded)}))
		readMessageHeader(&d)
		if answer := readReply(&d); (d.Finish() == nil) != isValid || isValid && string(answer.receipt) != encoded {
			t.Errorf("receipt %.40q decoded as %.40q with error %v, expected isValid = %v", encoded, answer.receipt, d.Err(), isValid)
		}
	}
}
