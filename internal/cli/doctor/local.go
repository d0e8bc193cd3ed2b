package doctor

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"tavora.example/fedledger/internal/cli/founding"
	"tavora.example/fedledger/internal/cli/operator"
	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/validator/dashboard"
)

// probeTimeout bounds all exchanges with one server.
const probeTimeout = 10 * time.Second

const quorumLossReference = "see 'If a quorum loses its data' in docs/recovery.md."

// localValidator is what the hospital's own validator says.
type localValidator struct {
	// status is nil if err is not.
	status *protocol.Status
	err    error
	// hospitals is nil unless the process is ready and has listed them.
	hospitals []membership.Hospital
	// studies is nil at a standby, and like hospitals.
	studies []governance.StudySummary
	// isMember is true if the process is a member's gateway.
	isMember bool
}

func queryLocalValidator(ctx context.Context, directory string) (local localValidator) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	local.isMember = founding.IsMemberDirectory(directory)
	client, err := operator.NewClient(directory, "")
	if err != nil {
		local.err = err
		return local
	}
	defer client.Close()
	if local.status, local.err = client.GetStatus(ctx); local.err != nil {
		return local
	}
	if !local.status.IsReady {
		return local // The overview would wait for a quorum.
	}
	if local.status.IsLightGateway {
		local.hospitals, _ = fetchHospitals(ctx, client, local.status) // The checks of the peers name the cause.
	}
	if local.status.IsStandby {
		return local
	}
	if overview, err := client.GetOverview(ctx); err == nil {
		local.hospitals = overview.Hospitals
		local.studies = overview.Studies
		if len(local.studies) == 1 {
			local.studies[0].IsAborting = fetchIsAborting(ctx, client, overview.Round)
		} else if len(local.studies) > 1 {
			local.status.PrivacyObstacle = describeFoundingObstacle(overview, local.status.Hospital)
		}
	}
	return local
}

// fetchHospitals returns the current hospitals from the opening of a light gateway, which serves no overview.
func fetchHospitals(
	ctx context.Context, client *operator.Client, status *protocol.Status,
) ([]membership.Hospital, error) {
	reader, err := client.NewReader()
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	opening, err := reader.GetOpening(ctx, status.Round)
	if err != nil {
		return nil, err
	}
	return opening.Hospitals, nil
}

func checkLocalValidator(directory string, local localValidator) Finding {
	const check = "validator"
	if isVersionMismatch(local.err) {
		return Finding{check, SeverityFailure, local.err.Error(),
			"Use one binary for the validator and for this command. After an upgrade, restart the validator."}
	}
	if local.err != nil {
		return Finding{check, SeverityFailure, local.err.Error(),
			fmt.Sprintf("Start it: fedledger validator run --directory %q. If it exits, its last line of output "+
				"says why.", directory)}
	}
	switch err := dashboard.CheckReadiness(local.status); {
	case err == nil:
		return newSuccess(check, "%q is ready, in round %d of epoch %d",
			local.status.Hospital, local.status.Round, local.status.Epoch)
	case local.status.HasLostLedger:
		return Finding{check, SeverityFailure, err.Error(),
			"Start a peer that has the ledger, or restore a backup that has it with 'fedledger validator restore'. " +
				"Only if the consortium has never run a round: 'fedledger validator allow-first-start'."}
	case errors.Is(err, dashboard.ErrEpochEnded):
		return Finding{check, SeverityFailure, err.Error(),
			"Start a validator that has the later epoch, and set bootstrap_peer if it has moved. If every backup is " +
				"older than that change, " + quorumLossReference}
	case errors.Is(err, dashboard.ErrAwaitingHospitals):
		return Finding{check, SeverityFailure, err.Error(),
			"Have those hospitals start their validators, and set bootstrap_peer to one that has moved. Only if they " +
				"cannot supply their data: 'fedledger validator confirm-loss HOSPITAL...'; " + quorumLossReference}
	case errors.Is(err, dashboard.ErrBlockMissing):
		return Finding{check, SeverityFailure, err.Error(),
			"Fix the findings about peers. Only if this lasts at every hospital because a quorum has lost its data: " +
				"'fedledger validator confirm-loss'; " + quorumLossReference}
	case local.status.Hospital == "":
		return Finding{check, SeverityFailure, err.Error(),
			"Send request.json to another hospital, for 'fedledger governance propose add-hospital' or 'replace-key'."}
	default:
		return Finding{check, SeverityFailure, err.Error(),
			"Fix the findings about peers, then wait with 'fedledger validator status --wait'."}
	}
}

func checkLocalMember(directory string, local localValidator) Finding {
	const check = "gateway"
	if local.err != nil {
		return Finding{check, SeverityFailure, local.err.Error(),
			fmt.Sprintf("Start it: fedledger gateway run --directory %q", directory)}
	}
	err := dashboard.CheckReadiness(local.status)
	if err != nil {
		return Finding{check, SeverityFailure, err.Error(), "Fix the findings about peers. If they reject its key, " +
			"send request.json to a hospital with a validator, for 'fedledger governance propose add-member'."}
	}
	return newSuccess(check, "that of %q is ready, in round %d", local.status.Hospital, local.status.Round)
}

// checkResources reports what the running process has measured of its link, disk and CPU.
func checkResources(status *protocol.Status) (findings []Finding) {
	for _, resource := range dashboard.AssessResources(status) {
		finding := newSuccess(resource.Name, "%s", resource.Detail)
		if resource.IsAtRisk {
			finding.Severity = SeverityWarning
			finding.Fix = resource.Fix
		}
		findings = append(findings, finding)
	}
	return findings
}

// checkDashboard requires that the running validator with key is the one that answers at address.
func checkDashboard(ctx context.Context, address string, key identity.PublicKey) Finding {
	const check = "dashboard"
	if address == "" {
		return newSuccess(check, "dashboard_address is empty, so the dashboard, health checks and metrics are off")
	}
	host, _, _ := net.SplitHostPort(address) // config.Load has checked it.
	isLoopback := host == "localhost" || net.ParseIP(host).IsLoopback()
	url := "http://" + config.GetLocalAddress(address)
	if err := requireDashboardKey(ctx, url, key); err != nil {
		return Finding{
			check, SeverityWarning, err.Error(), "Set dashboard_address to an unused port and restart the validator.",
		}
	}
	if !isLoopback {
		return Finding{check, SeverityWarning,
			fmt.Sprintf("dashboard_address %q admits other machines, and the dashboard has no login", address),
			"Use a loopback address, or let a firewall admit only the monitoring machines."}
	}
	return newSuccess(check, "%s answers", url)
}

func requireDashboardKey(ctx context.Context, url string, key identity.PublicKey) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, url+"/healthz", nil)
	if err != nil {
		return err
	}
	// A new transport uses no proxy and follows no redirect.
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return fmt.Errorf("%s: %w", url, err)
	}
	if _ = response.Body.Close(); response.Header.Get(dashboard.KeyHeader) != key.String() {
		return fmt.Errorf("another program or validator answers at %s", url)
	}
	return nil
}
