package mcpserver

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"testing"
)

func TestResultOfAnyBodyFitsInOneMessage(t *testing.T) {
	const maxMessageSize = 10 << 20
	for _, pattern := range []string{"a", "\x00", "<", `"`, "\xff", "\u2028a", `"""<`} {
		body := bytes.Repeat([]byte(pattern), maxBodySize/len(pattern))
		output, err := readResource(&http.Response{Body: io.NopCloser(bytes.NewReader(body))}, "")
		if err != nil || output.Body+string(output.BinaryBody) != string(body) || pattern == "a" && output.Body == "" {
			t.Errorf("pattern %q: %d bytes of text, %d others and error %v, expected the whole body", pattern, len(output.Body), len(output.BinaryBody), err)
		}
		structured, _ := json.Marshal(output)
		text, _ := json.Marshal(string(structured))
		if size := len(structured) + len(text); size > maxMessageSize-maxHeaderSize {
			t.Errorf("pattern %q gives a result of %d bytes, expected less than %d", pattern, size, maxMessageSize)
		}
	}
}
