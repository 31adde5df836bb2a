package policyfile

import (
	"encoding"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/cuvane/cuvane/api"
)

// maxValueCount is above the size of any valid policy, and bounds the expansion of YAML aliases.
const maxValueCount = 200_000

// decimalInteger excludes leading zeros, which mean octal in some YAML versions.
var decimalInteger = regexp.MustCompile(`^(0|[1-9](?:_?[0-9])*)(?:\.0+)?$`)

// A converter turns YAML nodes into values that marshal as the API's JSON. The destination type, not
// YAML's own type inference, decides what a scalar means.
type converter struct {
	readPayees PayeeReader
	valueCount int
}

func isNull(node *yaml.Node) bool { return node.Kind == yaml.ScalarNode && node.ShortTag() == "!!null" }

func newNodeError(node *yaml.Node, path string, err error) error {
	if path == "" {
		return fmt.Errorf("line %d: %w", node.Line, err)
	}
	return fmt.Errorf("line %d: %s: %w", node.Line, strings.TrimPrefix(path, "."), err)
}

func (c *converter) convertValue(node *yaml.Node, destination reflect.Type, path string) (any, error) {
	if c.valueCount++; c.valueCount > maxValueCount {
		return nil, newNodeError(node, path, fmt.Errorf("the policy has more than %d values", maxValueCount))
	}
	if node.Kind == yaml.AliasNode {
		node = node.Alias
	}
	if isNull(node) { // An empty cap, expiry or list of approvals must not mean that there is none.
		return nil, newNodeError(node, path, errors.New("the value is empty: set it, write {} for an empty mapping or [] for an empty list, or remove the key"))
	}
	if destination.Kind() == reflect.Pointer {
		destination = destination.Elem()
	}
	target := reflect.New(destination).Interface()
	if _, isText := target.(encoding.TextUnmarshaler); !isText && destination != reflect.TypeFor[[]byte]() {
		switch destination.Kind() {
		case reflect.Struct:
			return c.convertStruct(node, destination, path)
		case reflect.Map:
			return c.convertMap(node, destination, path)
		case reflect.Slice:
			return c.convertList(node, destination.Elem(), path)
		}
	}
	value, err := convertScalar(node, target)
	if err != nil {
		return nil, newNodeError(node, path, err)
	}
	return value, nil
}

func convertScalar(node *yaml.Node, target any) (any, error) {
	if node.Kind != yaml.ScalarNode {
		return nil, errors.New("expected a single value, got a list or a mapping")
	}
	text := strings.TrimSpace(node.Value)
	switch target := target.(type) {
	case *time.Time:
		return ParseTime(text)
	case encoding.TextUnmarshaler:
		return text, target.UnmarshalText([]byte(text))
	case *string:
		if node.Style&(yaml.SingleQuotedStyle|yaml.DoubleQuotedStyle) != 0 {
			return node.Value, nil
		}
		return text, nil
	case *[]byte: // api.Decode checks base64.
		return text, nil
	case *bool:
		if node.Decode(target) != nil {
			return nil, fmt.Errorf("expected true or false, got %.80q", text)
		}
		return *target, nil
	}
	if match := decimalInteger.FindStringSubmatch(text); match != nil {
		return strconv.ParseUint(match[1], 0, 64)
	}
	return nil, fmt.Errorf("expected a decimal integer without a sign or leading zeros, got %.80q", text)
}

// ParseTime parses an RFC 3339 time, in which a space may replace the T, or a date, which means
// midnight UTC.
func ParseTime(text string) (time.Time, error) {
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05Z0700", time.DateOnly} {
		if instant, err := time.Parse(layout, strings.Replace(text, " ", "T", 1)); err == nil {
			return instant.UTC(), nil
		}
	}
	return time.Time{}, fmt.Errorf("time %.80q must be a date such as 2030-01-31, or have a zone, as in 2030-01-31T12:00:00Z", text)
}

// payeeFile is the long form of a file name that replaces a list of addresses.
type payeeFile struct {
	File          string            `json:"file" yaml:"file"`
	Column        string            `json:"column" yaml:"column"`
	Where         map[string]string `json:"where" yaml:"where"`
	AcceptsAll    bool              `json:"accept_all" yaml:"accept_all"`
	HasNoSections bool              `json:"no_sections" yaml:"no_sections"`
	HasLabelsOnly bool              `json:"labels_only" yaml:"labels_only"`
}

