package mcpserver

import (
	"context"
	"encoding/json"
	"regexp"
	"testing"

	strictjson "github.com/go-json-experiment/json"
	"github.com/modelcontextprotocol/go-sdk/mcp"
)

func connectHost(t testing.TB, server *mcp.Server) *mcp.ClientSession {
	serverTransport, clientTransport := mcp.NewInMemoryTransports()
	go func() { _ = server.Run(t.Context(), serverTransport) }()
	session, err := mcp.NewClient(&mcp.Implementation{Name: "host"}, nil).Connect(t.Context(), clientTransport, nil)
	if err != nil {
		t.Fatal(err)
	}
	return session
}

// OpenAI's API rejects a whole request for a schema without properties, and Gemini's for a list of types.
func TestSchemasHavePropertiesOfOneScalarType(t *testing.T) {
	for tool, err := range connectHost(t, New(t.Context(), &Wallet{})).Tools(t.Context(), nil) {
		if err != nil {
			t.Fatal(err)
		}
		properties, hasProperties := tool.InputSchema.(map[string]any)["properties"].(map[string]any)
		if !hasProperties {
			t.Errorf("the schema of %s is %v, expected an object properties", tool.Name, tool.InputSchema)
		}
		for name, schema := range properties {
			if kind := schema.(map[string]any)["type"]; kind != "string" && kind != "integer" {
				t.Errorf("%s of %s has the type %v, expected string or integer", name, tool.Name, kind)
			}
		}
	}
}

type echoInput struct {
	Text  string `json:"text"`
	Count uint64 `json:"count,omitempty"`
	Body  string `json:"body,omitempty"`
}

func startEchoServer(t testing.TB) func(tool, arguments string) string {
	server := mcp.NewServer(&mcp.Implementation{Name: "server"}, nil)
	for name, isReadOnly := range map[string]bool{"read": true, "write": false} {
		addTool(t.Context(), server, func(_ context.Context, input echoInput) (any, error) { return input, nil },
			&mcp.Tool{Name: name, Annotations: &mcp.ToolAnnotations{ReadOnlyHint: isReadOnly}})
	}
	session := connectHost(t, server)
	return func(tool, arguments string) string {
		result, err := session.CallTool(t.Context(), &mcp.CallToolParams{Name: tool, Arguments: json.RawMessage(arguments)})
		if err != nil {
			return err.Error()
		}
		return result.Content[0].(*mcp.TextContent).Text
	}
}

var hostArguments = []struct{ tool, arguments, expectedPattern string }{
	{"write", `{"text":"a","count":null,"body":null}`, `^{"text":"a"}$`},
	{"write", `{"text":12.50,"count":"30"}`, `^{"text":"12.50","count":30}$`},
	{"write", `{"text":1e-05,"count":30.0}`, `^{"text":"0.00001","count":30}$`},
	{"write", `{"text":12345678901234567891,"count":""}`, `^{"text":"12345678901234567891"}$`},
	{"write", `{"text":"a","body":{"z": [1], "a": 2}}`, `^{"text":"a","body":"{\\"z\\":\[1\],\\"a\\":2}"}$`},
	{"write", `"{\"text\":\"a\"}"`, `^{"text":"a"}$`},
	{"write", `{"text":"a","toolCallId":"1","sessionId":"2","action":"sendMessage","chatInput":"hi"}`, `^{"text":"a"}$`},
	{"read", `{"text":"a","random_string":"x"}`, `^{"text":"a"}$`},
	{"write", `{"text":"a","currency":"EUR"}`, `additional properties.*currency`},
	{"write", `{"text":null}`, `missing.*text`},
	{"write", `{"text":{"a":1}}`, `validating.*text`},
	{"write", `{"text":"a","count":"soon"}`, `validating.*count`},
}

func TestToolsTakeArgumentsAsHostsSendThem(t *testing.T) {
	callTool := startEchoServer(t)
	for _, c := range hostArguments {
		if actual := callTool(c.tool, c.arguments); !regexp.MustCompile(c.expectedPattern).MatchString(actual) {
			t.Errorf("%s gives %s, expected a match of %s", c.arguments, actual, c.expectedPattern)
		}
	}
}

func FuzzNormalizeArguments(f *testing.F) {
	for _, c := range hostArguments {
		f.Add([]byte(c.arguments))
	}
	schema := newInputSchema[echoInput]()
	f.Fuzz(func(t *testing.T, arguments []byte) {
		var before, after echoInput
		normalized := normalizeArguments(arguments, schema, false)
		if json.Valid(arguments) && !json.Valid(normalized) {
			t.Fatalf("%q becomes the invalid %q", arguments, normalized)
		}
		if strictjson.Unmarshal(arguments, &before) == nil && (strictjson.Unmarshal(normalized, &after) != nil || after != before) {
			t.Errorf("the valid arguments %q become %q", arguments, normalized)
		}
	})
}
