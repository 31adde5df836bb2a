package client_test

import (
	"net/http"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/api"
)

func TestSurveyOutvotesAnIncompleteOrOutdatedList(t *testing.T) {
	f := newFixture(t)
	expected := must(f.admin.GetCluster(t.Context())).Nodes
	f.intercept(func(_ int, request *http.Request, forward func() reply) reply {
		answer := forward()
		var description api.Cluster
		if request.URL.Path != "/v1/cluster" || api.Decode([]byte(answer.body), &description) != nil {
			return answer
		}
		switch description.Operator {
		case 4: // It has restarted during a partition.
			description.Nodes = expected[3:4]
		case 5: // It has departed, and lists its own nodes.
			description.Nodes = []api.Node{{Operator: 5, Number: 1, URL: expected[0].URL}, {Operator: 5, Number: 2, URL: expected[1].URL}}
		}
		return reply{status: http.StatusOK, body: string(must(api.Encode(description)))}
	})
	for range 30 {
		if actual := must(f.admin.SurveyCluster(t.Context())).Nodes; !slices.Equal(actual, expected) {
			t.Fatalf("nodes = %v, expected %v", actual, expected)
		}
	}
}
