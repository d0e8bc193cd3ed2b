package doctor

import (
	"fmt"
	"path/filepath"
	"slices"

	"tavora.example/fedledger/internal/cli/founding"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/validator/dashboard"
)

const standbyCheck = "standby gateway"

// checkLocalStandby replaces checkLocalValidator in the directory of a standby gateway.
func checkLocalStandby(directory string, local localValidator) Finding {
	if local.err != nil {
		return Finding{standbyCheck, SeverityFailure, local.err.Error(),
			fmt.Sprintf("Start it: fedledger gateway run --directory %q", directory)}
	}
	if !local.status.IsStandby {
		return Finding{standbyCheck, SeverityFailure, "the standby has not seen its enrollment on the ledger",
			"At the validator, run 'fedledger gateway enroll --wait' with " +
				filepath.Join(directory, founding.StandbyFileName) + ". Then fix the findings about peers."}
	}
	err := dashboard.CheckReadiness(local.status)
	if err != nil {
		return Finding{standbyCheck, SeverityFailure, err.Error(),
			"Fix the findings about peers. If they reject its key, the standby is revoked or replaced."}
	}
	return newSuccess(standbyCheck, "that of %q is ready, in round %d", local.status.Hospital, local.status.Round)
}

// checkEnrolledStandby reports which validators hear the standby of the validator with status, if it has one.
func checkEnrolledStandby(status *protocol.Status, probes []probe) []Finding {
	own := status.FindStandby(status.Hospital)
	if own == nil {
		return nil
	}
	const fix = "Run 'fedledger doctor' in the standby's directory, or revoke it with 'fedledger gateway revoke'."
	switch {
	case status.IsLightGateway && own.IsConnected:
		return []Finding{newSuccess(standbyCheck, "the validators hear it")}
	case status.IsLightGateway:
		return []Finding{{standbyCheck, SeverityWarning, "the validators do not hear this hospital's standby", fix}}
	case !own.IsConnected:
		return []Finding{{standbyCheck, SeverityWarning, "this validator does not hear its hospital's standby", fix}}
	}
	hearingCount := 1
	for _, probe := range probes {
		if probe.err == nil && !probe.isSelf && isStandbyConnected(probe.status, status.Hospital) {
			hearingCount++
		}
	}
	finding := newSuccess(standbyCheck, "%d of %d validators hear it; the quorum is %d",
		hearingCount, len(probes), status.Quorum)
	if hearingCount < status.Quorum {
		finding.Severity = SeverityWarning
		finding.Fix = "Run 'fedledger doctor' in the standby's directory."
	}
	return []Finding{finding}
}

func isStandbyConnected(status *protocol.Status, hospital string) bool {
	standby := status.FindStandby(hospital)
	return standby != nil && standby.IsConnected
}

// isOfMember reports whether status is that of a gateway or standby whose hospital has no validator.
func isOfMember(status *protocol.Status) bool {
	return status.IsLightGateway && !slices.ContainsFunc(status.Peers, func(peer protocol.PeerHealth) bool {
		return peer.Hospital == status.Hospital
	})
}

// isHeardBy reports whether the validator with peerStatus hears the process with status.
func isHeardBy(status, peerStatus *protocol.Status) bool {
	if status.IsStandby {
		return isStandbyConnected(peerStatus, status.Hospital)
	}
	return isConnected(peerStatus, status.Hospital)
}
