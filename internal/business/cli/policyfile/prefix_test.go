package policyfile

import (
	"errors"
	"testing"

	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

func TestShortPrefixInARemarkIsAnError(t *testing.T) {
	var failure error
	if _, err := parseDenialText(deniedBase+"\nthe wallet "+deniedSolana[:12]+" is listed too\n", DenialSelection{}); err == nil {
		failure = errors.New("the prefix of a Solana address is skipped, expected an error")
	}
	knownbug.ExpectFailure(t, failure)
}
