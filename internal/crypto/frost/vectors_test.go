package frost

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/cuvane/cuvane/internal/crypto/curve"
	"github.com/cuvane/cuvane/internal/crypto/curve/curvetest"
	"github.com/cuvane/cuvane/internal/testing/prerequisite"
)

type hexBytes []byte

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.AppendDecode(nil, text)
	return err
}

type vectorSigner struct {
	Identifier        uint16   `json:"identifier"`
	KeyShare          hexBytes `json:"participant_share"`
	HidingRandomness  hexBytes `json:"hiding_nonce_randomness"`
	BindingRandomness hexBytes `json:"binding_nonce_randomness"`
	HidingNonce       hexBytes `json:"hiding_nonce"`
	BindingNonce      hexBytes `json:"binding_nonce"`
	HidingCommitment  hexBytes `json:"hiding_nonce_commitment"`
	BindingCommitment hexBytes `json:"binding_nonce_commitment"`
	BindingFactor     hexBytes `json:"binding_factor"`
	Share             hexBytes `json:"sig_share"`
}

type vector struct {
	Inputs struct {
		Numbers      []uint16       `json:"participant_list"`
		RFCPublicKey hexBytes       `json:"group_public_key"`
		ZFPublicKey  hexBytes       `json:"verifying_key_key"`
		Message      hexBytes       `json:"message"`
		KeyShares    []vectorSigner `json:"participant_shares"`
	} `json:"inputs"`
	RoundOne struct{ Outputs []vectorSigner } `json:"round_one_outputs"`
	RoundTwo struct{ Outputs []vectorSigner } `json:"round_two_outputs"`
	Final    struct{ Sig hexBytes }           `json:"final_output"`
}

func loadVector(t *testing.T, name string) *vector {
	t.Helper()
	data, err := os.ReadFile(filepath.Join("../../../../shared/vectors/frost", name))
	prerequisite.Require(t, "a third-party vector", err)
	var v vector
	if err := json.Unmarshal(data, &v); err != nil {
		t.Fatal(err)
	}
	return &v
}

func checkBytes(t *testing.T, name string, actual, expected []byte) {
	t.Helper()
	if !bytes.Equal(actual, expected) {
		t.Errorf("%s is %x, expected %x", name, actual, expected)
	}
}

// runRoundOne returns one session for each of the vector's signers.
func runRoundOne(t *testing.T, v *vector) []session {
	t.Helper()
	participants := newParticipants(v.Inputs.Numbers)
	sessions, commitments := make([]session, len(participants)), make([]Commitment, len(participants))
	for i, expected := range v.RoundOne.Outputs {
		keyShare := v.Inputs.KeyShares[expected.Identifier-1].KeyShare
		nonces := make([]Nonce, 1)
		random := bytes.NewReader(append(expected.HidingRandomness, expected.BindingRandomness...))
		if err := GenerateNonces(random, [32]byte(keyShare), nonces); err != nil {
			t.Fatal(err)
		}
		checkBytes(t, "hiding nonce", nonces[0].hiding.Bytes(), expected.HidingNonce)
		checkBytes(t, "binding nonce", nonces[0].binding.Bytes(), expected.BindingNonce)
		checkBytes(t, "hiding commitment", nonces[0].encodings[0][:], expected.HidingCommitment)
		checkBytes(t, "binding commitment", nonces[0].encodings[1][:], expected.BindingCommitment)
		commitments[i] = nonces[0].Commitment()
		sessions[i] = session{
			participants: participants, commitments: commitments, signerIndex: i, nonce: nonces[0],
			publicKey: [32]byte(append(v.Inputs.RFCPublicKey, v.Inputs.ZFPublicKey...)), message: v.Inputs.Message,
			keyShare: *decodeScalar(t, keyShare),
		}
	}
	return sessions
}

func TestVectors(t *testing.T) {
	curvetest.RunBackends(t, func(t *testing.T) {
		for _, name := range []string{
			"rfc9591-frost-ed25519-sha512.json", "zf-ed25519-vectors.json", "zf-ed25519-vectors-big-identifier.json",
		} {
			t.Run(name, func(t *testing.T) {
				v := loadVector(t, name)
				sessions := runRoundOne(t, v)
				new(workspace).sign(sessions)
				var response curve.Scalar
				for i, s := range sessions {
					checkBytes(t, "binding factor", s.bindingFactor.Bytes(), v.RoundOne.Outputs[i].BindingFactor)
					checkBytes(t, "share", s.share[:], v.RoundTwo.Outputs[i].Share)
					checkBytes(t, "R", s.groupCommitment[:], v.Final.Sig[:32])
					response.Add(&response, decodeScalar(t, s.share[:]))
					s.nonce = Nonce{}
					if err := new(workspace).verifyShare(s, computePublicKey(&s.keyShare)); err != nil {
						t.Errorf("verifyShare of signer index %d: %v", i, err)
					}
				}
				checkBytes(t, "s", response.Bytes(), v.Final.Sig[32:])
			})
		}
	})
}
