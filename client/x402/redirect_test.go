package x402

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/cuvane/cuvane/api"
)

func TestOnlyTheOriginOfTheOfferReceivesThePayment(t *testing.T) {
	m := newMarket(t, api.ChainBase)
	startServer := func(handler http.HandlerFunc) string {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		return server.URL
	}
	startOtherOrigin := func(name string, handler http.HandlerFunc) string {
		return startServer(func(writer http.ResponseWriter, request *http.Request) {
			if request.Header.Get("Payment-Signature") != "" {
				t.Errorf("the origin %s received the payment", name)
			}
			handler(writer, request)
		})
	}
	downloadURL := startOtherOrigin("after the seller", func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = writer.Write([]byte("query"))
	})
	sellerURL := startServer(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Location", downloadURL)
		m.ServeHTTP(writer, request)
	})
	m.editSeller(func() { m.paidStatus = http.StatusSeeOther })
	m.url = startOtherOrigin("before the seller", http.RedirectHandler(sellerURL, http.StatusTemporaryRedirect).ServeHTTP)
	must(m.buyReport(Purchase{ID: "order"}))
	m.expectPayments(1, 1000)
}

func TestOnlyTheFirstOriginReceivesTheCallersCredentials(t *testing.T) {
	m := newMarket(t, api.ChainBase)
	seller := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		for _, name := range []string{"Authorization", "Cookie", "Referer"} {
			if value := request.Header.Get(name); value != "" {
				t.Errorf("another origin received %s: %s", name, value)
			}
		}
		m.ServeHTTP(writer, request)
	}))
	t.Cleanup(seller.Close)
	locations := map[string]string{"/first": "/second", "/second": seller.URL, "/loop": "/loop"}
	link := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Authorization") == "" {
			t.Errorf("the request for %s has no Authorization", request.URL)
		}
		http.Redirect(writer, request, locations[request.URL.Path], http.StatusFound)
	}))
	t.Cleanup(link.Close)
	fetchPath := func(path string) error {
		request := must(http.NewRequestWithContext(t.Context(), http.MethodGet, link.URL+path, nil))
		request.Header = http.Header{"Authorization": {"Bearer token"}, "Cookie": {"id=1"}}
		response, _, err := m.buyer.Fetch(request, Purchase{ID: "order"})
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
	must(0, fetchPath("/first"))
	must(0, fetchPath("/second?token=secret"))
	if fetchPath("/loop") == nil {
		t.Error("a redirect loop gave no error")
	}
	m.expectPayments(1, 1000)
}
