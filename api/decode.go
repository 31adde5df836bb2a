package api

import (
	"bytes"
	"encoding"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json/jsontext"
)

// Decode parses one JSON document into value, which must point to a type of this package, and
// leaves value unchanged on an error. The error is deterministic and names the field and value.
//
// Unknown and duplicate keys are errors, and so is a missing key unless its field is tagged
// omitzero, omitempty or decode:"optional". null is accepted only for an optional list, map or
// text without decode:"nonnull" or decode:"nonempty", so neither a misspelled nor a null cap can mean no cap. Each decoded struct that has a
// Validate method must pass it.
func Decode(data []byte, value any) error { return decode(data, value, nil) }

func decode(data []byte, value any, limits map[string]itemLimit) error {
	maxSize := MaxBodySize
	switch value.(type) {
	case *PaymentRequest, *CheckRequest, *DecisionRequest:
		maxSize = MaxPaymentBodySize
	}
	if len(data) > maxSize {
		return fmt.Errorf("body has %d bytes, and the maximum is %d", len(data), maxSize)
	}
	destination := reflect.ValueOf(value).Elem()
	result := reflect.New(destination.Type()).Elem()
	d := &decoder{data: data, tokens: jsontext.NewDecoder(bytes.NewBuffer(data)), limits: limits}
	if err := d.decodeValue(result); err != nil {
		return err
	}
	if rest := bytes.TrimLeft(data[d.tokens.InputOffset():], " \t\r\n"); len(rest) > 0 {
		return fmt.Errorf("unexpected %.40q after the JSON document", rest)
	}
	destination.Set(result)
	return nil
}

// A decoder follows the destination's type, so it stops at the first token that does not belong
// there and never descends into an unknown value.
type decoder struct {
	data   []byte
	tokens *jsontext.Decoder

	// limits may be nil. nextLimit applies to the value that is decoded next, if that is a list or a map.
	limits    map[string]itemLimit
	nextLimit itemLimit
	totals    map[*totalLimit]int
}

// fieldError is an error at a path such as wallets[3].policy.daily_cap.
type fieldError struct {
	path string
	err  error
}

func (e *fieldError) Error() string { return strings.TrimPrefix(e.path, ".") + ": " + e.err.Error() }

func prependPath(segment string, err error) error {
	if nested, ok := errors.AsType[*fieldError](err); ok {
		return &fieldError{segment + nested.path, nested.err}
	}
	return &fieldError{segment, err}
}

func (d *decoder) readToken() (jsontext.Token, error) {
	token, err := d.tokens.ReadToken()
	return token, describeReadError(err)
}

func describeReadError(err error) error {
	if syntaxError, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		if errors.Is(err, jsontext.ErrDuplicateName) {
			return fmt.Errorf("duplicate key %.80q", syntaxError.JSONPointer.LastToken())
		}
		return fmt.Errorf("invalid JSON at byte %d: %w", syntaxError.ByteOffset, syntaxError.Err)
	}
	if errors.Is(err, io.EOF) {
		return errors.New("body is empty, and must be a JSON document")
	}
	return err
}

// readText reads a string. The result is valid until the next read.
func (d *decoder) readText() ([]byte, error) {
	if d.tokens.PeekKind() != '"' {
		_, err := d.expectToken("", "a string")
		return nil, err
	}
	quoted, err := d.tokens.ReadValue()
	if err != nil {
		return nil, describeReadError(err)
	}
	if bytes.IndexByte(quoted, '\\') >= 0 {
		return jsontext.AppendUnquote(nil, quoted)
	}
	return quoted[1 : len(quoted)-1], nil
}

// expectToken reads a token whose kind is one of the characters of kinds.
func (d *decoder) expectToken(kinds, description string) (jsontext.Token, error) {
	token, err := d.readToken()
	switch {
	case err != nil || strings.IndexByte(kinds, byte(token.Kind())) >= 0:
		return token, err
	case token.Kind() == '"':
		return token, fmt.Errorf("expected %s, got %.80q", description, token.String())
	}
	return token, fmt.Errorf("expected %s, got %.80s", description, token.String())
}

