package recovery

import (
	"fmt"
	"os"
	"slices"

	"github.com/cuvane/cuvane/internal/node"
)

// A source leads the plan's term without an election, so a second disk that applied the plan would fork the shard. The stored approval
// does not show a first one, because an operator's nodes share it. So a source also writes an empty file beside it.

func (p *Participant) formatSourceMarkerSuffix(planTime uint64) string {
	return fmt.Sprintf(".source-%d-%d", planTime, p.node.Number())
}

// writeSourceMarkers follows the last step of plans, so that an interrupted Apply can be repeated.
func (p *Participant) writeSourceMarkers(plans []Plan) error {
	var times []uint64
	for _, plan := range plans {
		if plan.GetSourceNode() != p.node || slices.Contains(times, plan.Time) {
			continue
		}
		if err := node.WriteSideFile(p.settings.KeyFile, p.settings.AnchorFile, p.formatSourceMarkerSuffix(plan.Time), nil); err != nil {
			return fmt.Errorf("record beside key_file or anchor_file that this node is the source: %w", err)
		}
		times = append(times, plan.Time)
	}
	return nil
}

func (p *Participant) hasSourceMarker(plan Plan) bool {
	return slices.ContainsFunc(node.ListSideFilePrefixes(p.settings.KeyFile, p.settings.AnchorFile), func(prefix string) bool {
		_, err := os.Stat(prefix + p.formatSourceMarkerSuffix(plan.Time))
		return err == nil
	})
}
