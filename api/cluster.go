package api

// KeyEpoch numbers a cluster's manifests, and so its operators' keys. The first is 0, which encodings omit.
type KeyEpoch uint32

// Cluster is the body of GET /v1/cluster.
type Cluster struct {
	ClusterID Hash   `json:"cluster_id"`
	Operator  int    `json:"operator"`
	Threshold int    `json:"threshold"`
	Nodes     []Node `json:"nodes"`
	// Manifest is the canonical encoding of the first manifest, whose SHA-256 hash is ClusterID.
	Manifest []byte `json:"manifest"`
	// Successors holds the encoded certificate of each later manifest, from epoch 1.
	Successors [][]byte `json:"successors,omitempty"`
	// Leaders holds, for each shard, the index in Nodes of its last known leader, or -1.
	Leaders []int `json:"leaders"`
	// ClusterTime is in Unix milliseconds. It is zero unless the node hears three clocks that agree.
	ClusterTime int64 `json:"cluster_time,omitzero"`
}

// Node is one node of the cluster.
type Node struct {
	Operator int    `json:"operator"`
	Number   int    `json:"number"`
	URL      string `json:"url"`
}
