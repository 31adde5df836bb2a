package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

// DecodeTOML fills value from data, and rejects unknown keys. An error quotes the rejected line.
func DecodeTOML(data []byte, value any) error { return decodeTOML(data, value, true) }

// DecodeSecretTOML is DecodeTOML with errors that give only the line's number.
func DecodeSecretTOML(data []byte, value any) error { return decodeTOML(data, value, false) }

func decodeTOML(data []byte, value any, quotesLine bool) error {
	var document any
	err := cmp.Or(toml.NewDecoder(bytes.NewReader(data)).DisallowUnknownFields().Decode(value), toml.Unmarshal(data, &document))
	decodeError, hasPosition := errors.AsType[*toml.DecodeError](err)
	if !hasPosition {
		return cmp.Or(err, checkKeyCase("", document))
	}
	row, _ := decodeError.Position()
	position := fmt.Sprint("line ", row)
	if quotesLine {
		lines := strings.SplitN(string(data), "\n", row+1)
		position += fmt.Sprintf(", %#.200q", strings.TrimSpace(lines[min(row, len(lines))-1]))
	}
	if _, isUnknown := errors.AsType[*toml.StrictMissingError](err); isUnknown {
		return fmt.Errorf("%s: unknown key %s", position, strings.Join(decodeError.Key(), "."))
	}
	return fmt.Errorf("%s: %w", position, decodeError)
}

// checkKeyCase rejects uppercase letters in keys. The TOML library ignores case when it fills a
// struct, so a list of Payees would silently replace a list of payees.
func checkKeyCase(prefix string, value any) error {
	var problems []error
	switch value := value.(type) {
	case map[string]any:
		for key, child := range value {
			if key != strings.ToLower(key) {
				return fmt.Errorf("unknown key %s%s: keys are lowercase", prefix, key)
			}
			problems = append(problems, checkKeyCase(prefix+key+".", child))
		}
	case []any:
		for _, child := range value {
			problems = append(problems, checkKeyCase(prefix, child))
		}
	}
	return errors.Join(problems...)
}
