package peers

// ComputeWorkerUtilization returns the highest peerproto.NodeStatus.BusyPercent of a responsive node, as a fraction. Every
// replica applies every entry, so the blocks of all leaders must suit the busiest node.
func (v *View) ComputeWorkerUtilization() float64 {
	var percent uint8
	for i := range v.Peers {
		if peer := &v.Peers[i]; peer.IsResponsive {
			percent = max(percent, peer.Status.BusyPercent)
		}
	}
	return float64(percent) / 100
}
