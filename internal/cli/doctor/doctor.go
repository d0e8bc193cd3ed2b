// Package doctor checks a validator's directory, disk, clock and network, and names the fix for each problem.
//
// The validator may be running or stopped. The only change is a temporary file, which is removed again.
package doctor

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/cli/founding"
	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/keyfile/encryption"
	"tavora.example/fedledger/internal/validator"
)

// Severity grades a Finding.
type Severity string

// A warning leaves the validator able to work. A failure stops it from working, or exposes its key.
const (
	SeverityOK      Severity = "ok"
	SeverityWarning Severity = "warning"
	SeverityFailure Severity = "failure"
)

// Finding is one result of a check. Fix is empty only with SeverityOK.
type Finding struct {
	Check    string   `json:"check"`
	Severity Severity `json:"severity"`
	Detail   string   `json:"detail"`
	Fix      string   `json:"fix,omitempty"`
}

func newSuccess(check, format string, arguments ...any) Finding {
	return Finding{Check: check, Severity: SeverityOK, Detail: fmt.Sprintf(format, arguments...)}
}

// selectLoadFix returns the fix for err, a failure to load the keys, the genesis file or the first model.
func selectLoadFix(err error) string {
	_, keyringError := encryption.LoadKeyring()
	switch {
	case keyringError != nil || errors.Is(err, encryption.ErrNoKeyFile):
		return "Run this command as the validator's user, with " + encryption.KeyFileVariable +
			" set to the service's key file."
	case errors.Is(err, encryption.ErrPluginFailure):
		return "Put the age plugin on the PATH, and give the validator's user access to its device."
	case errors.Is(err, encryption.ErrKeyMismatch):
		return "Set " + encryption.KeyFileVariable + " to the service's key file. If the keys are encrypted for a " +
			"recovery key or an earlier key, first run 'fedledger encryption apply' with a key file that has the " +
			"service's key first and that key second."
	}
	return "Run this command as the validator's user. Move a damaged file away. The validator replaces a share " +
		"key itself. 'fedledger genesis install' supplies the genesis file and the first model. For the " +
		"identity key, run 'fedledger validator restore --include-data=false' into a new directory, and copy " +
		"keys/identity.key."
}

// RunChecks examines the validator in directory. It omits the checks that a failure makes impossible.
func RunChecks(ctx context.Context, directory string) []Finding {
	configPath := filepath.Join(directory, config.FileName)
	settings, err := config.Load(directory)
	if err != nil {
		return []Finding{{"configuration", SeverityFailure, err.Error(),
			"Correct " + configPath + ", or give the validator's directory with --directory. 'fedledger hospital " +
				"init' creates a new one."}}
	}
	dataDirectory := config.ResolvePath(directory, settings.DataDirectory)
	findings := append(checkKeyPermissions(config.GetKeyDirectory(directory)),
		checkDisk(dataDirectory, founding.IsLightGateway(directory))...)
	nodeConfig, err := validator.LoadNodeConfig(directory, settings)
	if err == nil && nodeConfig.InitialModel != nil {
		err = founding.CheckFirstModel(&nodeConfig.Genesis.Charter, nodeConfig.InitialModel)
	}
	if err != nil {
		return append(findings, Finding{"configuration", SeverityFailure, err.Error(), selectLoadFix(err)})
	}
	findings = append(findings, newSuccess("configuration", "%s, the keys and the genesis file of %q are valid",
		configPath, nodeConfig.Genesis.Name))
	findings = append(findings, CheckKernels())
	if !founding.IsLightGateway(directory) {
		findings = append(findings, checkKeyDirectory(config.GetKeyDirectory(directory))...)
	}
	findings = append(findings, checkData(ctx, dataDirectory, founding.IsLightGateway(directory))...)

	findings = append(findings, checkHistory(directory))
	local := queryLocalValidator(ctx, directory)
	validators := auditlog.ListEpochValidators(local.hospitals)
	if local.hospitals == nil {
		validators = loadStoredValidators(directory, dataDirectory, nodeConfig.Genesis)
	}
	probes := probeHospitals(ctx, nodeConfig.Key, validators)
	switch {
	case local.status != nil && local.status.Conflict != "":
		findings = append(findings, Finding{"process", SeverityFailure, "it has halted: " + local.status.Conflict,
			"Follow 'Two certified histories' in docs/recovery.md, which ends with a restart."})
	case hasDeparted(local, probes):
		if local.status != nil {
			findings = append(findings, checkTasks(local.status.FailingTasks)...)
		}
		return append(findings, newDepartureFinding())
	case local.isMember:
		findings = append(findings, checkLocalMember(directory, local))
	case founding.IsStandbyDirectory(directory):
		findings = append(findings, checkLocalStandby(directory, local))
	default:
		finding := checkLocalValidator(directory, local)
		if finding.Severity != SeverityOK && founding.IsRoleUnknown(directory) {
			finding.Fix = founding.FormatUnknownRoleAdvice(directory) + " Only for a validator: " + finding.Fix
		}
		findings = append(findings, finding)
	}
	if local.status != nil {
		findings = append(findings, checkDashboard(ctx, settings.DashboardAddress, nodeConfig.Key.GetPublicKey()))
		findings = append(findings, checkTasks(local.status.FailingTasks)...)
		findings = append(findings, checkResources(local.status)...)
		findings = append(findings, checkPrivacy(local.status)...)
		findings = append(findings, checkUpgradeHalt(local.status)...)
		findings = append(findings, checkStudies(local.studies)...)
		findings = append(findings, checkLinkRate(local.status, local.hospitals)...)
	}
	_, verifier, err := founding.LoadTrust(directory)
	if err == nil { // checkHistory has reported the error.
		findings = append(findings, checkFingerprints(verifier, probes)...)
	}
	if local.status != nil {
		findings = append(findings, checkEnrolledStandby(local.status, probes)...)
	}
	return append(append(findings, checkPeers(local, probes, settings.ListenAddress)...), checkClock(probes))
}
