package server_test

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
)

func TestAuthentication(t *testing.T) {
	f := newFixture(t, 1)
	payment := string(must(api.Encode(f.newPayment("order", api.Dollar))))
	for _, test := range []struct {
		method, target, body string
		expectedStatus       int
		expectedDetail       string
	}{
		{"GET", walletPath, "", 403, "forbidden"},
		{"PUT", walletPath + "/payments/order", payment, 403, "forbidden"},
		{"PUT", walletPath + "/payments/order", `{"intent":1}`, 400, "intent: expected an object, got 1"},
		{"PUT", businessPath, `{"daily_cap":null}`, 400, "daily_cap: expected a string, got null"},
		{"POST", walletPath + "/check", `{`, 400, "invalid JSON"},
		{"GET", "/v1/businesses/-acme", "", 400, `business \"-acme\"`},
		{"PUT", walletPath + "/payments/a%2Fb", payment, 400, `request_id \"a/b\"`},
		{"GET", businessPath + "/payments?staus=signed", "", 400, `unknown query parameter \"staus\"`},
		{"GET", businessPath + "/payments?status=paid", "", 400, `status \"paid\"`},
		{"GET", businessPath + "/wallets?limit=1001", "", 400, `limit \"1001\"`},
		{"GET", businessPath + "/wallets?limit=1&limit=2", "", 400, `limit appears 2 times`},
		{"GET", businessPath + "/wallets?prefix=%zz", "", 400, `%zz`},
		{"GET", businessPath + "/wallets?prefix=" + strings.Repeat("a", 3000), "", 400, `the maximum is 2048`},
		{"GET", businessPath + "/events?wait=-1s", "", 400, `wait \"-1s\"`},
	} {
		f.expect(test.expectedStatus, unauthorized, test.method, test.target, test.body, test.expectedDetail)
		f.expect(401, nil, test.method, test.target, test.body, api.HeaderKey)
		request := f.newRequest(nil, test.method, test.target, test.body)
		f.sign(request, agent, time.Now(), test.body+" ")
		f.expectAnswer(401, request, "is not the signature")
	}
	f.expect(404, agent, "GET", walletPath+"/payments/order", nil)
	f.expect(404, admin, "PATCH", businessPath, nil, "not a call of this API")
	f.expect(404, admin, "GET", businessPath+"/", nil, "not a call of this API")
}

func TestTimestamp(t *testing.T) {
	f := newFixture(t, 0)
	for offset, expectedStatus := range map[time.Duration]int{-6 * time.Minute: 401, -4 * time.Minute: 200, 4 * time.Minute: 200, 6 * time.Minute: 401} {
		request := f.newRequest(nil, "GET", businessPath, nil)
		f.sign(request, admin, time.Now().Add(offset), "")
		f.expectAnswer(expectedStatus, request)

		// A dry run is a read although its method is POST, so no leader checks its timestamp again.
		body := string(must(api.Encode(f.newPayment("order", api.Dollar))))
		request = f.newRequest(nil, "POST", walletPath+"/check", body)
		f.sign(request, agent, time.Now().Add(offset), body)
		f.expectAnswer(expectedStatus, request)
	}
	for _, timestamp := range []string{"", "now", strconv.Itoa(math.MinInt64)} {
		request := f.newRequest(admin, "GET", businessPath, nil)
		request.Header.Set(api.HeaderTimestamp, timestamp)
		f.expectAnswer(401, request, api.HeaderTimestamp, timestamp)
	}
}

func TestSizeLimits(t *testing.T) {
	for _, isChunked := range []bool{false, true} {
		t.Run(fmt.Sprint("isChunked=", isChunked), func(t *testing.T) {
			f := newFixture(t, 1)
			for excess, expectedStatus := range []int{200, 413} {
				for _, test := range []struct {
					key     []byte
					target  string
					body    any
					maxSize int
				}{
					{agent, walletPath + "/payments/order", f.newPayment("order", api.Dollar), api.MaxPaymentBodySize},
					{admin, walletPath + "/policy", newWalletPolicy(2), api.MaxBodySize},
				} {
					body := string(must(api.Encode(test.body)))
					request := f.newRequest(test.key, "PUT", test.target, body+strings.Repeat(" ", test.maxSize+excess-len(body)))
					if request.GetBody = nil; isChunked {
						request.ContentLength = -1
					}
					f.expectAnswer(expectedStatus, request)
				}
			}
		})
	}
	f := newFixture(t, 1)
	request := f.newRequest(admin, "GET", businessPath, nil)
	request.Header.Set("X-Padding", strings.Repeat("a", 9000))
	f.expectAnswer(431, request, "headers_too_large", "headers exceed")
}
