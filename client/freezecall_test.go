package client

import (
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

func TestFreezeIsSignedAgainUnderItsCallID(t *testing.T) {
	c, now := &Client{session: &session{manifest: &cluster.Manifest{ShardCount: 1}}}, time.Now()
	first, second := c.newFreeze(businessPath, "acme"), c.newFreeze(businessPath, "acme")
	if !strings.Contains(first.target, "/freeze?"+api.CallIDParameter+"=") || first.target == second.target {
		t.Errorf("the targets are %s and %s, expected two call IDs", first.target, second.target)
	}
	if !first.needsSignature(now.Add(-2*resignInterval), now) {
		t.Error("a freeze keeps its first timestamp")
	}
	if relayed := c.WithPasskey(PasskeyCaller{}).newFreeze(businessPath, "acme"); relayed.needsSignature(now.Add(-2*resignInterval), now) {
		t.Errorf("%s would need a second assertion", relayed.target)
	}
}
