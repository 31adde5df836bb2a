package inspect

import (
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// FindStateOrigin tells from the latest signed change of each business whether a flushed state belongs
// to the cluster clusterID.
func FindStateOrigin(clusterID cluster.ID, reader disk.Reader) (origin disk.Origin, err error) {
	s := state.NewStore(reader, state.Environment{}, state.NewCacheBudget(0))
	for number := s.LoadMetadata().BusinessCount; number > 0 && origin != disk.OriginThisCluster && s.Err == nil; number-- {
		if b := s.LoadBusinessByNumber(number); b != nil {
			origin = max(origin, findBusinessOrigin(&s, clusterID, b))
		}
		s.TrimCaches()
	}
	return origin, s.Err
}

func findBusinessOrigin(s *state.Store, clusterID cluster.ID, b *state.Business) disk.Origin {
	for sequence := b.LastChange; sequence != 0; {
		event, _ := s.LoadEvent(b, sequence)
		if event == nil {
			break
		}
		if event.Change != nil && len(event.Change.Calls) > 0 {
			return findCallOrigin(clusterID, &event.Change.Calls[0])
		}
		sequence = event.Links.InBusiness
	}
	return disk.OriginUnknown
}

// FindEntryOrigin tells from the signed requests in a log entry whether it belongs to the cluster clusterID.
func FindEntryOrigin(clusterID cluster.ID, entry []byte) (origin disk.Origin) {
	if _, hasTimestamp := logformat.ReadEntryTimestamp(entry); !hasTimestamp {
		return origin
	}
	commands, _ := new(logformat.CommandDecoder).DecodeCommands(entry) // The commands before a malformed one count.
	for _, command := range commands {
		if call, isCall := command.(*logformat.SignedCall); isCall {
			origin = max(origin, findCallOrigin(clusterID, call))
		}
	}
	return origin
}

func findCallOrigin(clusterID cluster.ID, call *logformat.SignedCall) disk.Origin {
	switch request, err := call.Parse(); {
	case err != nil:
		return disk.OriginUnknown
	case request.IsAuthentic(clusterID):
		return disk.OriginThisCluster
	}
	return disk.OriginOtherCluster
}
