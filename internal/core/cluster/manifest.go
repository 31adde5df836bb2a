package cluster

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"filippo.io/edwards25519/field"
	"github.com/go-json-experiment/json"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/crypto/zip215"
)

const (
	// ManifestVersion is the format of a cluster's first manifest.
	ManifestVersion = 1
	// SuccessorVersion is the format of all later manifests.
	SuccessorVersion = 2
	// DefaultShardCount keeps the busiest shard's part of skewed traffic small.
	DefaultShardCount = 32
	// MaxShardCount bounds Manifest.ShardCount.
	MaxShardCount = 4096
	// MaxPlatformKeys bounds the length of Manifest.PlatformKeys.
	MaxPlatformKeys = 64
	// MaxNodeNumber bounds the number in a NodeID, and so the number of nodes of one operator.
	MaxNodeNumber = 64

	maxNameLength   = 128
	maxManifestSize = 64 << 10
)

// Manifest is the public description of a cluster in one key epoch. It holds no addresses, so nodes can
// move without changing it.
type Manifest struct {
	Version    int
	ShardCount int
	// Operators holds the keys of operator i at index i-1.
	Operators [OperatorCount]OperatorKeys
	// PlatformKeys are the Ed25519 keys that may create businesses.
	PlatformKeys [][32]byte
	Base         BaseSettings
	Solana       SolanaNetwork
	// Lineage is zero in the first manifest.
	Lineage
}

// OperatorKeys is the public part of an operator's key file.
type OperatorKeys struct {
	Name string
	// IdentityKey is the Ed25519 key that authenticates the operator's nodes and statements.
	IdentityKey [32]byte
	// EncryptionKey is the X25519 key to which dealers encrypt the operator's key shares.
	EncryptionKey [32]byte
}

// BaseSettings selects the EVM chain and the token contract that wallets on "base" pay with.
type BaseSettings struct {
	ChainID uint64
	Token   [20]byte
	// TokenName and TokenVersion are the fields of the token's EIP-712 domain.
	TokenName, TokenVersion string
}

// NewDefaultBaseSettings returns the settings of USDC on Base mainnet.
func NewDefaultBaseSettings() BaseSettings {
	return BaseSettings{
		ChainID: 8453,
		Token: [20]byte{
			0x83, 0x35, 0x89, 0xfc, 0xd6, 0xed, 0xb6, 0xe0, 0x8f, 0x4c,
			0x7c, 0x32, 0xd4, 0xf7, 0x1b, 0x54, 0xbd, 0xa0, 0x29, 0x13,
		},
		TokenName:    "USD Coin",
		TokenVersion: "2",
	}
}

// ComputeHash returns the SHA-256 hash of Encode's result, which identifies one key epoch of one cluster.
func (m *Manifest) ComputeHash() api.Hash { return sha256.Sum256(m.Encode()) }

// ComputeClusterID returns the hash of the cluster's first manifest. It may encode m, so callers cache it.
func (m *Manifest) ComputeClusterID() ID {
	if m.Epoch == 0 {
		return ID(m.ComputeHash())
	}
	return m.FirstHash
}

// String returns the ID in hexadecimal.
func (id ID) String() string { return hex.EncodeToString(id[:]) }

// LocateShard returns the shard that holds all state of a business.
func (m *Manifest) LocateShard(businessID string) Shard {
	var buffer [128]byte // Holds the longest valid ID, so the conversion does not allocate.
	digest := sha256.Sum256(append(buffer[:0], businessID...))
	return Shard(binary.BigEndian.Uint64(digest[:]) % uint64(m.ShardCount))
}

// FindOperator returns the operator that has the given identity key.
func (m *Manifest) FindOperator(identityKey [32]byte) (Operator, bool) {
	for i := range m.Operators {
		if m.Operators[i].IdentityKey == identityKey {
			return Operator(i + 1), true
		}
	}
	return 0, false
}

