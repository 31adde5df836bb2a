package keyfile

import (
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

func TestPublicPartProvesPossessionOfItsEncryptionKey(t *testing.T) {
	other := generateKeys(t, 3).DerivePublicPart("Other")
	for name, test := range map[string]struct {
		edit     func(*PublicPart)
		expected string
	}{
		"vacant key":       {func(p *PublicPart) { p.Keys.EncryptionKey = cluster.DeriveVacantKeys(cluster.ID{}, 5).EncryptionKey }, "is not for encryption_key"},
		"no proof":         {func(p *PublicPart) { p.Possession = PossessionProof{} }, "repeat `cuvane operator keygen`"},
		"copied key":       {func(p *PublicPart) { p.Keys.EncryptionKey, p.Possession = other.Keys.EncryptionKey, other.Possession }, "does not prove"},
		"another operator": {func(p *PublicPart) { p.Operator++ }, "does not prove"},
	} {
		t.Run(name, func(t *testing.T) {
			part := generateKeys(t, 1).DerivePublicPart("Example")
			data, _ := part.Encode()
			if parsed, err := ParsePublicPart(data); err != nil || parsed != part {
				t.Fatalf("the unchanged part gives %+v and error %v", parsed, err)
			}
			test.edit(&part)
			data, _ = part.Encode()
			_, err := ParsePublicPart(data)
			checkError(t, err, test.expected)
		})
	}
}
