package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// An original's restart and its image have taken one number, and the report of the restart arrives first.
func TestNewVoterInheritsAnImageWithItsOriginalsNumber(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	r, id := c.nodes[4].replica, c.nodes[1].status.ID
	original, image := peerIncarnation{id, incarnation{9, 1}}, peerIncarnation{id, incarnation{9, 2}}
	for _, reported := range []peerIncarnation{original, image} {
		var known incarnations
		known.peers[0] = reported
		r.inheritIncarnations(&known, &r.membership)
	}
	var violation error
	if r.incarnations.peers[r.incarnations.selectPeerIndex(id, &r.membership)] == original {
		violation = errors.New("the new voter has stored only the original's incarnation")
	}
	knownbug.ExpectFailure(t, violation)
}
