package submission

import (
	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
)

// IsEpochLost reports whether the ledger continues without the latest epoch of verifier. statuses holds the answers to
// requests that followed the verification of that epoch, by authenticated key.
//
// Only keys of the latest epoch count, because any number of retired keys may be faulty. The loss itself can leave too
// few of them for the denial threshold. Then f+1, so at least one honest validator, must each state that enough retired
// validators continue beside them, and no validator may be ready in the latest epoch.
func IsEpochLost(verifier *auditlog.Verifier, statuses map[identity.PublicKey]*protocol.Status) bool {
	latest := verifier.GetCommittee()
	denialsByEpoch := map[uint64][]*protocol.Status{}
	denialCount, isContradicted := 0, false
	for _, key := range latest.Keys {
		switch status := statuses[key]; {
		case status == nil:
		case ContinuesBeforeEpoch(status, latest.Epoch):
			denialCount++
			if verifier.Rewind(status.Epoch).GetCommittee().FindIndex(key) >= 0 {
				denialsByEpoch[status.Epoch] = append(denialsByEpoch[status.Epoch], status)
			}
		case status.IsReady:
			isContradicted = true
		}
	}
	for epoch, denials := range denialsByEpoch {
		earlier := verifier.Rewind(epoch).GetCommittee()
		// That many include an honest one among the quorum that has signed the end of the earlier epoch.
		threshold := len(earlier.Keys) - earlier.GetQuorum() + earlier.GetThreshold()
		confirmingCount := 0
		for _, status := range denials {
			if len(denials)+countRetiredPeers(status, earlier, latest) >= threshold {
				confirmingCount++
			}
		}
		if confirmingCount >= latest.GetThreshold() && !isContradicted {
			return true
		}
	}
	return denialCount >= verifier.GetDenialThreshold()
}

// ContinuesBeforeEpoch reports whether status is that of a validator that takes part in an epoch before epoch, and has
// no proof of its end.
func ContinuesBeforeEpoch(status *protocol.Status, epoch uint64) bool {
	return !status.IsWaiting() && !status.IsLightGateway && status.ConfirmedEpoch == status.Epoch &&
		status.Epoch >= membership.FirstEpoch && status.Epoch < epoch
}

// countRetiredPeers counts the validators of earlier that are not in latest, and that status lists as connected and not
// ahead of its own height.
func countRetiredPeers(status *protocol.Status, earlier, latest *identity.Committee) (count int) {
	if len(status.Peers) != len(earlier.Keys) {
		return 0
	}
	for index, peer := range status.Peers {
		if peer.IsConnected && peer.Height <= status.Height && latest.FindIndex(earlier.Keys[index]) < 0 {
			count++
		}
	}
	return count
}
