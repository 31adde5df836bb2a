package fork

import (
	"testing"

	"github.com/cuvane/cuvane/internal/core/peers"
)

func TestShownCertificateHoldsBackTheRecipientsItems(t *testing.T) {
	c := newTestCluster(t)
	sender, recipient := c.nodes[1], c.nodes[5]
	c.isolate(recipient)
	c.setLogs("ax", "ax", "ax")
	isChecked := sender.addForkChecked()
	c.require(sender.ShowCertificate(2) == nil, "a replica showed heads without a certificate")
	c.runTicks(2)
	heads := sender.ShowCertificate(2)
	c.require(heads != nil && !*isChecked, "the certificate is not shown while the fork check waits")
	c.require(!recipient.HandleHeads(peers.Link{Peer: c.nodes[2].id}, heads), "another operator's heads were compared")
	c.require(recipient.HandleHeads(peers.Link{Peer: sender.id}, heads), "the shown heads were not compared")
	isReleased := recipient.addApplied()
	c.runTicks(1)
	c.require(!*isReleased, "an item left before the log had the certificate's index")
	recipient.log = "ax"
	c.runTicks(1)
	c.require(*isReleased, "an item waits after the log has reached the certificate")
}
