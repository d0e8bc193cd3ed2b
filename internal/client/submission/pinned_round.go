package submission

// GetPinnedRound returns the round of the pinned receipt, or 0.
func (trust *Trust) GetPinnedRound() uint64 {
	trust.mutex.RLock()
	defer trust.mutex.RUnlock()
	return trust.receipt.Round
}
