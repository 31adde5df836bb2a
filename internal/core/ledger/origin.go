package ledger

import (
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/crypto/zip215"
)

// FindStateOrigin tells from the latest signed change of each business whether a flushed state belongs
// to the cluster clusterID. It also returns the state's head.
func FindStateOrigin(clusterID cluster.ID, state disk.Reader) (origin disk.Origin, head Head, err error) {
	l := &Ledger{store: newStore(state, environment{}, NewCacheBudget(0))}
	l.decode(l.makeKey(prefixMetadata), l.readMetadata)
	for number := l.businessCount; number > 0 && origin != disk.OriginThisCluster && l.err == nil; number-- {
		if b := l.loadBusinessByNumber(number); b != nil {
			origin = max(origin, l.findBusinessOrigin(clusterID, b))
		}
		l.businesses.trim()
	}
	return origin, l.head, l.err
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
