package node

import (
	"context"
	"errors"
	"io/fs"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvane/cuvane/internal/node/storage/objectstore"
)

// flakyObjectStore fails its first reads with errs, and takes 1.5 s for each.
type flakyObjectStore struct {
	objectstore.Store
	errs []error
}

func (s *flakyObjectStore) ReadRange(ctx context.Context, _ string, _, length int64) (_ []byte, err error) {
	time.Sleep(1500 * time.Millisecond)
	if len(s.errs) > 0 {
		err, s.errs = s.errs[0], s.errs[1:]
	}
	return make([]byte, length), errors.Join(err, ctx.Err())
}

func TestToolOutlastsASlowOrFailedReadOfASegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		errReset := errors.New("connection reset")
		for _, test := range []struct {
			errs     []error
			expected error
		}{{nil, nil}, {[]error{errReset, errReset}, nil}, {[]error{fs.ErrNotExist}, fs.ErrNotExist}, {[]error{errReset, errReset, errReset, errReset}, errReset}} {
			store := offlineSegmentStore{segmentStore{objects: &flakyObjectStore{errs: test.errs}}}
			if _, err := store.ReadRange("", 0, 8<<10); !errors.Is(err, test.expected) {
				t.Errorf("after %v, the error is %v, expected %v", test.errs, err, test.expected)
			}
		}
	})
}
