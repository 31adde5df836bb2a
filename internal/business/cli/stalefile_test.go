package cli

import (
	"errors"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/policy"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// The file is an edit of version 1 whose version was incremented, and another edit has made version 2.
func TestIncrementedFileWithoutABaseHashIsStale(t *testing.T) {
	target := policyTarget[api.WalletPolicy]{hash: policy.HashWallet}
	var violation error
	if target.explainStaleFile(&api.WalletPolicy{Version: 2}, comparison{FileVersion: 2, CurrentVersion: 2}, 0) == "" {
		violation = errors.New("the file may replace version 2")
	}
	knownbug.ExpectFailure(t, violation)
}
