package protocol

// ContinuesWithout reports whether the process takes part in a ledger that lacks the opening of round, or has fewer
// than logSize entries. A quorum has synced each certified entry, so within the fault limit no quorum states that.
func (status *Status) ContinuesWithout(round uint64, logSize int64) bool {
	return !status.IsWaiting() && (status.Round < round || !status.IsLightGateway && status.LogSize < logSize)
}

// IsWaiting reports whether the process takes no part in the ledger yet, so that it may lack certified entries.
func (status *Status) IsWaiting() bool {
	return !status.IsReady || len(status.AwaitedHospitals) > 0 || status.IsBlockMissing
}
