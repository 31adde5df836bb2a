package x402

import (
	"math"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// sellerJSON accepts what JavaScript's JSON.parse does, and repeats a seller's strings byte for byte. Of duplicate keys, the last counts.
var sellerJSON = json.JoinOptions(jsontext.AllowInvalidUTF8(true), jsontext.AllowDuplicateNames(true), jsontext.PreserveRawStrings(true), json.Deterministic(true))

// jsonObject leaves its values undecoded, so that only a value that a payment depends on can make an offer invalid.
type jsonObject map[string]jsontext.Value

// parseObject returns an empty object if value is absent or no object. PHP encodes an empty object as [].
func parseObject(value jsontext.Value) jsonObject {
	var object jsonObject
	if json.Unmarshal(value, &object, sellerJSON) != nil || object == nil {
		return jsonObject{}
	}
	return object
}

// hasValue reports whether the field is present and not null.
func (o jsonObject) hasValue(name string) bool { return o[name] != nil && o[name].Kind() != 'n' }

// getText returns defaultText for an absent or null field, and the JSON text of a value that is no string.
func (o jsonObject) getText(name, defaultText string) string {
	if !o.hasValue(name) {
		return defaultText
	}
	return parseText(o[name])
}

func parseText(value jsontext.Value) (text string) {
	if json.Unmarshal(value, &text, sellerJSON) != nil {
		return string(value)
	}
	return text
}

// parseInteger returns zero unless value is a string of digits, or a number such as 60 or 60.0 that is an exact integer.
func parseInteger(value jsontext.Value) uint64 {
	const maxSafeInteger = 1<<53 - 1
	if integer, err := strconv.ParseUint(parseText(value), 10, 64); err == nil {
		return integer
	}
	if number, err := strconv.ParseFloat(string(value), 64); err == nil && number > 0 && number <= maxSafeInteger && number == math.Trunc(number) {
		return uint64(number)
	}
	return 0
}
