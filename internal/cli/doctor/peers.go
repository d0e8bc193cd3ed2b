package doctor

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/client/apiclient"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/transport"
)

const (
	// round_period aligns deadlines with the wall clock. failureClockOffset is the default grace_period.
	warningClockOffset = time.Second
	failureClockOffset = 10 * time.Second
)

// probe is the result of one status request to a hospital's address on the ledger.
type probe struct {
	hospital auditlog.EpochValidator
	isSelf   bool
	// status is nil if err is not.
	status *protocol.Status
	err    error
	// clockOffset is the part of the local clock's lead over the hospital's that the round trip cannot explain.
	clockOffset time.Duration
}

func probeHospitals(ctx context.Context, key *identity.PrivateKey, hospitals []auditlog.EpochValidator) []probe {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	probes := make([]probe, len(hospitals))
	var group sync.WaitGroup
	for index, hospital := range hospitals {
		probe := &probes[index]
		probe.hospital, probe.isSelf = hospital, hospital.Key == key.GetPublicKey()
		group.Go(func() { probe.err = probe.fetchStatus(ctx, key) })
	}
	group.Wait()
	return probes
}

func (probe *probe) fetchStatus(ctx context.Context, key *identity.PrivateKey) error {
	endpoint := apiclient.NewEndpoint(transport.Dialer{Key: key}, probe.hospital.Address, probe.hospital.Key)
	defer endpoint.Close()
	// The handshake precedes sentAt, so that it does not widen the interval that bounds the clock offset.
	err := endpoint.Connect(ctx)
	if err != nil {
		return err
	}
	sentAt := time.Now()
	probe.status, err = endpoint.GetStatus(ctx, 0, 0)
	if err != nil {
		return err
	}
	probe.clockOffset = max(0, sentAt.Sub(probe.status.Time)) + min(0, time.Since(probe.status.Time))
	return nil
}

// checkPeers returns a finding for each hospital with a problem, and then one about the quorum.
func checkPeers(local localValidator, probes []probe, listenAddress string) (findings []Finding) {
	const check = "peers"
	findings = checkVersions(local.status)
	reachableCount := 0
	for _, probe := range probes {
		if probe.err == nil || probe.isSelf {
			reachableCount++
		}
		switch name := fmt.Sprintf("%q at %s", probe.hospital.Hospital, probe.hospital.Address); {
		case probe.isSelf && probe.err != nil && local.status != nil:
			findings = append(findings, Finding{check, SeverityWarning,
				fmt.Sprintf("the own address on the ledger, %s: %v", probe.hospital.Address, probe.err),
				fmt.Sprintf("Forward that address to listen_address %q. Ignore this if the router cannot forward "+
					"from inside and all peers hear this validator.", listenAddress)})
		case probe.isSelf:
		case probe.err != nil:
			findings = append(findings, Finding{
				check, SeverityWarning, fmt.Sprintf("%s: %v", name, probe.err), getConnectionFix(probe),
			})
		case local.status != nil && isOfMember(local.status):
			// A member's connections carry both directions, and a validator's status does not list them.
			if !isConnected(local.status, probe.hospital.Hospital) {
				findings = append(findings, Finding{check, SeverityWarning, "this gateway does not hear " + name,
					"Give the gateway's process the network access and the HTTPS_PROXY of this shell."})
			}
		case local.status != nil && !isHeardBy(local.status, probe.status):
			findings = append(findings, Finding{check, SeverityWarning, name + " does not hear this validator",
				"Give the validator's process the network access and the HTTPS_PROXY of this shell, and admit " +
					"incoming connections to its address."})
		case local.status != nil && !isConnected(local.status, probe.hospital.Hospital):
			findings = append(findings, Finding{check, SeverityWarning, "this validator does not hear " + name,
				fmt.Sprintf("Admit incoming connections to listen_address %q, and ask that hospital to run "+
					"'fedledger doctor'.", listenAddress)})
		}
	}
	quorum := identity.GetQuorum(len(probes))
	summary := newSuccess(check, "%d of %d validators are reachable; the quorum is %d",
		reachableCount, len(probes), quorum)
	if local.hospitals == nil {
		summary.Detail += "; these are the last stored ones, because the local process did not list the current ones"
	}
	if reachableCount < quorum {
		summary.Severity = SeverityFailure
		summary.Fix = "Fix the findings about single peers. If all have moved, set bootstrap_peer in config.toml."
	}
	findings = slices.Concat(findings, checkWaitingPeers(probes), checkLostShares(probes), checkLostModel(probes))
	return append(findings, summary)
}

// checkWaitingPeers reports restored validators that do not vote yet, which a ready one cannot tell from heartbeats.
func checkWaitingPeers(probes []probe) []Finding {
	var names []string
	for _, probe := range probes {
		if probe.err == nil && !probe.isSelf && len(probe.status.AwaitedHospitals) > 0 {
			names = append(names, probe.hospital.Hospital)
		}
	}
	if len(names) == 0 {
		return nil
	}
	finding := Finding{"peers", SeverityWarning,
		fmt.Sprintf("the validators of %q do not vote, because others may hold later entries", names),
		"Ask those hospitals to run 'fedledger doctor', and " + quorumLossReference}
	if len(probes)-len(names) < identity.GetQuorum(len(probes)) {
		finding.Severity = SeverityFailure
	}
	return []Finding{finding}
}

func isConnected(status *protocol.Status, hospital string) bool {
	return slices.ContainsFunc(status.Peers, func(peer protocol.PeerHealth) bool {
		return peer.Hospital == hospital && peer.IsConnected
	})
}

func getConnectionFix(probe probe) string {
	switch proxyFix := getProxyFix(probe.err); {
	case proxyFix != "":
		return proxyFix
	case errors.Is(probe.err, transport.ErrForeignTLS):
		return inspectionFix
	case isVersionMismatch(probe.err):
		return versionFix
	case errors.Is(probe.err, transport.ErrKeyRejected):
		return "That validator does not list this key. Get the hospital added, or ask that hospital " +
			"whether its validator has caught up."
	case errors.Is(probe.err, transport.ErrWrongServerKey):
		return "Exempt the address from TLS inspection, and ask that hospital whether its key or address has changed."
	default:
		return "Allow outgoing TCP to that address or set HTTPS_PROXY, and ask that hospital whether its " +
			"validator runs."
	}
}

// checkClock compares the local clock with the median of the peers, which a minority of wrong clocks cannot move.
func checkClock(probes []probe) Finding {
	const check = "clock"
	var offsets []time.Duration
	for _, probe := range probes {
		if probe.err == nil && !probe.isSelf {
			offsets = append(offsets, probe.clockOffset)
		}
	}
	if len(offsets) == 0 {
		return Finding{check, SeverityWarning, "no peer answered, so the clock is unchecked",
			"Fix the findings about peers and run this command again."}
	}
	slices.Sort(offsets)
	offset := offsets[len(offsets)/2]
	finding := newSuccess(check, "the offset from the median of %d peers is %+.3f s", len(offsets), offset.Seconds())
	if offset.Abs() > warningClockOffset {
		finding.Severity = SeverityWarning
		finding.Fix = "Synchronize the clock with NTP, for example: timedatectl set-ntp true"
	}
	if offset.Abs() > failureClockOffset {
		finding.Severity = SeverityFailure
	}
	return finding
}
