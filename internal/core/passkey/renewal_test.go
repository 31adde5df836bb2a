package passkey_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/passkey"
)

const assertedAt = 1_800_000_000_000

var (
	renewalKey   = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	renewalQuery = "?" + api.CallIDParameter + "=" + hex.EncodeToString(renewalKey.Public().(ed25519.PublicKey))
	freezeTarget = "/v1/businesses/acme/freeze" + renewalQuery
)

func buildText(target string, timestamp int64) []byte {
	return api.AppendSigningText(nil, api.Hash{1}, "POST", target, timestamp, nil)
}

func buildRenewal(assertedTarget string, text []byte, signer ed25519.PrivateKey) []byte {
	return api.EncodePasskeyRenewal(phone.SignText(buildText(assertedTarget, assertedAt)), assertedAt, [64]byte(ed25519.Sign(signer, text)))
}

func TestRenewalRules(t *testing.T) {
	maxAge, walletTarget := passkey.MaxRenewalAge.Milliseconds(), "/v1/businesses/acme/wallets/w/freeze"+renewalQuery
	closeTarget, longerTarget := "/v1/businesses/acme/wallets/w/close"+renewalQuery, "/v1/businesses/acme/agent-rotations?a=/freeze"+renewalQuery
	for name, test := range map[string]struct {
		assertedTarget, target string
		age                    int64
		signer                 ed25519.PrivateKey
		message                string
	}{
		"business":         {freezeTarget, freezeTarget, maxAge, renewalKey, ""},
		"wallet":           {walletTarget, walletTarget, 0, renewalKey, ""},
		"too late":         {freezeTarget, freezeTarget, maxAge + 1, renewalKey, "expected within"},
		"too early":        {freezeTarget, freezeTarget, -1, renewalKey, "expected within"},
		"other signer":     {freezeTarget, freezeTarget, 1, ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize)), "has not signed"},
		"other target":     {walletTarget, freezeTarget, 1, renewalKey, "another request"},
		"other command":    {closeTarget, closeTarget, 1, renewalKey, "only a freeze"},
		"path in a query":  {longerTarget, longerTarget, 1, renewalKey, "only a freeze"},
		"without call IDs": {"/v1/businesses/acme/freeze", "/v1/businesses/acme/freeze", 1, renewalKey, "only a freeze"},
	} {
		t.Run(name, func(t *testing.T) {
			text := buildText(test.target, assertedAt+test.age)
			expectError(t, passkey.VerifyCommand(phone.ComputeKey(), text, buildRenewal(test.assertedTarget, text, test.signer)), test.message)
		})
	}
}

func FuzzRenewal(f *testing.F) {
	text := buildText(freezeTarget, assertedAt+1)
	renewal, assertion := buildRenewal(freezeTarget, text, renewalKey), phone.SignText(text)
	f.Add(renewal)
	f.Add(assertion)
	f.Fuzz(func(t *testing.T, proof []byte) {
		if isValid := passkey.VerifyCommand(phone.ComputeKey(), text, proof) == nil; isValid != (bytes.Equal(proof, renewal) || bytes.Equal(proof, assertion)) {
			t.Fatalf("the validity of %x is %t", proof, isValid)
		}
	})
}
