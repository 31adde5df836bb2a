package policyfile

import (
	"bytes"
	"fmt"

	"github.com/go-json-experiment/json/jsontext"
	"go.yaml.in/yaml/v3"
)

// isJSON accepts what a later step rejects with a better message: a duplicate key, and half of a surrogate pair.
func isJSON(text jsontext.Value) bool {
	return text.IsValid(jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
}

// parseJSON returns one JSON value as YAML nodes. A YAML parser would reject some of JSON's escapes and characters.
func parseJSON(text []byte) (*yaml.Node, error) {
	parser := jsonParser{decoder: jsontext.NewDecoder(bytes.NewReader(text), jsontext.AllowDuplicateNames(true)), text: text, line: 1}
	return parser.parseValue()
}

type jsonParser struct {
	decoder *jsontext.Decoder
	text    []byte
	// line is the number of the line at offset.
	line, offset int
}

func (p *jsonParser) readToken() (jsontext.Token, error) {
	token, err := p.decoder.ReadToken()
	end := int(p.decoder.InputOffset())
	if err != nil {
		end = len(p.text) - len(bytes.TrimLeft(p.text[end:], " \t\r\n,:"))
	}
	p.line, p.offset = p.line+bytes.Count(p.text[p.offset:end], []byte("\n")), end
	if err != nil {
		return token, fmt.Errorf("line %d: %w", p.line, err)
	}
	return token, nil
}

func (p *jsonParser) parseValue() (*yaml.Node, error) {
	token, err := p.readToken()
	if err != nil {
		return nil, err
	}
	node := &yaml.Node{Kind: yaml.MappingNode, Line: p.line}
	switch token.Kind() {
	case '"':
		return &yaml.Node{Kind: yaml.ScalarNode, Line: p.line, Value: token.String(), Tag: "!!str", Style: yaml.DoubleQuotedStyle}, nil
	case '[':
		node.Kind = yaml.SequenceNode
	case '{':
	default:
		return &yaml.Node{Kind: yaml.ScalarNode, Line: p.line, Value: token.String()}, nil
	}
	for p.decoder.PeekKind() != '}' && p.decoder.PeekKind() != ']' {
		child, err := p.parseValue()
		if err != nil {
			return nil, err
		}
		node.Content = append(node.Content, child)
	}
	_, err = p.readToken()
	return node, err
}
