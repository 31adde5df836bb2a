package shard

// CountShares returns the number of signature shares that this node has sent since it started.
func (s *Set) CountShares() uint64 { return s.signer.ShareCount.Load() }

// CountEarlyShares returns the part of CountShares that this node has computed before it applied their entries.
func (s *Set) CountEarlyShares() uint64 { return s.signer.EarlyShareCount.Load() }
