package shard

// DownloadStatus describes the download of a shard's checkpoint.
type DownloadStatus struct {
	// IsPending says that the replica waits for one.
	IsPending bool
	// Size is that of the current or latest checkpoint, or zero. The current download has written WrittenSize bytes of it.
	Size, WrittenSize uint64
}

func (s *Shard) getDownloadStatus() (status DownloadStatus) {
	if s.isRenewing { // The replica does not wait for it.
		return DownloadStatus{Size: s.checkpointSize}
	}
	if s.fetcher != nil && s.fetcher.HasStartedDownload() {
		status.WrittenSize, s.checkpointSize = s.fetcher.GetProgress()
	}
	needsRebuild := s.member != nil && s.member.status.NeedsRebuild && !s.member.status.IsHalted
	status.IsPending, status.Size = s.fetcher != nil || needsRebuild || s.isAssigned && !s.isStored && !s.isBusy, s.checkpointSize
	return status
}

// EstimateDownloads returns the number of replicas that wait for a checkpoint, and the bytes that they lack. A checkpoint
// without a size counts as the mean of the others.
func (s *Set) EstimateDownloads() (pendingCount int, missingSize uint64) {
	var knownCount, knownSize, unknownCount uint64
	for _, shard := range s.shards {
		status := shard.GetStatus().Download
		if status.Size > 0 {
			knownCount, knownSize = knownCount+1, knownSize+status.Size
		} else if status.IsPending {
			unknownCount++
		}
		if status.IsPending {
			pendingCount, missingSize = pendingCount+1, missingSize+status.Size-status.WrittenSize
		}
	}
	return pendingCount, missingSize + unknownCount*(knownSize/max(knownCount, 1))
}