// Validate returns an error that names the first invalid field.
func (m *Manifest) Validate() error {
	if err := m.validateLineage(); err != nil {
		return err
	}
	if m.ShardCount < 1 || m.ShardCount > MaxShardCount {
		return fmt.Errorf("shard_count = %d: expected 1 to %d", m.ShardCount, MaxShardCount)
	}
	for i, keys := range m.Operators {
		if err := keys.Validate(); err != nil {
			return fmt.Errorf("operator %d: %w", i+1, err)
		}
		for j, other := range m.Operators[:i] {
			if keys.IdentityKey == other.IdentityKey || keys.EncryptionKey == other.EncryptionKey {
				return fmt.Errorf("operators %d and %d have the same identity_key or encryption_key", j+1, i+1)
			}
		}
	}
	if len(m.PlatformKeys) < 1 || len(m.PlatformKeys) > MaxPlatformKeys {
		return fmt.Errorf("platform_keys has %d keys: expected 1 to %d", len(m.PlatformKeys), MaxPlatformKeys)
	}
	for i, key := range m.PlatformKeys {
		if err := zip215.CheckPublicKey(key); err != nil {
			return fmt.Errorf("platform_keys[%d] = %x: %w", i, key, err)
		}
		if slices.Contains(m.PlatformKeys[:i], key) {
			return fmt.Errorf("platform_keys contains %x twice", key)
		}
	}
	return cmp.Or(m.Base.validate(), m.Solana.validate())
}

// Validate returns an error that names the first invalid field.
func (k OperatorKeys) Validate() error {
	if err := zip215.CheckPublicKey(k.IdentityKey); err != nil {
		return fmt.Errorf("identity_key = %x: %w", k.IdentityKey, err)
	}
	if err := checkEncryptionKey(k.EncryptionKey); err != nil {
		return fmt.Errorf("encryption_key = %x: %w", k.EncryptionKey, err)
	}
	return validateName("name", k.Name)
}

// checkEncryptionKey rejects a point of small order, to which no dealer could encrypt a share. It multiplies by the cofactor
// with RFC 7748's doubling, because a trial key exchange is too slow for the thousand checks of a key epoch's switch.
func checkEncryptionKey(key [32]byte) error {
	const a24 = 121665
	x, _ := new(field.Element).SetBytes(key[:]) // fails only for another length
	z := new(field.Element).One()
	var aa, bb, e field.Element
	for range 3 {
		aa.Square(aa.Add(x, z))
		bb.Square(bb.Subtract(x, z))
		e.Subtract(&aa, &bb)
		x.Multiply(&aa, &bb)
		z.Multiply(&e, z.Add(&aa, z.Mult32(&e, a24)))
	}
	if z.Equal(new(field.Element)) == 1 {
		return errors.New("the point has small order")
	}
	return nil
}

func (s BaseSettings) validate() error {
	if s.ChainID < 1 || s.ChainID >= 1<<53 {
		return fmt.Errorf("base.chain_id = %d: expected 1 to 2^53-1", s.ChainID)
	}
	if s.Token == [20]byte{} {
		return fmt.Errorf("base.token = 0x%x: expected a contract address", s.Token)
	}
	if err := validateName("base.token_name", s.TokenName); err != nil {
		return err
	}
	return validateName("base.token_version", s.TokenVersion)
}

func validateName(field, name string) error {
	if name == "" || len(name) > maxNameLength || !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) {
		return fmt.Errorf("%s = %q: expected 1 to %d bytes of UTF-8 without control characters", field, name, maxNameLength)
	}
	return nil
}

// The field order of these types is part of the canonical encoding, and so of every cluster ID.
type (
	manifestJSON struct {
		Version             int            `json:"version"`
		ClusterID           api.Hash       `json:"cluster_id,omitzero"`
		Epoch               api.KeyEpoch   `json:"epoch,omitzero"`
		Predecessor         api.Hash       `json:"predecessor,omitzero"`
		AbandonsUnconfirmed bool           `json:"abandons_unconfirmed,omitzero"`
		ShardCount          int            `json:"shard_count"`
		Operators           []operatorJSON `json:"operators"`
		PlatformKeys        []string       `json:"platform_keys"`
		Base                baseJSON       `json:"base"`
		Solana              SolanaNetwork  `json:"solana_network,omitzero"`
	}
	operatorJSON struct {
		Operator      Operator  `json:"operator"`
		State         SlotState `json:"state,omitzero"`
		Name          string    `json:"name"`
		IdentityKey   string    `json:"identity_key"`
		EncryptionKey string    `json:"encryption_key"`
	}
	baseJSON struct {
		ChainID      uint64 `json:"chain_id"`
		Token        string `json:"token"`
		TokenName    string `json:"token_name"`
		TokenVersion string `json:"token_version"`
	}
)

