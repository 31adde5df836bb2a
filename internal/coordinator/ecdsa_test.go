package coordinator

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/cluster"
	"github.com/cuvane/cuvane/internal/wire"
)

func TestECDSAHedgesHaveABudget(t *testing.T) {
	scheme := new(ecdsaScheme)
	expectHedges := func(now time.Duration, expected int) {
		t.Helper()
		count := 0
		for count <= maxSavedHedges && scheme.reserveHedge(now) {
			count++
		}
		if count != expected {
			t.Errorf("%d hedges are allowed at %s, expected %d", count, now, expected)
		}
	}
	expectHedges(time.Hour, maxSavedHedges)
	reply := &wire.SignReply{R: make([]byte, ecdsaNonceSize)}
	for range 3 * roundsPerHedge {
		scheme.combineNonces(&[cluster.Threshold]*wire.SignReply{reply, reply, reply})
	}
	expectHedges(time.Hour, 3)
	expectHedges(time.Hour+2*hedgeInterval, 2)
	expectHedges(2*time.Hour, maxSavedHedges)
}

func TestECDSASchemeRejectsMalformedNonceData(t *testing.T) {
	scheme, valid := new(ecdsaScheme), &wire.SignReply{R: make([]byte, ecdsaNonceSize)}
	for _, data := range [][]byte{nil, make([]byte, ecdsaNonceSize+1), append([]byte{2}, make([]byte, ecdsaNonceSize-1)...)} {
		if sum := scheme.combineNonces(&[cluster.Threshold]*wire.SignReply{valid, {R: data}, valid}); sum != nil {
			t.Errorf("nonce data %x gave the sum %x, expected none", data, sum)
		}
	}
	truncated := &candidate{r: make([]byte, ecdsaPointSize)}
	if scheme.assemble([]*candidate{truncated}); truncated.signature != nil {
		t.Errorf("a truncated seal gave signature %x", truncated.signature)
	}
}
