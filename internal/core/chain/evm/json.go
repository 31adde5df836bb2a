package evm

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/holiman/uint256"

	"github.com/cuvane/cuvane/api"
)

const (
	jsonWhitespace = " \t\r\n"
	zeroDigits     = "0000000000000000000000000000000000000000000000000000000000000000"
	// maxJSONInteger is the largest integer that every JSON parser reads exactly.
	maxJSONInteger = 1<<53 - 1
)

func isJSONStart(first byte) bool {
	return first == '{' || strings.IndexByte(jsonWhitespace, first) >= 0
}

// A valueReader consumes one JSON value of a fixed shape. Readers compose into the whole grammar of a
// document. The library only splits RFC 7493 JSON into tokens, so no version of it can widen that grammar.
type valueReader func(tokens *jsontext.Decoder) error

// member is one key of an object.
type member struct {
	name       string
	read       valueReader
	isOptional bool
}

func readDocument(data []byte, read valueReader) error {
	tokens := jsontext.NewDecoder(bytes.NewBuffer(data))
	if err := read(tokens); err != nil {
		return fmt.Errorf("typed data at %.80q: %w", tokens.StackPointer(), err)
	}
	if rest := bytes.TrimLeft(data[tokens.InputOffset():], jsonWhitespace); len(rest) > 0 {
		return fmt.Errorf("typed data is followed by %.40q", rest)
	}
	return nil
}

// readToken returns the text of a token whose kind is one of the characters of kinds.
func readToken(tokens *jsontext.Decoder, kinds, description string) (text string, kind jsontext.Kind, err error) {
	token, err := tokens.ReadToken()
	switch {
	case errors.Is(err, jsontext.ErrDuplicateName):
		return "", 0, errors.New("a key is repeated")
	case err != nil:
		return "", 0, fmt.Errorf("invalid JSON after byte %d", tokens.InputOffset())
	case strings.IndexByte(kinds, byte(token.Kind())) < 0:
		return "", 0, fmt.Errorf("expected %s, got %.80q", description, token.String())
	}
	return token.String(), token.Kind(), nil
}

// readObject accepts each of members at most once, in any order, and no other key.
func readObject(members ...member) valueReader {
	return func(tokens *jsontext.Decoder) error {
		if _, _, err := readToken(tokens, "{", "an object"); err != nil {
			return err
		}
		var present uint
		for {
			name, kind, err := readToken(tokens, `"}`, "a key")
			if err != nil {
				return err
			}
			if kind == '}' {
				break
			}
			index := slices.IndexFunc(members, func(m member) bool { return m.name == name })
			if index < 0 {
				return fmt.Errorf("unknown key %.80q", name)
			}
			if err := members[index].read(tokens); err != nil {
				return err
			}
			present |= 1 << index
		}
		for index, m := range members {
			if present&(1<<index) == 0 && !m.isOptional {
				return fmt.Errorf("required key %q is missing", m.name)
			}
		}
		return nil
	}
}

// readTuple accepts an array with one element for each of elements.
func readTuple(elements ...valueReader) valueReader {
	return func(tokens *jsontext.Decoder) error {
		if _, _, err := readToken(tokens, "[", "an array"); err != nil {
			return err
		}
		for _, read := range elements {
			if err := read(tokens); err != nil {
				return err
			}
		}
		_, _, err := readToken(tokens, "]", "the end of the array")
		return err
	}
}

func readString(parse func(text string) error) valueReader {
	return func(tokens *jsontext.Decoder) error {
		text, _, err := readToken(tokens, `"`, "a string")
		if err != nil {
			return err
		}
		return parse(text)
	}
}

func readText(destination *string) valueReader {
	return readString(func(text string) error {
		*destination = text
		return nil
	})
}

func readConstant(expected string) valueReader {
	return readString(func(text string) error {
		if text != expected {
			return fmt.Errorf("expected %q, got %.80q", expected, text)
		}
		return nil
	})
}

func readAddress(destination *api.Address) valueReader {
	return readString(func(text string) error { return parseAddress(destination, text) })
}

func parseAddress(destination *api.Address, text string) (err error) {
	if !strings.HasPrefix(text, "0x") {
		return fmt.Errorf("address %.80q must be 0x and 40 hex digits", text)
	}
	*destination, err = api.ParseAddress(text)
	return err
}

func readWord(destination *word) valueReader {
	return readString(func(text string) error { return parseWord(destination, text) })
}

func parseWord(destination *word, text string) error {
	var value uint256.Int
	if !parseInteger(&value, text) || !strings.HasPrefix(text, "0x") || len(text) != len("0x")+2*wordSize {
		return fmt.Errorf("%.80q must be 0x and %d hex digits", text, 2*wordSize)
	}
	*destination = value.Bytes32()
	return nil
}

func readInteger(destination *uint256.Int) valueReader {
	return func(tokens *jsontext.Decoder) error {
		text, kind, err := readToken(tokens, `"0`, "an integer")
		if err != nil {
			return err
		}
		if !parseInteger(destination, text) || kind == '0' && destination.GtUint64(maxJSONInteger) {
			return fmt.Errorf("%.80q must be a JSON integer below 2^53, or a string with a decimal or 0x-prefixed integer below 2^256", text)
		}
		return nil
	}
}

// parseInteger accepts decimal digits without leading zeros, which some libraries read as octal, or 0x
// and 1 to 64 hex digits.
func parseInteger(destination *uint256.Int, text string) bool {
	digits, isHex := strings.CutPrefix(text, "0x")
	if isHex && digits != "" && len(digits) <= 2*wordSize {
		var encoding word
		padded := [2 * wordSize]byte([]byte(zeroDigits))
		copy(padded[len(padded)-len(digits):], digits)
		_, err := hex.Decode(encoding[:], padded[:])
		destination.SetBytes32(encoding[:])
		return err == nil
	}
	if text == "" || strings.Trim(text, "0123456789") != "" || text[0] == '0' && text != "0" {
		return false
	}
	return destination.SetFromDecimal(text) == nil
}