func (d *decoder) decodeValue(value reflect.Value) error {
	if value.Kind() == reflect.Pointer {
		value.Set(reflect.New(value.Type().Elem()))
		value = value.Elem()
	}
	if isText(value) {
		text, err := d.readText()
		if err != nil {
			return err
		}
		return setText(value, text)
	}
	switch value.Kind() {
	case reflect.Struct:
		return d.decodeStruct(value)
	case reflect.Slice:
		if addresses, ok := value.Addr().Interface().(*[]Address); ok {
			return d.decodeAddresses(addresses)
		}
		return d.decodeSlice(value)
	case reflect.Map:
		return d.decodeMap(value)
	case reflect.Bool:
		token, err := d.expectToken("tf", "true or false")
		value.SetBool(token.Kind() == 't')
		return err
	default:
		return d.decodeInteger(value)
	}
}

func isText(value reflect.Value) bool {
	switch value.Addr().Interface().(type) {
	case encoding.TextUnmarshaler, *[]byte:
		return true
	}
	return value.Kind() == reflect.String
}

func setText(value reflect.Value, text []byte) error {
	switch destination := value.Addr().Interface().(type) {
	case *time.Time:
		if destination.UnmarshalText(text) != nil {
			return fmt.Errorf("time %.80q must be in RFC 3339 form, such as \"2030-01-31T12:00:00Z\"", text)
		}
	case encoding.TextUnmarshaler:
		return destination.UnmarshalText(text)
	case *[]byte:
		decoded, err := base64.StdEncoding.Strict().DecodeString(string(text))
		if err != nil || bytes.ContainsAny(text, "\r\n") {
			return fmt.Errorf("%.80q must be standard, padded base64", text)
		}
		*destination = decoded
	default:
		value.SetString(string(text))
	}
	return nil
}

func (d *decoder) decodeInteger(value reflect.Value) error {
	token, err := d.expectToken("0", "an integer")
	if err != nil {
		return err
	}
	if value.CanInt() {
		number, err := strconv.ParseInt(token.String(), 10, value.Type().Bits())
		if err != nil {
			return fmt.Errorf("%.80s must be an integer of at most %d bits", token.String(), value.Type().Bits())
		}
		value.SetInt(number)
		return nil
	}
	number, err := strconv.ParseUint(token.String(), 10, value.Type().Bits())
	if err != nil {
		return fmt.Errorf("%.80s must be an integer from 0 to 2^%d-1", token.String(), value.Type().Bits())
	}
	value.SetUint(number)
	return nil
}

// decodeMembers reads an object or an array, and calls decodeMember until its end.
func (d *decoder) decodeMembers(delimiters, description string, decodeMember func() error) error {
	if _, err := d.expectToken(delimiters[:1], description); err != nil {
		return err
	}
	if d.tokens.StackDepth() > MaxNestingDepth {
		return fmt.Errorf("nesting is deeper than %d levels", MaxNestingDepth)
	}
	for d.tokens.PeekKind() != jsontext.Kind(delimiters[1]) {
		if err := decodeMember(); err != nil {
			return err
		}
	}
	_, err := d.readToken()
	return err
}

func (d *decoder) decodeSlice(slice reflect.Value) error {
	slice.Set(reflect.MakeSlice(slice.Type(), 0, 0))
	return d.decodeItems("[]", "an array", func() error {
		index := slice.Len()
		slice.Grow(1)
		slice.SetLen(index + 1)
		if err := d.decodeValue(slice.Index(index)); err != nil {
			return prependPath(fmt.Sprintf("[%d]", index), err)
		}
		return nil
	})
}

