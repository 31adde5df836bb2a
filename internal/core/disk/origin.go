package disk

// Origin says which cluster wrote a replica's data. Of two findings, the greater one prevails.
type Origin uint8

const (
	// OriginUnknown means that the data holds nothing that is specific to a cluster.
	OriginUnknown Origin = iota
	// OriginOtherCluster means that the data holds a signature or a hash that is invalid in this cluster.
	OriginOtherCluster
	// OriginThisCluster means that the data holds a signature or a hash of this cluster.
	OriginThisCluster
)
