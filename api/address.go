package api

import (
	"encoding/hex"
	"fmt"
	"strings"
)

// Chain identifies a blockchain. The numeric values are part of the stored formats.
type Chain uint8

// The supported chains.
const (
	ChainSolana Chain = 1
	ChainBase   Chain = 2
)

func (c Chain) String() string {
	switch c {
	case ChainSolana:
		return "solana"
	case ChainBase:
		return "base"
	}
	return fmt.Sprintf("chain(%d)", uint8(c))
}

// AddressSize returns the number of bytes in an address of the chain, or 0 for an unknown chain.
func (c Chain) AddressSize() int {
	switch c {
	case ChainSolana:
		return 32
	case ChainBase:
		return baseAddressSize
	}
	return 0
}

// MarshalText implements encoding.TextMarshaler.
func (c Chain) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Chain) UnmarshalText(text []byte) error {
	for _, known := range []Chain{ChainSolana, ChainBase} {
		if string(text) == known.String() {
			*c = known
			return nil
		}
	}
	return fmt.Errorf("chain %.80q must be \"solana\" or \"base\"", text)
}

// Address is an account on a chain. A Base address occupies the first 20 bytes; the rest are zero.
type Address struct {
	Chain Chain
	Bytes [32]byte
}

// WithheldAddress replaces the address of a wallet that must not be funded yet. It is on no chain, and its text is no valid address.
var WithheldAddress = Address{Chain: chainWithheld}

const chainWithheld Chain = 0xff

// ParseAddress parses a base58 Solana address or a 0x-prefixed Base address. The base58 alphabet has
// no zero, so the text determines the chain. Mixed-case hex must carry a correct EIP-55 checksum.
func ParseAddress(text string) (Address, error) {
	if strings.HasPrefix(text, "0x") || strings.HasPrefix(text, "0X") {
		return parseBaseAddress(text)
	}
	if key, isValid := decodeBase58Key(text); isValid {
		return Address{Chain: ChainSolana, Bytes: key}, nil
	}
	return Address{}, fmt.Errorf("address %.80q must be 32 bytes in base58, or 0x and 40 hex digits", text)
}

func parseBaseAddress(text string) (Address, error) {
	digits := text[2:]
	address := Address{Chain: ChainBase}
	if decoded, err := hex.AppendDecode(address.Bytes[:0], []byte(digits)); err != nil || len(decoded) != ChainBase.AddressSize() {
		return Address{}, fmt.Errorf("address %.80q must be 0x and 40 hex digits", text)
	}
	checksummed := getChecksummedDigits([baseAddressSize]byte(address.Bytes[:]))
	if digits != string(checksummed) && digits != strings.ToLower(digits) && digits != strings.ToUpper(digits) {
		return Address{}, fmt.Errorf("address %q has a wrong EIP-55 checksum", text)
	}
	return address, nil
}

// String returns base58 for Solana and EIP-55 hex for Base.
func (a Address) String() string {
	text, _ := a.AppendText(make([]byte, 0, 64))
	return string(text)
}

// AppendText implements encoding.TextAppender. It appends what String returns.
func (a Address) AppendText(text []byte) ([]byte, error) {
	if a.Chain == chainWithheld {
		return append(text, "(withheld)"...), nil
	}
	if a.Chain != ChainBase {
		return appendBase58Key(text, &a.Bytes), nil
	}
	return append(append(text, "0x"...), getChecksummedDigits([baseAddressSize]byte(a.Bytes[:]))...), nil
}

// MarshalText implements encoding.TextMarshaler.
func (a Address) MarshalText() ([]byte, error) { return a.AppendText(nil) }

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *Address) UnmarshalText(text []byte) (err error) {
	if key, isValid := decodeBase58Key(text); isValid { // This saves the conversion to a string.
		*a = Address{Chain: ChainSolana, Bytes: key}
		return nil
	}
	*a, err = ParseAddress(string(text))
	return err
}
