package protocol

// ContinuesWithout reports whether the process takes part in a ledger that lacks the opening of round, or has fewer
// than logSize entries. A quorum has synced each certified entry, so within the fault limit no quorum states that.
func (status *Status) ContinuesWithout(round uint64, logSize int64) bool {
	isWaiting := !status.IsReady || len(status.AwaitedHospitals) > 0 || status.IsBlockMissing
	return !isWaiting && (status.Round < round || !status.IsLightGateway && status.LogSize < logSize)
}
