package doctor

import (
	"errors"
	"fmt"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/transport"
	"tavora.example/fedledger/internal/wire"
)

const versionFix = "Upgrade the validator with the lower version as CHANGELOG.md describes. " +
	"The ledger runs while a quorum has the same version."

func isVersionMismatch(err error) bool {
	_, isMismatch := errors.AsType[*transport.VersionError](err)
	return isMismatch
}

// checkVersions names the peers that the local validator refuses. Unlike the probes, it covers the current members
// also while that validator waits for a quorum. status may be nil.
func checkVersions(status *protocol.Status) (findings []Finding) {
	if status == nil {
		return nil
	}
	for _, peer := range status.Peers {
		if peer.ProtocolVersion != 0 && peer.ProtocolVersion != wire.Version {
			detail := fmt.Sprintf("%q has protocol version %d, expected %d",
				peer.Hospital, peer.ProtocolVersion, wire.Version)
			findings = append(findings, Finding{"protocol", SeverityWarning, detail, versionFix})
		}
	}
	return findings
}
