package client

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
)

func TestDryRunIsSkippedOnlyIfNoAllowedClockErrorMatters(t *testing.T) {
	limits := chain.Limits{MaxValidity: time.Hour}
	for validity, expected := range map[time.Duration]bool{
		api.MaxClockSkew:                           false,
		api.MaxClockSkew + time.Second:             true,
		time.Hour - api.MaxClockSkew:               true,
		time.Hour - api.MaxClockSkew + time.Second: false,
	} {
		if actual := isAlwaysValid(authorizationBuilder{validity: validity}, limits); actual != expected {
			t.Errorf("isAlwaysValid = %t for validity %s, expected %t", actual, validity, expected)
		}
	}
}
