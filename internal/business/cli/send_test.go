package cli

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/cuvane/cuvane/internal/business/cli/profile"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/dev/mockchain"
)

func TestVerifierCountsAsARelayOnlyIfItServesOne(t *testing.T) {
	for _, servesRelay := range []bool{false, true} {
		mux := http.NewServeMux()
		mux.Handle("/", mockchain.NewHandler(mockchain.New()))
		if servesRelay {
			mux.HandleFunc(devcluster.RelayPath+"/v1/status", func(http.ResponseWriter, *http.Request) {})
		}
		verifier := httptest.NewServer(mux)
		t.Cleanup(verifier.Close)
		s := &session{ctx: t.Context(), profile: &profile.Profile{VerifierURL: verifier.URL}}
		if relay, err := s.selectPaymentRelay(&payOptions{submits: true}); err != nil || (relay != nil) != servesRelay {
			t.Errorf("servesRelay is %t, and selectPaymentRelay = %v, %v", servesRelay, relay, err)
		}
	}
}
