package shard

// CountShares returns the number of signature shares that this node has sent since it started.
func (s *Set) CountShares() uint64 { return s.signer.ShareCount.Load() }
