package server

import (
	"encoding/base64"
	"fmt"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/passkey"
	"github.com/cuvane/cuvane/internal/crypto/zip215"
)

func (c *call) decodePasskeyProof(header []byte) *api.Problem {
	var err error
	if c.passkeyProof, err = base64.StdEncoding.AppendDecode(nil, header); err != nil || len(c.passkeyProof) > passkey.MaxProofSize {
		return api.NewProblem(api.ProblemUnauthenticated, "header %s must be the base64 of at most %d bytes", api.HeaderPasskey, passkey.MaxProofSize)
	}
	return nil
}

// addAssertion completes a request that was parsed from c.
func (c *call) addAssertion(request *logformat.Request, err error) (*logformat.Request, error) {
	switch {
	case err != nil || len(c.passkeyProof) == 0:
	//guard:reject I1 TestPasskeyProofsOverHTTP
	case request.Kind == logformat.PutPayment:
		return nil, api.NewProblem(api.ProblemForbidden, "a passkey cannot submit a payment")
	default:
		request.Assertion = string(c.passkeyProof)
	}
	return request, err
}

func (s *Server) verifySignature(c *call, signingText []byte) bool {
	if len(c.passkeyProof) > 0 {
		return s.checkPasskeyProof(c, signingText) == nil
	}
	return zip215.Verify(c.key, signingText, c.signature)
}

func (s *Server) checkPasskeyProof(c *call, signingText []byte) error {
	if c.signature != api.HashPasskeyProof(c.passkeyProof) {
		return fmt.Errorf("header %s must be its SHA-512 hash", api.HeaderSignature)
	}
	//guard:reject I1 TestPasskeyProofsOverHTTP
	if !c.isRead {
		return passkey.VerifyCommand(c.key, signingText, c.passkeyProof)
	}
	now, _ := s.config.Backend.GetClusterTime()
	return passkey.VerifySession(passkey.Read{ClusterID: s.clusterID, Business: c.business, Key: c.key, Timestamp: c.timestamp}, c.passkeyProof, now)
}

func (s *Server) explainPasskeyProof(c *call) *api.Problem {
	if _, hasClockQuorum := s.config.Backend.GetClusterTime(); c.isRead && !hasClockQuorum { // The session may be valid.
		return newClockQuorumProblem()
	}
	err := s.checkPasskeyProof(c, s.buildSigningText(c))
	return api.NewProblem(api.ProblemUnauthenticated, "header %s: %v", api.HeaderPasskey, err)
}

func prepareGetDirectory(c *call, _ *queryParser) (reader, error) {
	return reader{get: ledger.DirectoryQuery(c.getTarget())}, nil
}

func prepareFindPasskey(c *call, query *queryParser) (reader, error) {
	credentialID := takeParameter(query, "credential_id", "base64url without padding", func(text string) ([]byte, bool) {
		id, err := base64.RawURLEncoding.DecodeString(text)
		return id, err == nil
	})
	return reader{get: ledger.PasskeyQuery{Business: c.business, CredentialID: credentialID}}, nil
}
