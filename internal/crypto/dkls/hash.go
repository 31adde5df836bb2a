package dkls

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"

	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/crypto/party"
)

const (
	curve = group.Secp256k1

	// securityBits is the paper's computational security parameter λc.
	securityBits = 128
	blockSize    = securityBits / 8
	digestSize   = sha256.Size

	domainPrefix = "cuvane/dkls/v1/"
)

type (
	block  [blockSize]byte
	digest [digestSize]byte
)

// hashValues is the random oracle. Every input has a length prefix, so no two argument lists have
// the same encoding.
func hashValues(domain string, values ...[]byte) (sum digest) {
	const bufferSize = 512 // The inputs of a signing take one write.
	hash, buffer := sha256.New(), append(make([]byte, 0, bufferSize), byte(len(domainPrefix)+len(domain)))
	buffer = append(append(buffer, domainPrefix...), domain...)
	for _, value := range values {
		if buffer = binary.AppendUvarint(buffer, uint64(len(value))); len(buffer)+len(value) <= bufferSize {
			buffer = append(buffer, value...)
		} else {
			hash.Write(buffer)
			hash.Write(value)
			buffer = buffer[:0]
		}
	}
	hash.Write(buffer)
	hash.Sum(sum[:0])
	return sum
}

func encodeIndex[Index int | uint64 | party.NodeID](index Index) []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(index))
}

func newBlockCipher(key block) cipher.Block {
	blockCipher, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // AES accepts every 16-byte key.
	}
	return blockCipher
}

// generator is a forward-secure random generator: the first output of each AES-256-CTR stream replaces the key, and
// each output is erased. Every job owns one, so the order in which jobs run does not affect their results.
type generator struct {
	key [32]byte
	// The first unreadCount bytes of stream are unused.
	stream      [2048]byte
	unreadCount int
}

func (g *generator) generateBytes() [32]byte {
	if g.unreadCount == 0 {
		blockCipher, err := aes.NewCipher(g.key[:])
		if err != nil {
			panic(err) // AES accepts every 32-byte key.
		}
		cipher.NewCTR(blockCipher, make([]byte, aes.BlockSize)).XORKeyStream(g.stream[:], g.stream[:])
		g.unreadCount = len(g.stream)
		g.key = g.generateBytes()
	}
	g.unreadCount -= len(g.key)
	output := [32]byte(g.stream[g.unreadCount:])
	clear(g.stream[g.unreadCount:][:len(output)])
	return output
}

func (g *generator) generateBlock() block {
	output := g.generateBytes()
	return block(output[:])
}

func (g *generator) generateScalar() group.FieldElement { return curve.MapToScalar(g.generateBytes()) }

func (g *generator) fork() *generator { return &generator{key: g.generateBytes()} }