func (c *converter) convertPayeeFile(node *yaml.Node, path string) ([]api.Address, error) {
	source := payeeFile{File: node.Value}
	if node.Kind == yaml.MappingNode {
		if _, err := c.convertStruct(node, reflect.TypeFor[payeeFile](), path); err != nil {
			return nil, err
		}
		if node.Decode(&source) != nil || source.File == "" {
			return nil, newNodeError(node, path, errors.New(`expected a list, a file name, or a mapping with the key "file"`))
		}
	}
	payees, err := c.readPayees(source.File, RowSelection{source.Column, source.Where, source.AcceptsAll, source.HasNoSections, source.HasLabelsOnly})
	if errors.Is(err, ErrAmbiguousRows) {
		err = fmt.Errorf("%w: select rows with {file: %q, where: {COLUMN: VALUE}}, or set accept_all: true there to ignore that text", err, source.File)
	} else if errors.Is(err, ErrAmbiguousSection) {
		err = fmt.Errorf("%w: delete each title and the rows that it excludes; if these are payees without an address, set no_sections: true beside file: %q", err, source.File)
	} else if errors.Is(err, ErrUndeclaredLabels) {
		err = fmt.Errorf("%w: read the file, and if none does, write {file: %q, labels_only: true}", err, source.File)
	} else if errors.Is(err, ErrAmbiguousColumn) {
		err = fmt.Errorf("%w: correct the file, or name the column with {file: %q, column: HEADER}", err, source.File)
	}
	if err != nil {
		return nil, newNodeError(node, path, err)
	}
	c.valueCount += len(payees)
	return payees, nil
}

func (c *converter) convertList(node *yaml.Node, element reflect.Type, path string) (any, error) {
	if element == reflect.TypeFor[api.Address]() && (node.Kind == yaml.MappingNode || strings.Contains(node.Value, ".")) {
		return c.convertPayeeFile(node, path)
	}
	if node.Kind != yaml.SequenceNode {
		return nil, newNodeError(node, path, errors.New("expected a list"))
	}
	items := make([]any, len(node.Content))
	for i, item := range node.Content {
		var err error
		if items[i], err = c.convertValue(item, element, fmt.Sprintf("%s[%d]", path, i)); err != nil {
			return nil, err
		}
	}
	return items, nil
}

func (c *converter) convertMap(node *yaml.Node, destination reflect.Type, path string) (map[string]any, error) {
	return c.convertMapping(node, path, func(key *yaml.Node) (reflect.Type, error) {
		_, err := convertScalar(key, reflect.New(destination.Key()).Interface())
		return destination.Elem(), err
	})
}

func (c *converter) convertStruct(node *yaml.Node, destination reflect.Type, path string) (map[string]any, error) {
	fieldTypes := make(map[string]reflect.Type)
	for field := range destination.Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		fieldTypes[name] = field.Type
	}
	return c.convertMapping(node, path, func(key *yaml.Node) (reflect.Type, error) {
		if fieldType := fieldTypes[key.Value]; fieldType != nil && key.Kind == yaml.ScalarNode {
			return fieldType, nil
		}
		return nil, fmt.Errorf("unknown key %.80q, expected one of %s", key.Value, strings.Join(slices.Sorted(maps.Keys(fieldTypes)), ", "))
	})
}

func (c *converter) convertMapping(
	node *yaml.Node, path string, getValueType func(key *yaml.Node) (reflect.Type, error),
) (map[string]any, error) {
	if node.Kind != yaml.MappingNode {
		return nil, newNodeError(node, path, errors.New("expected a mapping of keys to values"))
	}
	members := make(map[string]any)
	for pair := range slices.Chunk(node.Content, 2) {
		key := pair[0]
		valueType, err := getValueType(key)
		if err != nil {
			return nil, newNodeError(key, path, err)
		}
		if members[key.Value] != nil {
			return nil, newNodeError(key, path, fmt.Errorf("duplicate key %.80q", key.Value))
		}
		if members[key.Value], err = c.convertValue(pair[1], valueType, path+"."+key.Value); err != nil {
			return nil, err
		}
	}
	return members, nil
}
