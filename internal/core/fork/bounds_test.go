package fork

import "testing"

func TestOneRecipientsItemsDisplaceNoneOfAnother(t *testing.T) {
	c := newTestCluster(t)
	n, floodCount := c.nodes[1], 0
	for i, log := range []string{"ax", "axy"} {
		c.setLogs(log, log, log, log, log)
		for range maxItems + 1 {
			n.ReleaseAfterForkCheck(2, uint64(len(log)), func() { floodCount++ })
		}
		isReleased := n.addForkChecked()
		c.runTicks(2 * TimeoutTicks)
		c.require(*isReleased, "the item of recipient 1 was dropped")
		c.require(floodCount == (i+1)*maxItems, "recipient 2 did not get exactly maxItems items")
	}
}
