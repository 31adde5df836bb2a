package evm

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
	"unsafe"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/holiman/uint256"

	"github.com/cuvane/cuvane/api"
)

// standardSpelling encodes and decodes the JSON that BuildAuthorization and Expand produce for one
// domain. Compact forms depend on that spelling, so it must never change.
type standardSpelling struct {
	domain *domain
	// prefixes holds the text up to the first value of the message, without and with a definition of
	// the domain in "types".
	prefixes [2][]byte
}

// valueSuffixes holds the text that follows each value of the message.
var valueSuffixes = [...]string{`","to":"`, `","value":"`, `","validAfter":"`, `","validBefore":"`, `","nonce":"`, `"}}`}

// maxValuesSize bounds the values of a built message together with their suffixes.
const maxValuesSize = 280

func newStandardSpelling(d domain) standardSpelling {
	d.separator = d.computeSeparator()
	s := standardSpelling{domain: &d}
	// Both strings come from a validated manifest, so they are valid UTF-8.
	name, _ := jsontext.AppendQuote(nil, d.tokenName)
	version, _ := jsontext.AppendQuote(nil, d.tokenVersion)
	for i, domainDefinition := range [...]string{"", domainType.definition + ","} {
		s.prefixes[i] = fmt.Appendf(nil, `{"types":{%s%s},"primaryType":"%s",`+
			`"domain":{"name":%s,"version":%s,"chainId":%s,"verifyingContract":"%s"},"message":{"from":"`,
			domainDefinition, authorizationType.definition, authorizationType.name, name, version, d.chainID.Dec(), d.token)
	}
	return s
}

// encodeAuthorization requires an authorization in the domain of s whose integers fit 64 bits.
func (s *standardSpelling) encodeAuthorization(a *authorization) []byte {
	prefix := s.prefixes[0]
	if a.definesDomain {
		prefix = s.prefixes[1]
	}
	text := append(make([]byte, 0, len(prefix)+maxValuesSize), prefix...)
	addresses := [...]api.Address{a.from, a.to}
	for i, address := range addresses {
		text, _ = address.AppendText(text) // An address always has a text form.
		text = append(text, valueSuffixes[i]...)
	}
	for i, integer := range [...]*uint256.Int{&a.value, &a.validAfter, &a.validBefore} {
		text = append(strconv.AppendUint(text, integer.Uint64(), 10), valueSuffixes[len(addresses)+i]...)
	}
	text = hex.AppendEncode(append(text, "0x"...), a.nonce[:])
	return append(text, valueSuffixes[len(valueSuffixes)-1]...)
}

// decodeDocument is the package's decodeDocument, with a shortcut for the standard spelling, which
// every replica decodes for every payment.
func (s *standardSpelling) decodeDocument(transaction []byte) (document, error) {
	for i, prefix := range s.prefixes {
		if values, hasPrefix := bytes.CutPrefix(transaction, prefix); hasPrefix && len(transaction) <= MaxTransactionSize {
			if a := (&authorization{domain: s.domain, definesDomain: i == 1}); a.parseValues(unsafe.String(unsafe.SliceData(values), len(values))) {
				return a, nil
			}
		}
	}
	return decodeDocument(transaction)
}

// parseValues reports whether text is the values of a message with their suffixes. It uses the value
// parsers of decodeAuthorization, and none of those accepts a character that is special in a JSON
// string. So it accepts only what decodeAuthorization does, with the same result. It does not retain text.
func (a *authorization) parseValues(text string) bool {
	var values [len(valueSuffixes)]string
	for i, suffix := range valueSuffixes {
		var isFound bool
		if values[i], text, isFound = strings.Cut(text, suffix); !isFound {
			return false
		}
	}
	return text == "" && parseAddress(&a.from, values[0]) == nil && parseAddress(&a.to, values[1]) == nil &&
		parseInteger(&a.value, values[2]) && parseInteger(&a.validAfter, values[3]) && parseInteger(&a.validBefore, values[4]) &&
		parseWord(&a.nonce, values[5]) == nil
}
