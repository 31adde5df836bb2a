package client

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"net/http"
	"time"

	"github.com/cuvane/cuvane/api"
)

// maxAssertionAge is the age from which a freeze's assertion is renewed. It is valid until the next signature.
const maxAssertionAge = api.MaxClockSkew - 2*resignInterval

// PasskeyCaller is a passkey whose proofs a browser has made.
type PasskeyCaller struct {
	// Key is the result of [api.Passkey.ComputeKey].
	Key api.Key
	// SessionProof authenticates all reads with the Unix millisecond ReadTimestamp.
	SessionProof  []byte
	ReadTimestamp int64
	// GetAssertion returns the proof of a call that changes state, whose timestamp is CommandTimestamp. After an
	// error, the call returns that error and sends nothing.
	GetAssertion     func(signingText []byte) ([]byte, error)
	CommandTimestamp int64
}

// WithPasskey returns a client that relays the calls of caller, and shares c's connections.
func (c *Client) WithPasskey(caller PasskeyCaller) *Client {
	signCall := func(request *call, now time.Time) (signed credentials, err error) {
		signed = credentials{key: caller.Key, timestamp: caller.ReadTimestamp, bodyHash: sha256.Sum256(request.body), passkeyProof: caller.SessionProof}
		if request.isMutation {
			signed.timestamp = caller.CommandTimestamp
			signed.passkeyProof, err = caller.GetAssertion(c.buildSigningText(request, &signed))
		}
		if request.callKey != nil && now.Sub(time.UnixMilli(signed.timestamp)) > maxAssertionAge {
			signed.timestamp = now.UnixMilli()
			signature := ed25519.Sign(ed25519.PrivateKey(request.callKey), c.buildSigningText(request, &signed))
			signed.passkeyProof = api.EncodePasskeyRenewal(signed.passkeyProof, caller.CommandTimestamp, [64]byte(signature))
		}
		signed.signature = api.HashPasskeyProof(signed.passkeyProof)
		return signed, err
	}
	return &Client{session: c.session, publicKey: caller.Key, signCall: signCall, isPasskey: true}
}

// FindPasskey returns the enrolled passkey with a WebAuthn credential ID. The caller's key needs no role.
func (c *Client) FindPasskey(ctx context.Context, business string, credentialID []byte) (*api.Passkey, error) {
	request := c.newCall(http.MethodGet, businessPath+"/passkey", business)
	request.target += "?credential_id=" + base64.RawURLEncoding.EncodeToString(credentialID)
	return fetch[api.Passkey](ctx, c, request, nil)
}

// GetDirectory returns the caller's roles in a business, and the names of its people and payees.
func (c *Client) GetDirectory(ctx context.Context, business string) (*api.Directory, error) {
	return fetch[api.Directory](ctx, c, c.newCall(http.MethodGet, businessPath+"/directory", business), nil)
}
