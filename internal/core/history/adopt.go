package history

import (
	"cmp"
	"fmt"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger/inspect"
)

// GetLimits returns Config.Limits.
func (s *Service) GetLimits() Limits { return s.config.Limits }

// AdoptSegments gives the store each segment in the catalog of stored that it lacks, from the stores of source. It returns
// disk.ErrNotLoaded if none of them has an intact object. It blocks.
func (s *Service) AdoptSegments(shard cluster.Shard, stored disk.State, source *Service, tasks inspect.TaskGroup) error {
	target, origin := s.OpenBlocking(shard, stored), source.newLoader(shard)
	absent, err := target.listAbsentSegments()
	for _, segment := range absent {
		tasks.Go(func() error {
			object := new(partialObject)
			//guard:reject I8 sim.TestCertifiedImportNeedsEverySegment
			if readErr := origin.verifyOwnObject(segment, object); readErr != nil {
				return fmt.Errorf("%w: segment %s: %w", disk.ErrNotLoaded, target.FormatName(segment), readErr)
			}
			return target.writeObject(segment, object.encode())
		})
	}
	return cmp.Or(err, tasks.Wait())
}
