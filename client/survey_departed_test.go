package client_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/api"
)

func TestSurveyListsAReplacedSlotOnlyOnAnotherOperatorsWord(t *testing.T) {
	for slots, expectedCounts := range map[string][2]int{"rrrrr": {5, 5}, "rrrrn": {4, 5}} {
		for witnessCount, expectedCount := range expectedCounts {
			t.Run(fmt.Sprint(slots, witnessCount), func(t *testing.T) {
				f := newFixture(t)
				f.nodes.SetEpoch(f.nodes.GetFirstEpoch().DraftSuccessor(slots))
				all := must(f.admin.GetCluster(t.Context())).Nodes
				f.intercept(func(_ int, request *http.Request, forward func() reply) reply {
					answer := forward()
					var description api.Cluster
					if request.URL.Path != "/v1/cluster" || api.Decode([]byte(answer.body), &description) != nil {
						return answer
					}
					if description.Operator > witnessCount && description.Operator < 5 {
						description.Nodes = all[:4]
					}
					return reply{status: http.StatusOK, body: string(must(api.Encode(description)))}
				})
				if actual := must(f.admin.SurveyCluster(t.Context())).Nodes; !slices.Equal(actual, all[:expectedCount]) {
					t.Errorf("nodes = %v, expected the first %d", actual, expectedCount)
				}
			})
		}
	}
}
