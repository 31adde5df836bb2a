package record

// GetRecoveryID returns api.Event.RecoveryID.
func (e *Event) GetRecoveryID() uint64 {
	if e.Change == nil || e.Change.FreezeAll == nil {
		return 0
	}
	return e.SequenceOffset
}
