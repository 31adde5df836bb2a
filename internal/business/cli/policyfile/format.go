package policyfile

import (
	"slices"
	"strings"

	"github.com/rogpeppe/go-internal/diff"
	"go.yaml.in/yaml/v3"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/cli/display"
)

// Format returns a value of package api as YAML. Parse reads a formatted policy back unchanged.
func Format(value any) (string, error) {
	encoded, err := api.Encode(value)
	if err != nil {
		return "", err
	}
	root, err := parseJSON(encoded)
	if err != nil {
		return "", err
	}
	removeKey(root, "freeze_id") // A read adds these two.
	removeKey(root, "base_version")
	simplifyNode(root, "")
	var text strings.Builder
	encoder := yaml.NewEncoder(&text)
	encoder.SetIndent(2)
	if err := encoder.Encode(root); err != nil {
		return "", err
	}
	err = encoder.Close()
	// These characters are only in double quotes, where YAML reads the escapes back.
	return strings.ReplaceAll(display.EscapeLines(text.String()), nonBreakingSpace, `\u00a0`), err
}

func removeKey(root *yaml.Node, key string) {
	for i := 0; root.Kind == yaml.MappingNode && i < len(root.Content); i += 2 {
		if root.Content[i].Value == key {
			root.Content = slices.Delete(root.Content, i, i+2)
		}
	}
}

var nameKeys = []string{"id", "device", "group", "wallet_prefix"}

// simplifyNode replaces JSON's braces and quotes with block style, and shortens amounts. IDs and names can look like
// amounts, but are keys, list items, values in "payee_names", or the value of one of nameKeys. parentKey is node's own key.
func simplifyNode(node *yaml.Node, parentKey string) {
	node.Style = 0
	if value := node.Value; value != display.EscapeLine(value) || value != strings.TrimSpace(value) || strings.Contains(value, nonBreakingSpace) {
		node.Style = yaml.DoubleQuotedStyle
	}
	for i, child := range node.Content {
		var key string
		if node.Kind == yaml.MappingNode && i%2 == 1 {
			key = node.Content[i-1].Value
		}
		simplifyNode(child, key)
		if key != "" && !slices.Contains(nameKeys, key) && parentKey != "payee_names" && child.Tag == "!!str" {
			if amount, err := api.ParseAmount(child.Value); err == nil {
				child.Value = display.FormatAmount(amount)
			}
		}
	}
}

// Diff returns the hunks of a unified diff between two formatted values, or "" if they are equal.
// A comment on each nested line names its enclosing keys. A nil before stands for an empty document.
func Diff[T any](before, after *T) (_ string, err error) {
	var texts [2]string
	for i, value := range []*T{before, after} {
		if value == nil {
			continue
		}
		if texts[i], err = Format(value); err != nil {
			return "", err
		}
		texts[i] = labelNestedLines(texts[i])
	}
	// This diff anchors on unique lines, so it stays minimal for many edits to a long list of payees.
	_, hunks, _ := strings.Cut(string(diff.Diff("before", []byte(texts[0]), "after", []byte(texts[1]))), "+++ after\n")
	return hunks, nil
}

// labelNestedLines ends each nested line of formatted YAML with a comment such as "# payee_lists.vendors".
// A diff often omits a list's key, or puts another list's lines between it and an item. The comment also
// makes an item that moves to another list a changed line.
func labelNestedLines(text string) string {
	var labeled strings.Builder
	var keys []string
	var indents []int
	for line := range strings.Lines(text) {
		content := strings.TrimLeft(line, " -")
		indent := len(line) - len(content)
		depth, _ := slices.BinarySearch(indents, indent)
		keys, indents = keys[:depth], indents[:depth]
		if key, isParent := strings.CutSuffix(content, ":\n"); isParent {
			keys, indents = append(keys, key), append(indents, indent)
		} else if depth > 0 {
			line = strings.TrimSuffix(line, "\n") + "  # " + strings.Join(keys, ".") + "\n"
		}
		labeled.WriteString(line)
	}
	return labeled.String()
}
