package keyfile

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

const formatVersion = 1

type keysJSON struct {
	Version       int              `json:"version"`
	Operator      cluster.Operator `json:"operator"`
	IdentitySeed  [32]byte         `json:"identity_seed"`
	DecryptionKey [32]byte         `json:"decryption_key"`
	ClusterID     string           `json:"cluster_id,omitempty"`
	// Both lists of seeds are in the order of ListSeedHolders.
	Seeds        [][32]byte `json:"seeds,omitempty"`
	PendingSeeds [][32]byte `json:"pending_seeds,omitempty"`
	// Checksum detects a damaged seed, which the manifest cannot and which would spoil signatures.
	Checksum [32]byte `json:"checksum"`
}

func (d *keysJSON) computeChecksum() [32]byte {
	data := []byte{byte(d.Version), byte(d.Operator), byte(len(d.Seeds)), byte(len(d.PendingSeeds))}
	for _, secret := range slices.Concat([][32]byte{d.IdentitySeed, d.DecryptionKey}, d.Seeds, d.PendingSeeds) {
		data = append(data, secret[:]...)
	}
	return sha256.Sum256(append(data, d.ClusterID...))
}

func encodeKeys(keys *Keys) ([]byte, error) {
	document := keysJSON{
		Version:       formatVersion,
		Operator:      keys.Operator,
		IdentitySeed:  [32]byte(keys.Identity.Seed()),
		DecryptionKey: keys.DecryptionKey,
	}
	if keys.ClusterID != (cluster.ID{}) {
		document.ClusterID = keys.ClusterID.String()
	}
	for _, holders := range ListSeedHolders(keys.Operator) {
		if seed, ok := keys.Seeds[holders]; ok {
			document.Seeds = append(document.Seeds, seed)
		}
		if seed, ok := keys.PendingSeeds[holders]; ok {
			document.PendingSeeds = append(document.PendingSeeds, seed)
		}
	}
	document.Checksum = document.computeChecksum()
	if _, err := document.decode(); err != nil {
		return nil, err
	}
	return marshalIndented(document)
}

func parseKeys(data []byte) (*Keys, error) {
	var document keysJSON
	if err := json.Unmarshal(data, &document, json.RejectUnknownMembers(true)); err != nil {
		// The parser's message can quote a secret.
		return nil, errors.New("the content is not a key file written by `cuvane operator keygen`")
	}
	return document.decode()
}

func (d *keysJSON) decode() (*Keys, error) {
	if d.Version != formatVersion {
		return nil, fmt.Errorf("version = %d: expected %d", d.Version, formatVersion)
	}
	if checksum := d.computeChecksum(); subtle.ConstantTimeCompare(checksum[:], d.Checksum[:]) != 1 {
		return nil, errors.New("the checksum does not match: restore the file from a backup")
	}
	if err := validateOperator(d.Operator); err != nil {
		return nil, err
	}
	keys := &Keys{Operator: d.Operator, Identity: ed25519.NewKeyFromSeed(d.IdentitySeed[:]), DecryptionKey: d.DecryptionKey}
	seeds, holderSets := slices.Concat(d.Seeds, d.PendingSeeds), ListSeedHolders(d.Operator)
	if d.ClusterID == "" && len(seeds) == 0 {
		return keys, nil
	}
	if len(seeds) != len(holderSets) || len(d.Seeds) > 0 && len(d.PendingSeeds) > 0 {
		return nil, fmt.Errorf("seeds has %d entries and pending_seeds %d: expected %d in one of them",
			len(d.Seeds), len(d.PendingSeeds), len(holderSets))
	}
	seedsByHolders := make(map[cluster.OperatorSet][32]byte)
	for i, holders := range holderSets {
		seedsByHolders[holders] = seeds[i]
	}
	if len(d.Seeds) > 0 {
		keys.Seeds = seedsByHolders
	} else {
		keys.PendingSeeds = seedsByHolders
	}
	return keys, cluster.DecodeHex(keys.ClusterID[:], "cluster_id", d.ClusterID)
}

// PublicPart is what an operator sends to the others so that each can build the manifest.
type PublicPart struct {
	Operator   cluster.Operator
	Keys       cluster.OperatorKeys
	Possession PossessionProof
	// Rotation is nil unless the keys continue previous ones. ParsePublicPart does not verify it.
	Rotation *cluster.Rotation
}

type publicPartJSON struct {
	Version       int              `json:"version"`
	Operator      cluster.Operator `json:"operator"`
	Name          string           `json:"name"`
	IdentityKey   string           `json:"identity_key"`
	EncryptionKey string           `json:"encryption_key"`
	Possession    PossessionProof  `json:"possession"`
	Rotation      *rotationJSON    `json:"rotation,omitempty"`
}

type rotationJSON struct {
	PreviousSignature [64]byte `json:"previous_signature"`
	NewSignature      [64]byte `json:"new_signature"`
}

// Encode returns the public part as JSON.
func (p PublicPart) Encode() ([]byte, error) {
	if err := p.Keys.Validate(); err != nil {
		return nil, err
	}
	return marshalIndented(publicPartJSON{
		formatVersion, p.Operator, p.Keys.Name, fmt.Sprintf("%x", p.Keys.IdentityKey), fmt.Sprintf("%x", p.Keys.EncryptionKey), p.Possession, (*rotationJSON)(p.Rotation),
	})
}

// ParsePublicPart decodes and validates the result of PublicPart.Encode. It also returns a part whose only fault is its
// proof of possession, which earlier releases did not write.
func ParsePublicPart(data []byte) (PublicPart, error) {
	if bytes.HasPrefix(data, []byte(agePrefix)) || bytes.Contains(data, []byte(`"identity_seed"`)) {
		return PublicPart{}, errors.New("this is a secret key file: expected its public part")
	}
	var document publicPartJSON
	if err := json.Unmarshal(data, &document, json.RejectUnknownMembers(true)); err != nil {
		return PublicPart{}, fmt.Errorf("invalid public part: %w", err)
	}
	if document.Version != formatVersion {
		return PublicPart{}, fmt.Errorf("version = %d: expected %d", document.Version, formatVersion)
	}
	part := PublicPart{Operator: document.Operator, Keys: cluster.OperatorKeys{Name: document.Name}, Possession: document.Possession, Rotation: (*cluster.Rotation)(document.Rotation)}
	if err := errors.Join(
		validateOperator(part.Operator),
		cluster.DecodeHex(part.Keys.IdentityKey[:], "identity_key", document.IdentityKey),
		cluster.DecodeHex(part.Keys.EncryptionKey[:], "encryption_key", document.EncryptionKey),
	); err != nil {
		return PublicPart{}, err
	}
	return part, cmp.Or(part.Keys.Validate(), part.verifyPossession())
}

func marshalIndented(document any) ([]byte, error) {
	data, err := json.Marshal(document, jsontext.WithIndent("  "))
	return append(data, '\n'), err
}
