package logformat

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
)

const deniedPayeesSuffix = `","add":["11111111111111111111111111111111"]}`

func TestShardsShareDecodedDeniedPayees(t *testing.T) {
	var changes [2]*api.DeniedPayeesChange
	for shard := range changes {
		body := fmt.Append(nil, `{"previous":"`, api.Hash{byte(shard)}, deniedPayeesSuffix)
		request, err := ParseRequest("PUT", fmt.Sprintf("/v1/shards/%d/denied-payees", shard), api.Key{}, 1, [64]byte{}, body)
		if err != nil {
			t.Fatal(err)
		}
		changes[shard] = request.DeniedPayees
	}
	if &changes[0].Add[0] != &changes[1].Add[0] || changes[0].Previous == changes[1].Previous {
		t.Errorf("the changes are %+v and %+v, expected one array of addresses and two revisions", changes[0], changes[1])
	}
}

// A verdict must not depend on what the process has decoded before.
func FuzzDecodeDeniedPayees(f *testing.F) {
	zeros := api.Hash{}.String()
	for _, digits := range []string{strings.Repeat("aF", 32), zeros[1:], zeros + "00", zeros[1:] + "g", zeros[6:] + `\u0031`} {
		for _, suffix := range []string{deniedPayeesSuffix, `","previous":"` + zeros + `"}`, `00000"}`, `","add":["x"]}`, ""} {
			f.Add(digits, suffix)
		}
	}
	f.Fuzz(func(t *testing.T, otherDigits, suffix string) {
		for _, digits := range []string{otherDigits, zeros, otherDigits} {
			var expected api.DeniedPayeesChange
			body := []byte(`{"previous":"` + digits + suffix)
			expectedErr := api.DecodeRequest(body, &expected)
			if change, err := decodeDeniedPayees(body); fmt.Sprint(err) != fmt.Sprint(expectedErr) || err == nil && !reflect.DeepEqual(change, expected) {
				t.Errorf("body %s gives %+v with error %v, expected %+v with error %v", body, change, err, expected, expectedErr)
			}
		}
	})
}
