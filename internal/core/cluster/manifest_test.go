package cluster_test

import (
	"bytes"
	"crypto/ecdh"
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/node/keyfile/keyfiletest"
)

// A change to the canonical encoding would change the ID of every existing cluster.
func TestManifestEncodingIsStable(t *testing.T) {
	manifest := cluster.Manifest{Version: 1, ShardCount: 64, PlatformKeys: [][32]byte{{0xab}}, Base: cluster.NewDefaultBaseSettings()}
	var operators []string
	zeros := strings.Repeat("0", 62)
	for i := range manifest.Operators {
		manifest.Operators[i] = cluster.OperatorKeys{Name: `Å<&>"`, IdentityKey: [32]byte{byte(i)}, EncryptionKey: [32]byte{0xff}}
		operators = append(operators, fmt.Sprintf(
			`{"operator":%d,"name":"Å<&>\"","identity_key":"0%d%s","encryption_key":"ff%s"}`, i+1, i, zeros, zeros))
	}
	expected := `{"version":1,"shard_count":64,"operators":[` + strings.Join(operators, ",") + `],"platform_keys":["ab` + zeros + `"],` +
		`"base":{"chain_id":8453,"token":"0x833589fcd6edb6e08f4c7c32d4f71b54bda02913","token_name":"USD Coin","token_version":"2"}}`
	if actual := string(manifest.Encode()); actual != expected {
		t.Errorf("Encode() = %s\nexpected   %s", actual, expected)
	}
}

func TestParseManifestIgnoresFormatting(t *testing.T) {
	manifest, _ := keyfiletest.NewCluster(1)
	text := strings.NewReplacer(",", ",\r\n\t", "833589fcd6edb6e08f4c7c32d4f71b54bda02913", "833589fCD6eDb6E08f4c7C32D4f71b54bdA02913").
		Replace(string(manifest.Encode()))
	if parsed, err := cluster.ParseManifest([]byte(text)); err != nil || !reflect.DeepEqual(parsed, manifest) {
		t.Errorf("ParseManifest() = %+v, %v", parsed, err)
	}
}

func TestParseManifestNamesInvalidField(t *testing.T) {
	manifest, _ := keyfiletest.NewCluster(1)
	encodeKey := func(key [32]byte) string { return fmt.Sprintf("%x", key) }
	first, second, platformKey := manifest.Operators[0], manifest.Operators[1], encodeKey(manifest.PlatformKeys[0])
	for _, test := range []struct{ old, replacement, expected string }{
		{`"version":1`, `"version":2`, "version = 2"},
		{`"version":1`, `"version":1,"version":1`, "duplicate"},
		{`"version":1`, `"version":1,"epoch":1`, "version = 1: expected no cluster_id, epoch"},
		{`"shard_count":4`, `"shard_count":0`, "shard_count = 0"},
		{`"shard_count"`, `"shards"`, `"shards"`},
		{`"operator":2`, `"operator":3`, "operators[1].operator = 3"},
		{`Operator 1`, `Operator\n1`, `name = "Operator\n1"`},
		{encodeKey(first.IdentityKey), "abc", `operators[0].identity_key = "abc"`},
		{encodeKey(first.IdentityKey), encodeKey([32]byte{1}), "operator 1: identity_key = 0100"},
		{encodeKey(first.EncryptionKey), encodeKey([32]byte{1}), "operator 1: encryption_key = 0100"},
		{encodeKey(first.IdentityKey), encodeKey(second.IdentityKey), "operators 1 and 2"},
		{`"` + platformKey + `"`, "", "platform_keys has 0 keys"},
		{platformKey, platformKey + `","` + platformKey, "twice"},
		{platformKey, encodeKey([32]byte{}), "platform_keys[0] = 0000"},
		{`"chain_id":8453`, `"chain_id":0`, "base.chain_id = 0"},
		{`"base":`, `"solana_network":"testnet","base":`, `solana_network = "testnet"`},
	} {
		_, err := cluster.ParseManifest([]byte(strings.Replace(string(manifest.Encode()), test.old, test.replacement, 1)))
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error = %v, expected %q", err, test.expected)
		}
	}
}

func TestLocateShard(t *testing.T) {
	// SHA-256("abc") starts with ba7816bf8f01cfea (FIPS 180-2, appendix B.1).
	for _, shardCount := range []uint64{1, 7, 64, cluster.MaxShardCount} {
		manifest := cluster.Manifest{ShardCount: int(shardCount)}
		if actual, expected := manifest.LocateShard("abc"), cluster.Shard(0xba7816bf8f01cfea%shardCount); actual != expected {
			t.Errorf("shard = %d of %d, expected %d", actual, shardCount, expected)
		}
	}
}

func TestVerifyStatement(t *testing.T) {
	manifest, keys := keyfiletest.NewCluster(1)
	statement := []byte("statement")
	signature := [64]byte(ed25519.Sign(keys[1].Identity, statement))
	for operator := range cluster.Operator(7) {
		if actual := manifest.VerifyStatement(operator, statement, signature); actual != (operator == 2) {
			t.Errorf("VerifyStatement(%d) = %t", operator, actual)
		}
	}
}

func FuzzParseManifest(f *testing.F) {
	manifest, _ := keyfiletest.NewCluster(1)
	f.Add(manifest.Encode())
	f.Add(manifest.DraftSuccessor().Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, err := cluster.ParseManifest(data)
		if err != nil {
			return
		}
		if again, err := cluster.ParseManifest(parsed.Encode()); err != nil || !bytes.Equal(again.Encode(), parsed.Encode()) {
			t.Errorf("the canonical encoding does not round-trip: error = %v", err)
		}
	})
}

func TestEncryptionKeyIsValidExactlyIfAKeyExchangeSucceeds(t *testing.T) {
	keys := cluster.OperatorKeys{Name: "name", IdentityKey: [32]byte(ed25519.NewKeyFromSeed(make([]byte, 32))[32:])}
	privateKey, _ := ecdh.X25519().GenerateKey(nil)
	rejectedCount := 0
	// Varying the first byte and the highest bit of these gives all 14 encodings of points of small order.
	for _, text := range []string{
		strings.Repeat("00", 32), strings.Repeat("ff", 32),
		"e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800", "5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157",
	} {
		key, _ := hex.DecodeString(text)
		for variant := range 512 {
			key[0], key[31] = byte(variant/2), key[31]^0x80
			keys.EncryptionKey = [32]byte(key)
			publicKey, _ := ecdh.X25519().NewPublicKey(key)
			_, expected := privateKey.ECDH(publicKey)
			if err := keys.Validate(); (err == nil) != (expected == nil) {
				t.Errorf("key %x: Validate returned %v, and the key exchange %v", key, err, expected)
			} else if err != nil {
				rejectedCount++
			}
		}
	}
	if rejectedCount != 14 {
		t.Errorf("%d keys were rejected, expected 14", rejectedCount)
	}
}
