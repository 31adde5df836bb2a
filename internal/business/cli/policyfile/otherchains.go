package policyfile

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"math/big"
	"slices"
	"strings"

	"github.com/mr-tron/base58"
	"golang.org/x/crypto/blake2b"
	"golang.org/x/crypto/sha3"
)

var rippleAlphabet = base58.NewAlphabet("rpshnaf39wBUDNEGHJKLM4PQRST7VWXYZ2bcdeCg65jkm8oFqi1tuvAxyz")

// hasOtherChainChecksum distinguishes another chain's address from an equally long part of a Solana address.
func hasOtherChainChecksum(word string) bool {
	const maxAddressLength = 128
	if len(word) > maxAddressLength {
		return false
	}
	return hasBase58Checksum(word, base58.BTCAlphabet) || hasBase58Checksum(word, rippleAlphabet) ||
		hasBech32Checksum(word) || hasCashAddrChecksum(word) || hasSS58Checksum(word) || hasMoneroChecksum(word)
}

// hasBase58Checksum verifies Base58Check, which Bitcoin, Tron and XRP use.
func hasBase58Checksum(word string, alphabet *base58.Alphabet) bool {
	const checksumSize = 4
	data, err := base58.DecodeAlphabet(word, alphabet)
	if err != nil || len(data) < checksumSize {
		return false
	}
	hash := sha256.Sum256(data[:len(data)-checksumSize])
	hash = sha256.Sum256(hash[:])
	return bytes.HasSuffix(data, hash[:checksumSize])
}

// hasSS58Checksum verifies a Polkadot address.
func hasSS58Checksum(word string) bool {
	const checksumSize, minSize, maxSize = 2, 35, 36
	data, err := base58.Decode(word)
	if err != nil || len(data) < minSize || len(data) > maxSize {
		return false
	}
	hash := blake2b.Sum512(append([]byte("SS58PRE"), data[:len(data)-checksumSize]...))
	return bytes.HasSuffix(data, hash[:checksumSize])
}

// hasMoneroChecksum verifies a standard or an integrated address, which encode each block of 8 bytes separately.
func hasMoneroChecksum(word string) bool {
	const checksumSize, blockLength = 4, 11
	if len(word) != 95 && len(word) != 106 {
		return false
	}
	var data []byte
	for block := range slices.Chunk([]byte(word), blockLength) {
		decoded, err := base58.Decode(string(block))
		value, size := new(big.Int).SetBytes(decoded), len(block)*8/blockLength
		if err != nil || value.BitLen() > 8*size {
			return false
		}
		data = append(data, value.FillBytes(make([]byte, size))...)
	}
	hash := sha3.NewLegacyKeccak256()
	hash.Write(data[:len(data)-checksumSize])
	return bytes.HasSuffix(data, hash.Sum(nil)[:checksumSize])
}

// hasTONChecksum verifies the CRC-16/XMODEM of an address in base64url.
func hasTONChecksum(word string) bool {
	const addressSize, polynomial = 36, 0x1021
	data, err := base64.RawURLEncoding.DecodeString(word)
	if err != nil || len(data) != addressSize {
		return false
	}
	var remainder uint16
	for _, value := range data {
		remainder ^= uint16(value) << 8
		for range 8 {
			remainder = remainder<<1 ^ (remainder>>15)*polynomial
		}
	}
	return remainder == 0
}

// hasBech32Checksum verifies BIP 173 and BIP 350.
func hasBech32Checksum(word string) bool {
	const bech32mResidue = 0x2bc830a3
	word = strings.ToLower(word)
	separator := strings.LastIndexByte(word, '1')
	if separator < 1 {
		return false
	}
	var high, low []byte
	for _, character := range []byte(word[:separator]) {
		high, low = append(high, character>>5), append(low, character&31)
	}
	residue := computeBCHResidue(slices.Concat(high, []byte{0}, low), word[separator+1:], 30, [5]uint64{0x3b6a57b2, 0x26508e6d, 0x1ea119fa, 0x3d4233dd, 0x2a1462b3})
	return residue == 1 || residue == bech32mResidue
}

// hasCashAddrChecksum verifies a Bitcoin Cash address without its prefix.
func hasCashAddrChecksum(word string) bool {
	prefix := []byte("bitcoincash\x00")
	for index := range prefix {
		prefix[index] &= 31
	}
	return computeBCHResidue(prefix, strings.ToLower(word), 40, [5]uint64{0x98f2bc8e61, 0x79b76d99e2, 0xf33e5fb3c4, 0xae2eabe2a8, 0x1e4f43e470}) == 1
}

// computeBCHResidue returns the residue of the 5-bit values in prefix and encoded, or 0 if encoded is not in the Bech32 alphabet.
func computeBCHResidue(prefix []byte, encoded string, bitCount int, generators [5]uint64) uint64 {
	values := slices.Clone(prefix)
	for _, character := range encoded {
		value := strings.IndexRune("qpzry9x8gf2tvdw0s3jn54khce6mua7l", character)
		if value < 0 {
			return 0
		}
		values = append(values, byte(value))
	}
	residue := uint64(1)
	for _, value := range values {
		residue = residue<<5 | uint64(value)
		overflow := residue >> bitCount
		residue &= 1<<bitCount - 1
		for bit, generator := range generators {
			residue ^= (overflow >> bit & 1) * generator
		}
	}
	return residue
}
