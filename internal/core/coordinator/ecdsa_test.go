package coordinator

import (
	"testing"

	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/scheme"
)

func TestECDSASchemeRejectsMalformedNonceData(t *testing.T) {
	ecdsa, valid := new(ecdsaScheme), &peerproto.MemberReply{R: make([]byte, ecdsaNonceSize)}
	for _, data := range [][]byte{nil, make([]byte, ecdsaNonceSize+1), append([]byte{2}, make([]byte, ecdsaNonceSize-1)...)} {
		if sum := ecdsa.combineNonces(memberReplies{valid, {R: data}, valid}); sum != nil {
			t.Errorf("nonce data %x gave the sum %x, expected none", data, sum)
		}
	}
	truncated := &ledger.OpenedSeal{R: make([]byte, ecdsaPointSize)}
	if ledger.AssembleSignatures(scheme.ECDSA, []*ledger.OpenedSeal{truncated}); truncated.Signature != nil {
		t.Errorf("a truncated seal gave signature %x", truncated.Signature)
	}
}
