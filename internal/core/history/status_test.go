package history

import (
	"io/fs"
	"math/rand/v2"
	"slices"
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

// loseObjects deletes or truncates random objects of r, and returns the names of those that are not intact and of the absent ones.
func loseObjects(r *testReplica, random *rand.Rand) (missing, absent []string) {
	segments, objects := must(r.ListSegments()), map[string][]byte{}
	for _, name := range r.store.ListNames() {
		objects[name] = r.store.GetObject(name)
	}
	r.store.DeleteAll()
	for i, segment := range segments {
		name := r.FormatName(segment)
		switch object, choice := objects[name], random.IntN(3); {
		case i >= 2 || choice == 0:
			mustSucceed(r.store.Put(name, object))
		case choice == 1:
			missing, absent = append(missing, name), append(absent, name)
		default:
			missing = append(missing, name)
			mustSucceed(r.store.Put(name, object[:len(object)-1]))
		}
		_, err := r.VerifySegment(segment)
		mustSucceed(err)
	}
	return missing, absent
}

func TestDigestsShowWhetherAnotherReplicaHasAMissingSegment(t *testing.T) {
	for seed := range uint64(60) {
		c, random := newEvictedCluster(2), rand.New(rand.NewPCG(seed, 0))
		own, other := c.replicas[0], c.replicas[1]
		ownMissing, _ := loseObjects(own, random)
		_, otherAbsent := loseObjects(other, random)
		hasAllSegments := func() bool { return own.Maintain(false).HasAllSegmentsOf(other.Maintain(false).AbsentDigest) }
		if hasAllSegments() {
			t.Errorf("seed %d: a replica has all segments before its first listing", seed)
		}
		c.runTasks()
		if expected := len(ownMissing) == 0 || slices.Equal(ownMissing, otherAbsent); hasAllSegments() != expected {
			t.Errorf("seed %d: HasAllSegmentsOf is %t without %v, beside a replica without %v", seed, !expected, ownMissing, otherAbsent)
		}
		if status := c.runTicks(100); (status.MissingDigest == 0) != (status.MissingCount == 0) || status.MissingCount == 0 && status.AbsentDigest != 0 {
			t.Errorf("seed %d: the status after the copies is %+v", seed, status)
		}
	}
}
