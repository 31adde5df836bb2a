package history

import (
	"fmt"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
)

// GetLimits returns Config.Limits.
func (s *Service) GetLimits() Limits { return s.config.Limits }

// AdoptSegments gives the store each segment in the catalog of stored that it lacks, from the stores of source. It returns
// disk.ErrNotLoaded if none of them has an intact object. It blocks.
func (s *Service) AdoptSegments(shard cluster.Shard, stored disk.State, source *Service) error {
	target, origin := s.OpenBlocking(shard, stored), source.newLoader(shard)
	absent, err := target.listAbsentSegments()
	for i := 0; i < len(absent) && err == nil; i++ {
		object := new(partialObject)
		//guard:reject I8 sim.TestCertifiedImportNeedsEverySegment
		if readErr := origin.verifyOwnObject(absent[i], object); readErr != nil {
			return fmt.Errorf("%w: segment %s: %w", disk.ErrNotLoaded, target.FormatName(absent[i]), readErr)
		}
		err = target.writeObject(absent[i], object.encode())
	}
	return err
}
