package console

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/passkey"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// The headers with which the page authenticates to a Host, as JSON.
const (
	sessionHeader   = "Cuvane-Console-Session"
	assertionHeader = "Cuvane-Console-Assertion"
)

// browserAssertion is a WebAuthn AuthenticatorAssertionResponse.
type browserAssertion struct {
	CredentialID      []byte `json:"credential_id"`
	AuthenticatorData []byte `json:"authenticator_data"`
	ClientDataJSON    []byte `json:"client_data_json"`
	Signature         []byte `json:"signature"`
	// Timestamp is that of the challengeError that it answers, if any.
	Timestamp int64 `json:"timestamp"`
}

func (a *browserAssertion) encode(origin, publicKey []byte) ([]byte, error) {
	signature, err := passkey.NormalizeSignature(publicKey, a.Signature)
	if err != nil {
		return nil, newInvalidRequest(err)
	}
	assertion := passkey.Assertion{Origin: origin, PublicKey: publicKey, AuthenticatorData: a.AuthenticatorData, ClientDataJSON: a.ClientDataJSON, Signature: signature}
	return assertion.Encode(), nil
}

// A challengeError asks the page to repeat its call with an assertion. Nothing was sent to the cluster.
type challengeError struct {
	Challenge []byte `json:"challenge"`
	Timestamp int64  `json:"timestamp"`
}

func (*challengeError) Error() string { return "the call needs a passkey's assertion" }

// encodeDelegation completes the assertion that starts a session with its passkey's public key, which browsers do not keep.
func (h *Host) encodeDelegation(request *http.Request) (any, error) {
	var assertion browserAssertion
	business := request.URL.Query().Get("business")
	if err := api.CheckID("business", business); err != nil {
		return nil, newInvalidRequest(err)
	}
	if err := json.UnmarshalRead(io.LimitReader(request.Body, maxHeaderSize), &assertion); err != nil {
		return nil, newInvalidRequest(err)
	}
	ctx, cancel := context.WithTimeout(request.Context(), callTimeout)
	defer cancel()
	credential, err := h.Client.FindPasskey(ctx, business, assertion.CredentialID)
	if err != nil {
		return nil, err
	}
	delegation, err := assertion.encode([]byte(credential.Origin), credential.PublicKey)
	return map[string][]byte{"delegation": delegation}, err
}

// authenticatePasskey returns a caller that relays the request's proofs. The cluster verifies them again, and checks the role.
func (h *Host) authenticatePasskey(request *http.Request) (*caller, error) {
	var header struct {
		Business   string   `json:"business"`
		Delegation []byte   `json:"delegation"`
		SessionKey api.Key  `json:"session_key"`
		ExpiresAt  int64    `json:"expires_at"`
		Timestamp  int64    `json:"timestamp"`
		Signature  [64]byte `json:"signature"`
	}
	if json.Unmarshal([]byte(request.Header.Get(sessionHeader)), &header) != nil {
		return nil, newSessionProblem("Sign in with your passkey.")
	}
	delegation, err := passkey.ParseAssertion(header.Delegation)
	if err != nil {
		return nil, newSessionProblem(err.Error())
	}
	proof := passkey.SessionProof{SessionKey: header.SessionKey, ExpiresAt: header.ExpiresAt, Signature: header.Signature, Assertion: header.Delegation}
	credential, now := api.Passkey{Origin: string(delegation.Origin), PublicKey: delegation.PublicKey}, time.Now().UnixMilli()
	relayed := client.PasskeyCaller{Key: credential.ComputeKey(), SessionProof: proof.Encode(), ReadTimestamp: header.Timestamp, CommandTimestamp: now}
	read := passkey.Read{ClusterID: h.ClusterID, Business: header.Business, Key: relayed.Key, Timestamp: header.Timestamp}
	if err := passkey.VerifySession(read, relayed.SessionProof, now); err != nil {
		return nil, newSessionProblem(err.Error())
	}
	relayed.GetAssertion = func(text []byte) ([]byte, error) { return nil, &challengeError{passkey.ComputeChallenge(text), now} }
	if text := request.Header.Get(assertionHeader); text != "" {
		var assertion browserAssertion
		if err := json.Unmarshal([]byte(text), &assertion); err != nil {
			return nil, newInvalidRequest(err)
		}
		relayed.CommandTimestamp = assertion.Timestamp
		relayed.GetAssertion = func([]byte) ([]byte, error) { return assertion.encode(delegation.Origin, delegation.PublicKey) }
	}
	return &caller{Client: h.Client.WithPasskey(relayed), ClusterID: h.ClusterID, Business: header.Business, Balances: h.Balances, IsPasskey: true}, nil
}

// detectRemovedPasskey returns a problem that ends the page's session if err is due to a passkey without any role, and otherwise err.
func (c *caller) detectRemovedPasskey(ctx context.Context, err error) error {
	if !c.IsPasskey || !isForbidden(err) {
		return err
	}
	if _, directoryError := c.fetchDirectory(ctx); !isForbidden(directoryError) {
		return err
	}
	return newSessionProblem(fmt.Sprintf("This passkey has no role in business %q. Ask an admin to enroll it.", c.Business))
}

// checkPasskeyScope returns an error if the cluster would reject c's passkey as a signer of d. A policy needs its base.
func (c *caller) checkPasskeyScope(d *draft) error {
	if !c.IsPasskey {
		return nil
	}
	request := logformat.Request{BusinessPolicy: d.change.BusinessPolicy, WalletPolicy: d.change.WalletPolicy, Rotation: d.change.Rotation}
	var business *policy.Business
	var wallet *policy.Wallet
	switch {
	case request.BusinessPolicy != nil:
		request.Kind, business = logformat.PutBusiness, policy.NewBusiness(d.base.Business)
	case request.WalletPolicy != nil:
		request.Kind, wallet = logformat.PutWalletPolicy, policy.NewWallet(d.base.Wallet)
	case request.Rotation != nil:
		request.Kind = logformat.RotateAgent
	default: // All other kinds of change have the scope of this one.
		request.Kind = logformat.CreateWallets
	}
	return record.CheckPasskeyScope(&request, business, wallet, true)
}
