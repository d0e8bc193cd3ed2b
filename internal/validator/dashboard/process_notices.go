package dashboard

import (
	"errors"
	"slices"
	"strings"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// MinAvailableBytes holds one round of the largest batch limits, which writes about 0.6 GB of shards at 5 million
// parameters.
const MinAvailableBytes = 1 << 30

// ComputeDiskReserve returns the free space below which doctor and the alert warn. A validator's log grows by about
// 1.4 GB a month at 2,400 workstations, so a large disk gives it an early warning. A light gateway stores no log.
func ComputeDiskReserve(totalBytes uint64, isLightGateway bool) uint64 {
	const minReserveBytes, maxReserveBytes = 3 * MinAvailableBytes / 2, 10 << 30
	if isLightGateway {
		return minReserveBytes
	}
	return min(max(totalBytes/10, minReserveBytes), maxReserveBytes)
}

func (notices *noticeList) addReadiness(observed *observation) {
	status := observed.Status
	isOtherConnected := func(peer protocol.PeerHealth) bool {
		return peer.IsConnected && (status.IsLightGateway || peer.Hospital != status.Hospital)
	}
	switch err := CheckReadiness(status); {
	case err == nil:
	case status.Conflict != "":
		notices.addNotice(severityCritical, "Halted", "%v.", err)
	case status.Hospital == "" || status.HasDeparted || errors.Is(err, errKeyRejected):
		notices.addNotice(severityCritical, "Not a member", "%v.", err)
	case !slices.ContainsFunc(status.Peers, isOtherConnected):
		notices.addNotice(severityCritical, "Not connected",
			"%v. Either this machine is cut off, or the ledger is stalled. Run 'fedledger doctor'.", err)
	case countConnected(status) < status.Quorum:
		notices.addNotice(severityCritical, "Ledger stalled",
			"%v. Nothing is finalized, unless the others still reach each other. Run 'fedledger doctor'.", err)
	case status.HasLostLedger || errors.Is(err, ErrEpochEnded) || errors.Is(err, ErrAwaitingHospitals) ||
		errors.Is(err, ErrBlockMissing):
		notices.addNotice(severityCritical, "Not voting", "%v. Run 'fedledger doctor'.", err)
	case status.IsIsolated:
		notices.addNotice(severityCritical, "Isolated", "%v. Run 'fedledger doctor'.", err)
	default:
		notices.addNotice(severityWarning, "Catching up", "%v, so this page may be behind the ledger.", err)
	}
}

// countTolerableFailures returns how many more validators may fail, or a negative number without a quorum. One that is
// two rounds behind cannot vote, while the previous round is normal in a heartbeat.
func countTolerableFailures(status *protocol.Status) int {
	count := -status.Quorum
	for _, peer := range status.Peers {
		if peer.IsConnected && peer.Round+1 >= status.Round {
			count++
		}
	}
	return count
}

func (notices *noticeList) addQuorum(observed *observation) {
	status := observed.Status
	const fix = "Contact the hospitals that are disconnected or lagging."
	switch count := countTolerableFailures(status); {
	case count <= 0:
		notices.addNotice(severityWarning, "Quorum at risk", "one more failure stalls the ledger. %s", fix)
	case 2*count < len(status.Peers)-status.Quorum:
		notices.addNotice(severityWarning, "Quorum at risk", "%d more failures stall the ledger. %s", count+1, fix)
	}
}

func (notices *noticeList) addResources(observed *observation) {
	for _, resource := range AssessResources(observed.Status) {
		if resource.IsAtRisk {
			notices.addNotice(severityWarning, "Credit at risk", "%s %s. %s",
				resource.Name, resource.Detail, resource.Fix)
		}
	}
}

func (notices *noticeList) addStandby(observed *observation) {
	switch standby := observed.own.Standby; {
	case standby == nil:
	case !standby.IsUp:
		notices.addNotice(severityWarning, "Standby down",
			"it cannot take over from this validator. Run 'fedledger doctor' on its machine.")
	case standby.IsServing:
		notices.addNotice(severityWarning, "Standby serving",
			"workstations failed over to it in round %d. Check that they reach this validator.", standby.ServedRound)
	}
}

func (notices *noticeList) addVersionMismatch(observed *observation) {
	var names []string
	for _, peer := range observed.Status.Peers {
		if peer.ProtocolVersion != 0 && peer.ProtocolVersion != wire.Version {
			names = append(names, peer.Hospital)
		}
	}
	if len(names) > 0 {
		notices.addNotice(severityWarning, "Version mismatch",
			"the protocol version of %s is not %d. Upgrade the lower one.", strings.Join(names, ", "), wire.Version)
	}
}

func (notices *noticeList) addDiskSpace(observed *observation) {
	if observed.totalDiskBytes > 0 && observed.availableDiskBytes < MinAvailableBytes {
		notices.addNotice(severityCritical, "Disk nearly full",
			"the data directory has %d MiB left, and a full disk stops this process.", observed.availableDiskBytes>>20)
	}
}

func (notices *noticeList) addMissingData(observed *observation) {
	const label, fix = "Data missing", "Run 'fedledger doctor'."
	switch status := observed.Status; {
	case status.IsShareKeyMissing:
		notices.addNotice(severityWarning, label, "this validator cannot decrypt the round's shares. %s", fix)
	case status.IsModelMissing || status.IsOptimizerStateMissing:
		notices.addNotice(severityWarning, label, "this validator lacks the round's model or optimizer state. %s", fix)
	case status.MissingEntryCount > 0:
		notices.addNotice(severityInfo, label, "this validator fetches %d log entries.", status.MissingEntryCount)
	}
}