// decodeAddresses is decodeSlice without reflection and with one allocation, because a shard waits while
// its replicas decode a list of payees.
func (d *decoder) decodeAddresses(addresses *[]Address) error {
	const minElementSize = len(`"11111111111111111111111111111111",`)
	array, _, _ := bytes.Cut(d.data[d.tokens.InputOffset():], []byte("]"))
	*addresses = make([]Address, 0, min(bytes.Count(array, []byte(`"`))/2, len(array)/minElementSize))
	return d.decodeItems("[]", "an array", func() error {
		var address Address
		text, err := d.readText()
		if err == nil {
			err = address.UnmarshalText(text)
		}
		if err != nil {
			return prependPath(fmt.Sprintf("[%d]", len(*addresses)), err)
		}
		*addresses = append(*addresses, address)
		return nil
	})
}

func (d *decoder) decodeMap(entries reflect.Value) error {
	entries.Set(reflect.MakeMap(entries.Type()))
	return d.decodeItems("{}", "an object", func() error {
		key, element := reflect.New(entries.Type().Key()).Elem(), reflect.New(entries.Type().Elem()).Elem()
		if err := d.decodeValue(key); err != nil {
			return err
		}
		name := fmt.Sprint(key)
		if entries.MapIndex(key).IsValid() { // Two spellings of one hex key.
			return fmt.Errorf("duplicate key %.80q", name)
		}
		if err := d.decodeValue(element); err != nil {
			return prependPath(fmt.Sprintf("[%.80q]", name), err)
		}
		entries.SetMapIndex(key, element)
		return nil
	})
}

func (d *decoder) decodeStruct(value reflect.Value) error {
	fields := listFields(value.Type())
	isPresent := make([]bool, len(fields))
	err := d.decodeMembers("{}", "an object", func() error {
		token, err := d.readToken()
		if err != nil {
			return err
		}
		name := token.String()
		index := slices.IndexFunc(fields, func(f field) bool { return f.name == name })
		if index < 0 {
			return fmt.Errorf("unknown key %.80q", name)
		}
		isPresent[index] = true
		if err := d.decodeField(fields[index], value.Field(index)); err != nil {
			return prependPath("."+name, err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	for i, f := range fields {
		if !isPresent[i] && !f.isOptional {
			return fmt.Errorf("required key %q is missing", f.name)
		}
	}
	if validator, ok := value.Addr().Interface().(interface{ Validate() error }); ok {
		return validator.Validate()
	}
	return nil
}

func (d *decoder) decodeField(f field, value reflect.Value) error {
	if f.isNullable && d.tokens.PeekKind() == 'n' {
		_, err := d.readToken()
		return err
	}
	d.nextLimit = d.limits[f.name]
	if err := d.decodeValue(value); err != nil {
		return err
	}
	if f.isNonEmpty && value.Len() == 0 {
		return errors.New("the value is empty: set it, or omit the key")
	}
	if f.isPositive && value.Int() < 1 {
		return fmt.Errorf("%d must be at least 1", value.Int())
	}
	return nil
}

type field struct {
	name                                           string
	isOptional, isNullable, isPositive, isNonEmpty bool
}

var fieldsByType sync.Map // reflect.Type to []field

func listFields(t reflect.Type) []field {
	if cached, ok := fieldsByType.Load(t); ok {
		return cached.([]field)
	}
	fields := make([]field, t.NumField())
	for i := range fields {
		tag, kind := t.Field(i).Tag, t.Field(i).Type.Kind()
		name, _, isOmitted := strings.Cut(tag.Get("json"), ",")
		fields[i] = field{
			name:       name,
			isOptional: isOmitted || tag.Get("decode") == "optional",
			isNullable: isOmitted && !slices.Contains([]string{"nonnull", "nonempty"}, tag.Get("decode")) && (kind == reflect.Slice || kind == reflect.Map || kind == reflect.String),
			isNonEmpty: tag.Get("decode") == "nonempty",
			isPositive: tag.Get("decode") == "positive",
		}
	}
	fieldsByType.Store(t, fields)
	return fields
}
