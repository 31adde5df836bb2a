# A machine forgot what its image had acknowledged

**Found by** the model that fixed [copies without an anchor](copy-votes-as-its-original.md), which left this case open.

**How it showed.** An image ran with its anchor, and signed a payment with two operators. The original machine then returned without a reboot, and elected a leader with the other two. The payment could be signed again.

**Cause.** An image with its anchor equals a rebooted disk, so it kept the replica's ID. The original's anchor still proved its own data, so two reports sufficed for it, and those said nothing of the image.

**Fix.** Each start under a stored ID has an incarnation with a rising number. Peers store it before they report, and a report counts only if it echoes it. An image needs three reports and an original two, so the original
meets the image's number. It then counts as rebooted until it has caught up. A disk that has not announced its number keeps it, or restarts without peers would overtake the image.

**Rejected design.** A new ID at every reboot. It needs a leader, so it does not cover a power loss of all five.

**What remains.** A copy that is vouched for may start with two reports. If its original returns to exactly the other two operators, no running disk has seen the copy, and the three see the same as in an outage in which they must sign.
A peer whose replica is rebuilt or moved [inherits the numbers](rebuilt-peer-forgot-an-image.md).

**Cost.** Two more syncs in series before a start's first report. Replica metadata has format 4, so a node that has started this release cannot go back.

**Tests.** `sim.TestOriginalOfAnImageWithItsAnchorElectsNoLeader`, `replica.TestOriginalReturnsAfterItsImageHasRun` and
`TestOriginalThatRestartsAloneStaysBehindItsImage`.
