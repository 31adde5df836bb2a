package coordinator

import (
	"testing"

	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/scheme"
	"github.com/cuvane/cuvane/internal/crypto/dkls"
)

func TestTruncatedECDSASealGivesNoSignature(t *testing.T) {
	truncated := &ledger.OpenedSeal{R: make([]byte, len(dkls.Share{}.R))}
	if ledger.AssembleSignatures(scheme.ECDSA, []*ledger.OpenedSeal{truncated}); truncated.Signature != nil {
		t.Errorf("a truncated seal gave signature %x", truncated.Signature)
	}
}
