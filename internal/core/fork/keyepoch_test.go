package fork

import (
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

func TestHeadCountsOnlyInTheEpochThatItNames(t *testing.T) {
	for _, epoch := range []api.KeyEpoch{0, 1, 300} {
		c := newTestCluster(t)
		signer, verifier := c.nodes[1], c.nodes[2]
		c.scope.Manifest.Epoch, signer.log, signer.isAnnouncementDue, signer.nextSignTick = epoch, "ab", true, 0
		signer.signHead()
		decoder := codec.NewDecoder(signer.own.Append(nil))
		head := peerproto.ReadSignedHead(&decoder)
		if err := decoder.Finish(); err != nil || head.KeyEpoch != epoch || !verifier.verifyHead(&trackedHead{SignedHead: head}) {
			t.Errorf("the head of epoch %d decodes to %+v with error %v, or is invalid", epoch, head, err)
		}
		if head.KeyEpoch++; verifier.verifyHead(&trackedHead{SignedHead: head}) {
			t.Errorf("the head of epoch %d is valid when it names epoch %d", epoch, head.KeyEpoch)
		}
	}
}
