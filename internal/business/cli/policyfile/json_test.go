package policyfile_test

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/cli/policyfile"
)

func parseBusinessPolicy(text string) (*api.BusinessPolicy, error) {
	return policyfile.Parse[api.BusinessPolicy]([]byte(text), func(string, policyfile.RowSelection) ([]api.Address, error) { return nil, errors.New("no such file") })
}

func formatNamedPolicy(nameEncoding string) string {
	return "{\"admins\":[\"" + agentKey + "\"],\n\"payee_names\"\n:{\"" + basePayee + "\":" + nameEncoding + "}}"
}

func FuzzJSONPolicyKeepsEveryName(f *testing.F) {
	for _, encoding := range []string{`"\ud842\udfb7\u7530"`, `"Nordlys A\/S"`, "\"a\u00a0b\"", "\"a\u0085b\ufffe\x7f\"", `"null"`, `"a\n// b"`} {
		f.Add(encoding)
	}
	f.Fuzz(func(t *testing.T, encoding string) {
		var expected api.BusinessPolicy
		text := formatNamedPolicy(encoding)
		if !strings.HasPrefix(encoding, `"`) || !json.Valid([]byte(encoding)) || api.Decode([]byte(`{"version":1,`+text[1:]), &expected) != nil {
			_, _ = parseBusinessPolicy(text)
			return
		}
		formatted, err := policyfile.Format(&expected)
		if err != nil {
			t.Fatal(err)
		}
		payee, _ := api.ParseAddress(basePayee)
		for _, text := range []string{text, "// A comment\n" + text, formatted} {
			if policy, err := parseBusinessPolicy(text); err != nil || policy.PayeeNames[payee] != expected.PayeeNames[payee] {
				t.Errorf("%q gives %+v and the error %v, expected the name %q", text, policy, err, expected.PayeeNames[payee])
			}
		}
	})
}

func TestJSONErrorNamesItsLine(t *testing.T) {
	for encoding, expected := range map[string]string{
		`"a\ud842"`: "line 3: ", `null`: "line 3: payee_names." + basePayee + ": the value is empty", `"a"},` + "\n" + `"admins":{"a":1`: `line 4: duplicate key "admins"`,
	} {
		if _, err := parseBusinessPolicy(formatNamedPolicy(encoding)); err == nil || !strings.HasPrefix(err.Error(), expected) {
			t.Errorf("%s gives the error %v, expected %q", encoding, err, expected)
		}
	}
}
