package x402

import (
	"bytes"
	"encoding/base64"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"golang.org/x/text/encoding/charmap"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
)

type offerVector struct {
	Name, Terms, Offer, Response, Reason string
	Protocols, Chains                    []string
	content                              []byte
}

// loadOfferVectors returns the x402 cases of the file that every SDK's tests read.
func loadOfferVectors(chain api.Chain) (vectors []offerVector) {
	var file struct {
		Templates map[string]map[string]string
		Cases     []offerVector
	}
	must(0, json.Unmarshal(must(os.ReadFile("testdata/offers.json")), &file, json.MatchCaseInsensitiveNames(true)))
	addComma := func(members string) string { return strings.TrimSuffix(","+members, ",") }
	for _, vector := range file.Cases {
		if slices.Contains(vector.Protocols, "x402") && slices.Contains(vector.Chains, chain.String()) {
			text := strings.NewReplacer("$terms", addComma(vector.Terms), "$offer", addComma(vector.Offer), "$response", addComma(vector.Response)).
				Replace(file.Templates["x402"][chain.String()])
			vector.content = []byte(must(charmap.ISO8859_1.NewEncoder().String(strings.ReplaceAll(text, "$PAYEE", defaultOffers[chain]["payTo"].(string)))))
			vectors = append(vectors, vector)
		}
	}
	return vectors
}

func TestOfferVectors(t *testing.T) {
	runOnBothChains(t, func(m *market) {
		var expectedTotal api.Amount
		for index, vector := range loadOfferVectors(m.buyer.Wallet.PayerAddress().Chain) {
			seller := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.Header.Get("Payment-Signature") == "" {
					writer.Header().Set(offerHeader, base64.StdEncoding.EncodeToString(vector.content))
					writer.WriteHeader(http.StatusPaymentRequired)
				}
				_, _ = io.Copy(writer, request.Body)
			}))
			m.url = seller.URL
			_, err := m.buyReport(Purchase{ID: "order-" + strconv.Itoa(index)})
			seller.Close()
			if vector.Reason == "" {
				expectedTotal += 1000
			}
			if (err == nil) != (vector.Reason == "") || err != nil && (!hasType[*NoPayableOfferError](err) || !strings.Contains(err.Error(), vector.Reason)) {
				m.Errorf("%s: err = %v, expected the reason %q", vector.Name, err, vector.Reason)
			}
		}
		m.expectPayments(0, expectedTotal)
	})
}

// A seller compares the repeated offer with its own.
func TestPaymentRepeatsTheSellersBytes(t *testing.T) {
	const text = "\"M\xe9t\xe9o \\ud83c\""
	content := `{"x402Version":2,"resource":[` + text + `],"accepts":[{"a":` + text + `}],"extensions":{"payment-identifier":{"info":{"b":` + text + `}}}}`
	required := must(readPaymentRequired(&http.Response{Header: http.Header{offerHeader: {base64.StdEncoding.EncodeToString([]byte(content))}}, Body: http.NoBody}))
	header := must(encodePaymentHeader(required, &offer{encoding: required.Accepts[0]}, &api.Payment{}, nil))
	payment := must(base64.StdEncoding.DecodeString(header.Get("Payment-Signature")))
	if bytes.Count(payment, []byte(text)) != 3 || !bytes.Contains(payment, []byte(`"id":"pay_`)) {
		t.Errorf("the payment is %q, expected %q three times, and an identifier", payment, text)
	}
}

func FuzzParseOffers(f *testing.F) {
	var adapters []chainAdapter
	for chain, offer := range defaultOffers {
		network := client.Network{USDC: must(api.ParseAddress(offer["asset"].(string))), ChainID: 8453, TokenName: "USD Coin", TokenVersion: "2"}
		adapters = append(adapters, (&Client{Wallet: &client.Wallet{}}).newAdapter(network))
		for _, vector := range loadOfferVectors(chain) {
			f.Add(vector.content)
		}
	}
	f.Add([]byte(`{"x402Version":1,"accepts":[null,{"extra":null}],"extensions":{"payment-identifier":1}}`))
	purchase := Purchase{MaxAmount: 1000}
	f.Fuzz(func(t *testing.T, encoding []byte) {
		required, err := readPaymentRequired(&http.Response{Header: http.Header{offerHeader: {base64.StdEncoding.EncodeToString(encoding)}}, Body: http.NoBody})
		if err != nil {
			return
		}
		for _, adapter := range adapters {
			offers, _ := parseOffers(adapter, purchase, required)
			for _, offer := range offers {
				if _, err := encodePaymentHeader(required, offer, &api.Payment{}, nil); err != nil || offer.intent.Amount > purchase.MaxAmount {
					t.Errorf("an offer of %s is accepted, and encoding its payment gives the error %v", offer.intent.Amount, err)
				}
			}
		}
	})
}
