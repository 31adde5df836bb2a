// Package policyfile reads policies from YAML or JSON and payee lists from CSV, and formats
// policies and their differences.
package policyfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"regexp"

	"github.com/go-json-experiment/json"
	"go.yaml.in/yaml/v3"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/cuvane/cuvane/api"
)

// nonBreakingSpace replaces spaces in text that is copied from a web page.
const nonBreakingSpace = "\u00a0"

var (
	slashComment = regexp.MustCompile(`(?m)^[ \t]*//`)
	commentLine  = regexp.MustCompile(`(?m)^[ \t]*(//|#)[^\r\n]*`)
	tabIndent    = regexp.MustCompile(`(?m)^ *\t`)
	codeFence    = regexp.MustCompile("(?m)^```[a-z]*")
)

// Policy is either kind of policy document.
type Policy interface {
	api.BusinessPolicy | api.WalletPolicy
}

// PayeeReader returns the selected payees of the file that a policy names.
type PayeeReader func(name string, selection RowSelection) ([]api.Address, error)

// Read parses the policy file at path. An absent version is returned as 0.
func Read[P Policy](path string, printNote NotePrinter) (*P, error) {
	policy, _, err := ReadWithBaseHash[P](path, printNote)
	return policy, err
}

// ReadWithBaseHash is like Read, and also returns the hash in the comment of FormatBaseHash, or "".
func ReadWithBaseHash[P Policy](path string, printNote NotePrinter) (_ *P, baseHash string, _ error) {
	text, err := ReadText(path)
	if err != nil {
		return nil, "", err
	}
	policy, err := Parse[P](text, func(name string, selection RowSelection) ([]api.Address, error) {
		if !filepath.IsAbs(name) {
			name = filepath.Join(filepath.Dir(path), name)
		}
		return ReadPayees(name, selection, printNote)
	})
	if err != nil {
		return nil, "", fmt.Errorf("%s: %w", path, err)
	}
	return policy, findBaseHash(text), nil
}

// Parse parses one YAML or JSON document. It calls readPayees where a file name replaces a list of
// addresses. Amounts keep their source text, quoted or not, so none passes through a float.
func Parse[P Policy](text []byte, readPayees PayeeReader) (*P, error) {
	root, err := parseText(text)
	if err != nil {
		return nil, err
	}
	c := converter{readPayees: readPayees}
	document, err := c.convertStruct(root, reflect.TypeFor[P](), "")
	if err != nil {
		return nil, err
	}
	if document["version"] == nil {
		document["version"] = 0
	}
	encoded, err := json.Marshal(document)
	if err != nil {
		return nil, err
	}
	policy := new(P)
	return policy, api.Decode(encoded, policy)
}

// parseText allows JSON the comment lines and the spaces that it allows YAML.
func parseText(text []byte) (*yaml.Node, error) {
	spaced := bytes.ReplaceAll(text, []byte(nonBreakingSpace), []byte(" "))
	for _, candidate := range [][]byte{text, spaced} {
		if candidate = commentLine.ReplaceAll(candidate, nil); bytes.HasPrefix(bytes.TrimSpace(candidate), []byte("{")) && isJSON(candidate) {
			return parseJSON(candidate)
		}
	}
	text = slashComment.ReplaceAll(spaced, []byte("#"))
	root, err := parseDocument(text)
	if location := tabIndent.FindIndex(text); err != nil && location != nil && !bytes.HasPrefix(bytes.TrimSpace(text), []byte("{")) {
		return nil, fmt.Errorf("%w; line %d is indented with a tab, and YAML needs spaces", err, 1+bytes.Count(text[:location[0]], []byte("\n")))
	}
	return root, err
}

// parseDocument ignores empty documents, which a stray "---" makes.
func parseDocument(text []byte) (root *yaml.Node, err error) {
	for decoder := yaml.NewDecoder(bytes.NewReader(text)); ; {
		var document yaml.Node
		switch err := decoder.Decode(&document); {
		case errors.Is(err, io.EOF) && root == nil:
			return nil, errors.New("the file is empty, expected a policy in YAML or JSON")
		case errors.Is(err, io.EOF):
			return root, nil
		case err != nil:
			return nil, err
		case isNull(document.Content[0]):
		case root != nil:
			return nil, fmt.Errorf("line %d: a second document starts, expected one policy", document.Line)
		default:
			root = document.Content[0]
		}
	}
}

// ReadText returns the file at path as UTF-8, without Markdown code fences. A byte-order mark
// selects UTF-16. The file may have at most api.MaxBodySize bytes.
func ReadText(path string) ([]byte, error) { return ReadTextWithLimit(path, api.MaxBodySize) }

// ReadTextWithLimit is ReadText for a file of at most maxSize bytes.
func ReadTextWithLimit(path string, maxSize int) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decoded := transform.NewReader(file, unicode.BOMOverride(unicode.UTF8.NewDecoder()))
	text, err := io.ReadAll(io.LimitReader(decoded, int64(maxSize)+1))
	if len(text) > maxSize {
		return nil, fmt.Errorf("%s has more than %d bytes", path, maxSize)
	}
	if offset := findEncodingChange(text); offset >= 0 {
		return nil, fmt.Errorf("%s: line %d is binary data or has another encoding: save the whole file as text in UTF-8", path, 1+bytes.Count(text[:offset], []byte("\n")))
	}
	return codeFence.ReplaceAll(text, nil), err
}

// findEncodingChange returns the offset of text that was decoded in the wrong encoding, or -1. UTF-16 gives NUL
// characters in UTF-8. An address in UTF-8 gives a run of characters in UTF-16 whose two bytes are letters or digits.
func findEncodingChange(text []byte) int {
	const minRunLength = 16
	runLength := 0
	for offset, character := range string(text) {
		const hiraganaHighByte = 0x30
		if high, low := byte(character>>8), byte(character); character > 0xffff || !isAlphanumeric(high) || !isAlphanumeric(low) && low != 0 {
			runLength = 0
		} else if high != hiraganaHighByte {
			runLength++
		}
		if character == 0 || runLength == minRunLength {
			return offset
		}
	}
	return -1
}
