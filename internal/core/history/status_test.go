package history

import (
	"io/fs"
	"testing"

	"github.com/cuvane/cuvane/api"
)

func TestHistoryIsUnknownUnlessTheLatestListingSucceeded(t *testing.T) {
	c := newEvictedCluster(1)
	r := c.replicas[0]
	for _, listErr := range []error{fs.ErrNotExist, nil, errStoreDown, nil} { // A missing bucket gives fs.ErrNotExist.
		expected := api.HistoryComplete
		if r.store.ReadErr = listErr; listErr != nil {
			expected = api.HistoryUnknown
		}
		if state := c.runTicks(20).GetState(); state != expected || (r.GetStoreError() == nil) != (listErr == nil) {
			t.Errorf("after listings with error %v, the state is %s with error %v, expected %s", listErr, state, r.GetStoreError(), expected)
		}
	}
	r.store.DeleteAll()
	if state := c.runTicks(20).GetState(); state != api.HistoryIncomplete {
		t.Errorf("without objects, the state is %s", state)
	}
}
