package ledger

import (
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/crypto/zip215"
)

// FindStateOrigin tells from the latest signed change of each business whether a flushed state belongs
// to the cluster clusterID. It also returns the state's head.
func FindStateOrigin(clusterID cluster.ID, reader disk.Reader) (origin disk.Origin, head Head, err error) {
	s := newStore(reader, environment{}, NewCacheBudget(0))
	meta := s.loadMetadata()
	for number := meta.businessCount; number > 0 && origin != disk.OriginThisCluster && s.err == nil; number-- {
		if b := s.loadBusinessByNumber(number); b != nil {
			origin = max(origin, s.findBusinessOrigin(clusterID, b))
		}
		s.trimCaches()
	}
	return origin, meta.head, s.err
}

func (s *store) findBusinessOrigin(clusterID cluster.ID, b *business) disk.Origin {
	for sequence := b.lastChange; sequence != 0; {
		event, _ := s.loadEvent(b, sequence)
		if event == nil {
			break
		}
		if event.Change != nil && len(event.Change.Calls) > 0 {
			return findCallOrigin(clusterID, &event.Change.Calls[0])
		}
		sequence = event.links.inBusiness
	}
	return disk.OriginUnknown
}

// FindEntryOrigin tells from the signed requests in a log entry whether it belongs to the cluster clusterID.
func FindEntryOrigin(clusterID cluster.ID, entry []byte) (origin disk.Origin) {
	if _, hasStamp := logformat.ReadStamp(entry); !hasStamp {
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
	case zip215.Verify(request.Key, request.AppendSigningText(nil, clusterID), request.Signature):
		return disk.OriginThisCluster
	}
	return disk.OriginOtherCluster
}