// Encode returns the canonical encoding: JSON with a fixed field order, lowercase hexadecimal,
// minimal escapes and no whitespace. It panics if a name is not UTF-8, which Validate rejects.
func (m *Manifest) Encode() []byte {
	document := manifestJSON{
		Version:             m.Version,
		ClusterID:           api.Hash(m.FirstHash),
		Epoch:               m.Epoch,
		Predecessor:         m.PredecessorHash,
		AbandonsUnconfirmed: m.AbandonsUnconfirmed,
		ShardCount:          m.ShardCount,
		Solana:              m.Solana,
		Base:                baseJSON{m.Base.ChainID, fmt.Sprintf("0x%x", m.Base.Token), m.Base.TokenName, m.Base.TokenVersion},
	}
	for i, keys := range m.Operators {
		document.Operators = append(document.Operators, operatorJSON{
			Operator(i + 1), m.Slots[i], keys.Name, hex.EncodeToString(keys.IdentityKey[:]), hex.EncodeToString(keys.EncryptionKey[:]),
		})
	}
	for _, key := range m.PlatformKeys {
		document.PlatformKeys = append(document.PlatformKeys, hex.EncodeToString(key[:]))
	}
	data, err := json.Marshal(document)
	if err != nil {
		panic(fmt.Sprintf("encode manifest: %v", err))
	}
	return data
}

// ParseManifest decodes and validates a cluster's first manifest. Whitespace, field order and the letter case of
// hexadecimal digits do not affect the result; unknown and duplicate fields are errors.
func ParseManifest(data []byte) (*Manifest, error) {
	manifest, err := ParseUncertifiedManifest(data)
	if err == nil {
		//guard:effect K1 TestParseManifestRejectsClaimedClusterID
		_, err = NewManifestChain(manifest)
	}
	if err != nil {
		return nil, err
	}
	return manifest, nil
}

// ParseUncertifiedManifest is ParseManifest for any epoch. Anyone can write a successor with any cluster ID, so
// only the result's hash, or a [ManifestChain] that contains it, authenticates it.
func ParseUncertifiedManifest(data []byte) (*Manifest, error) {
	if len(data) > maxManifestSize {
		return nil, fmt.Errorf("manifest has %d bytes: expected at most %d", len(data), maxManifestSize)
	}
	var document manifestJSON
	if err := json.Unmarshal(data, &document, json.RejectUnknownMembers(true)); err != nil {
		return nil, fmt.Errorf("invalid manifest: %w", err)
	}
	manifest, err := document.decode()
	if err == nil {
		err = manifest.Validate()
	}
	if err != nil {
		return nil, fmt.Errorf("invalid manifest: %w", err)
	}
	return manifest, nil
}

func (d *manifestJSON) decode() (*Manifest, error) {
	m := &Manifest{
		Version:      d.Version,
		ShardCount:   d.ShardCount,
		Solana:       d.Solana,
		PlatformKeys: make([][32]byte, len(d.PlatformKeys)),
		Base:         BaseSettings{ChainID: d.Base.ChainID, TokenName: d.Base.TokenName, TokenVersion: d.Base.TokenVersion},
		Lineage:      Lineage{FirstHash: ID(d.ClusterID), Epoch: d.Epoch, PredecessorHash: d.Predecessor, AbandonsUnconfirmed: d.AbandonsUnconfirmed},
	}
	if len(d.Operators) != OperatorCount {
		return nil, fmt.Errorf("operators has %d entries: expected %d", len(d.Operators), OperatorCount)
	}
	for i, entry := range d.Operators {
		if int(entry.Operator) != i+1 {
			return nil, fmt.Errorf("operators[%d].operator = %d: expected %d", i, entry.Operator, i+1)
		}
		keys := &m.Operators[i]
		keys.Name, m.Slots[i] = entry.Name, entry.State
		if err := DecodeHex(keys.IdentityKey[:], fmt.Sprintf("operators[%d].identity_key", i), entry.IdentityKey); err != nil {
			return nil, err
		}
		if err := DecodeHex(keys.EncryptionKey[:], fmt.Sprintf("operators[%d].encryption_key", i), entry.EncryptionKey); err != nil {
			return nil, err
		}
	}
	for i, key := range d.PlatformKeys {
		if err := DecodeHex(m.PlatformKeys[i][:], fmt.Sprintf("platform_keys[%d]", i), key); err != nil {
			return nil, err
		}
	}
	return m, DecodeHex(m.Base.Token[:], "base.token", strings.TrimPrefix(d.Base.Token, "0x"))
}

// DecodeHex fills destination from the hexadecimal value of a public field. The error quotes value.
func DecodeHex(destination []byte, field, value string) error {
	decoded, err := hex.DecodeString(value)
	if err != nil || len(decoded) != len(destination) {
		return fmt.Errorf("%s = %q: expected %d hexadecimal digits", field, value, 2*len(destination))
	}
	copy(destination, decoded)
	return nil
}
