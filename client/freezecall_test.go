package client

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/passkey"
	"github.com/cuvane/cuvane/internal/core/passkey/passkeytest"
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

func TestPasskeysFreezeIsRenewedWithoutAnotherAssertion(t *testing.T) {
	c, phone, start := &Client{session: &session{manifest: &cluster.Manifest{ShardCount: 1}}}, passkeytest.NewES256("phone"), time.Now()
	var assertion []byte
	c = c.WithPasskey(PasskeyCaller{Key: phone.ComputeKey(), CommandTimestamp: start.UnixMilli(), GetAssertion: func(text []byte) ([]byte, error) {
		if assertion == nil {
			assertion = phone.SignText(text)
		}
		return assertion, nil
	}}).WithFreezeCallKey(GenerateKey())
	e := execution{client: c, request: c.newFreeze(walletPath, "acme", "w")}
	for now := start; now.Sub(start) < 20*time.Minute; now = now.Add(10 * time.Second) {
		err := e.refreshSignature(now)
		err = errors.Join(err, passkey.VerifyCommand(e.credentials.key, c.buildSigningText(e.request, &e.credentials), e.credentials.passkeyProof))
		if age := now.Sub(time.UnixMilli(e.credentials.timestamp)); err != nil || age >= api.MaxClockSkew {
			t.Fatalf("after %v, the timestamp's age is %v and the error %v", now.Sub(start), age, err)
		}
	}
}
