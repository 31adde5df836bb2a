package mcpserver

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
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

func TestQueryIsSentAsABrowserEncodesIt(t *testing.T) {
	request, err := FetchInput{URL: `https://seller.test/a b?q=New York&city=Zürich&s="a%20b+c"&f[]=1,2`}.newRequest(t.Context())
	const expected = "/a%20b?q=New%20York&city=Z%C3%BCrich&s=%22a%20b+c%22&f[]=1,2"
	if err != nil || request.URL.RequestURI() != expected {
		t.Errorf("the target is %q with error %v, expected %q", request.URL.RequestURI(), err, expected)
	}
}

func TestApproversSeeTheHostThatIsContactedAndAnyTruncation(t *testing.T) {
	longPrefix := "https://seller.test/" + strings.Repeat("a", maxDescribedURLSize-len("https://seller.test/"))
	for url, expected := range map[string]string{
		"https://user:key@seller.test:8443/a?key=1#b": "https://seller.test:8443/a",
		"https://s\u0435ller.test:8443/a":             "https://xn--sller-zwe.test:8443/a",
		"https://[2001:db8::1]/a":                     "https://[2001:db8::1]/a",
		longPrefix:                                    longPrefix,
		longPrefix + "/../other":                      longPrefix + "…",
	} {
		input := FetchInput{URL: url, Description: strings.Repeat("d", maxDescriptionSize)}
		request, err := input.newRequest(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		if description := input.describePurchase(request); !strings.HasPrefix(description, "GET "+expected+": ") || len(description) > api.MaxDescriptionSize {
			t.Errorf("the description is %q, expected the URL %q", description, expected)
		}
	}
}
