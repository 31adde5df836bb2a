package sim

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// The follower hears the objection, and all nodes crash before a second disk has the abort.
func TestObjectionOutlivesARestartOfAllNodes(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, outage := range map[string]time.Duration{"short outage": 0, "signing timeout": time.Minute} {
		t.Run(name, func(t *testing.T) {
			runWithDenyRule(t, func(s *objectionScenario) {
				s.waitForObjection(func(*packet) bool {
					s.leader.rewrite = dropMessages[*peerproto.ReplicaMessage]
					return true
				})
				s.runFor(100 * time.Millisecond)
				for _, n := range []*node{s.leader, s.objector, s.follower} {
					n.kill()
				}
				s.runFor(outage)
				for _, n := range append(s.absent, s.follower) {
					n.start()
				}
			})
		})
	}
}
