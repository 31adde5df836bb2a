package mockchain_test

import (
	"encoding/base64"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/internal/dev/mockchain"
	"github.com/cuvane/cuvane/internal/dev/mockchain/chainapi"
)

func FuzzSellerDeliversNothingWithoutFunds(f *testing.F) {
	f.Add([]byte{}, []byte{})
	f.Add([]byte(`{"payload":{"signature":"0x`+strings.Repeat("1b", 65)+`","authorization":{"value":"10000","validBefore":"99999999999"}}}`),
		append(append([]byte{0, 1, 0, 0, 1}, make([]byte, 64)...), 0))
	handler := mockchain.NewHandler(mockchain.New())
	f.Fuzz(func(t *testing.T, payment, transaction []byte) {
		for _, content := range [][]byte{payment, []byte(`{"payload":{"transaction":"` + base64.StdEncoding.EncodeToString(transaction) + `"}}`)} {
			request, response := httptest.NewRequest(http.MethodGet, chainapi.SellerPath, nil), httptest.NewRecorder()
			request.Header.Set("Payment-Signature", base64.StdEncoding.EncodeToString(content))
			if handler.ServeHTTP(response, request); response.Code != http.StatusPaymentRequired {
				t.Errorf("the payment %q got status %d, expected 402", content, response.Code)
			}
		}
	})
}
