package mcpserver

import (
	"context"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/google/jsonschema-go/jsonschema"
	"github.com/modelcontextprotocol/go-sdk/mcp"
)

// hostFields are what n8n adds to the arguments of every call.
var hostFields = []string{"toolCallId", "sessionId", "action", "chatInput"}

// newInputSchema always has properties, without which OpenAI's API rejects every request of the host.
func newInputSchema[Input any]() *jsonschema.Schema {
	schema, err := jsonschema.For[Input](nil)
	if err != nil {
		panic(err) // Only an Input without a JSON encoding is an error.
	}
	if schema.Properties == nil {
		schema.Properties = map[string]*jsonschema.Schema{}
	}
	return schema
}

// newArgumentNormalizer applies normalizeArguments to the calls of tool, before the SDK validates them.
func newArgumentNormalizer(tool *mcp.Tool, schema *jsonschema.Schema) mcp.Middleware {
	isReadOnly := tool.Annotations != nil && tool.Annotations.ReadOnlyHint
	return func(next mcp.MethodHandler) mcp.MethodHandler {
		return func(ctx context.Context, method string, request mcp.Request) (mcp.Result, error) {
			if call, isCall := request.(*mcp.CallToolRequest); isCall && call.Params != nil && call.Params.Name == tool.Name {
				call.Params.Arguments = normalizeArguments(call.Params.Arguments, schema, isReadOnly)
			}
			return next(ctx, method, request)
		}
	}
}

// normalizeArguments converts the forms that hosts and models send in place of those of schema, and leaves the rest for
// validation to report. Only a read-only tool ignores every unknown argument: one of a payment could name a currency.
func normalizeArguments(encoding []byte, schema *jsonschema.Schema, isReadOnly bool) []byte {
	var text string
	if json.Unmarshal(encoding, &text) == nil && jsontext.Value(text).IsValid() {
		encoding = []byte(text)
	}
	var arguments map[string]jsontext.Value
	if json.Unmarshal(encoding, &arguments) != nil {
		return encoding
	}
	for name, value := range arguments {
		if property := schema.Properties[name]; property != nil {
			arguments[name] = convertArgument(name, value, property.Type)
		} else if isReadOnly || slices.Contains(hostFields, name) {
			delete(arguments, name)
		}
	}
	maps.DeleteFunc(arguments, func(_ string, value jsontext.Value) bool { return value == nil || value.Kind() == 'n' })
	normalized, _ := json.Marshal(arguments) // Each value is valid JSON.
	return normalized
}

// convertArgument returns nil for a value that means an absent argument. A number keeps its digits.
func convertArgument(name string, value jsontext.Value, expectedType string) jsontext.Value {
	switch kind, text := value.Kind(), strings.Trim(string(value), `"`); {
	case expectedType == "integer" && text == "":
		return nil
	case expectedType == "integer":
		if integer, err := strconv.ParseUint(strings.TrimSuffix(text, ".0"), 10, 64); err == nil {
			return strconv.AppendUint(nil, integer, 10)
		}
	case kind == '0':
		if number, err := strconv.ParseFloat(text, 64); err == nil && strings.Contains(strings.ToLower(text), "e-") { // Python writes 0.00001 so.
			text = strconv.FormatFloat(number, 'f', -1, 64)
		}
		return strconv.AppendQuote(nil, text)
	case name == "body" && (kind == '{' || kind == '['):
		_ = value.Compact()                           // The value is valid.
		quoted, _ := jsontext.AppendQuote(nil, value) // It is therefore UTF-8.
		return quoted
	}
	return value
}
