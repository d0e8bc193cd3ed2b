package doctor_test

import (
	"bytes"
	"context"
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tavora.example/fedledger/internal/cli"
	"tavora.example/fedledger/internal/cli/doctor"
	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/validator"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type offsetHost struct {
	host.Host
	offset time.Duration
}

func (host offsetHost) Now() time.Time { return host.Host.Now().Add(host.offset) }

// startValidators founds 4 hospitals, runs the first len(clockOffsets) validators, and returns the directory of
// validator 0. It waits for readiness if they are a quorum.
func startValidators(t *testing.T, clockOffsets ...time.Duration) string {
	ports, err := localcluster.ReservePorts(5)
	requireSuccess(t, err)
	t.Cleanup(ports.Release)
	consortium := localcluster.Consortium{
		Name: "test", Settings: membership.GetDefaultSettings("exact"), MaxSampleCount: 10,
	}
	consortium.Manifest, consortium.Model = model.NewFlatModel(100)
	for _, address := range ports.Addresses[1:] {
		consortium.Hospitals = append(consortium.Hospitals,
			localcluster.Hospital{Address: address, WorkstationCount: 2})
	}
	consortium.Hospitals[0].DashboardAddress = ports.Addresses[0]
	layout := localcluster.Layout{Directory: t.TempDir()}
	genesis, err := localcluster.Found(layout, consortium)
	requireSuccess(t, err)
	var validators sync.WaitGroup
	t.Cleanup(validators.Wait)
	for index, offset := range clockOffsets {
		validators.Go(func() {
			if err := validator.Run(t.Context(), validator.Options{
				Directory: layout.GetValidatorDirectory(index), Logger: slog.New(slog.DiscardHandler),
				WrapHost: func(inner host.Host) host.Host { return offsetHost{inner, offset} },
			}); err != nil {
				t.Errorf("validator %d: %v", index, err)
			}
		})
	}
	if len(clockOffsets) >= 3 {
		auditorKey, err := keyfile.LoadIdentity(layout.GetAuditorDirectory())
		requireSuccess(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), localcluster.ReadyTimeout)
		defer cancel()
		requireSuccess(t, localcluster.WaitUntilReady(ctx, auditorKey,
			genesis.Membership.Hospitals[:len(clockOffsets)]))
	}
	return layout.GetValidatorDirectory(0)
}

// requireFindings runs the command and requires a finding with the check, the severity and the texts of each of
// expected.
func requireFindings(t *testing.T, directory string, expectsSuccess bool, expected ...doctor.Finding) {
	t.Helper()
	var output bytes.Buffer
	command := cli.NewRootCommand()
	command.SetArgs([]string{"doctor", "--json", "--directory", directory})
	command.SetOut(&output)
	err := command.ExecuteContext(t.Context())
	var report struct {
		OK       bool
		Findings []doctor.Finding
	}
	requireSuccess(t, json.Unmarshal(output.Bytes(), &report))
	if report.OK != expectsSuccess || (err == nil) != expectsSuccess {
		t.Errorf("doctor ended with %v, expected success=%t:\n%s", err, expectsSuccess, &output)
	}
	for _, finding := range report.Findings {
		if (finding.Fix == "") != (finding.Severity == doctor.SeverityOK) {
			t.Errorf("%+v: expected a fix exactly for each problem", finding)
		}
	}
	for _, pattern := range expected {
		if !slices.ContainsFunc(report.Findings, func(actual doctor.Finding) bool {
			return actual.Check == pattern.Check && actual.Severity == pattern.Severity &&
				strings.Contains(actual.Detail, pattern.Detail) && strings.Contains(actual.Fix, pattern.Fix)
		}) {
			t.Errorf("no finding matches %+v:\n%s", pattern, &output)
		}
	}
}

func TestHealthyValidatorPassesDespiteOneWrongPeerClock(t *testing.T) {
	t.Parallel()
	requireFindings(t, startValidators(t, 0, 0, 0, time.Hour), true,
		doctor.Finding{Check: "configuration", Severity: "ok"},
		doctor.Finding{Check: "key permissions", Severity: "ok"},
		doctor.Finding{Check: "validator", Severity: "ok"},
		doctor.Finding{Check: "uplink", Severity: "ok", Detail: "1000.0 Mbit/s assumed"},
		doctor.Finding{Check: "dashboard", Severity: "ok", Detail: "answers"},
		doctor.Finding{Check: "peers", Severity: "ok", Detail: "4 of 4"},
		doctor.Finding{Check: "clock", Severity: "ok", Detail: "+0.000 s"})
}

func TestOneStoppedPeerIsWarning(t *testing.T) {
	t.Parallel()
	requireFindings(t, startValidators(t, 0, 0, 0), true,
		doctor.Finding{
			Check: "peers", Severity: "warning", Detail: `"hospital-3"`, Fix: "HTTPS_PROXY",
		}, doctor.Finding{Check: "peers", Severity: "ok", Detail: "3 of 4"})
}

func TestClockOffsetIsFailure(t *testing.T) {
	t.Parallel()
	for expected, peerOffset := range map[string]time.Duration{"is -": time.Minute, "is +": -time.Minute} {
		requireFindings(t, startValidators(t, 0, peerOffset, peerOffset, peerOffset), false, doctor.Finding{
			Check: "clock", Severity: "failure", Detail: expected, Fix: "NTP",
		})
	}
}

func TestStoppedConsortiumIsFailure(t *testing.T) {
	t.Parallel()
	directory := startValidators(t)
	requireFindings(t, directory, false, doctor.Finding{
		Check: "validator", Severity: "failure", Fix: "fedledger validator run",
	},
		doctor.Finding{Check: "peers", Severity: "failure", Detail: "1 of 4"},
		doctor.Finding{Check: "clock", Severity: "warning", Detail: "unchecked"})
	if entries, err := os.ReadDir(directory); err != nil || slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
		return entry.Name() == "data" || entry.Name()[0] == '.'
	}) {
		t.Errorf("doctor left %v (error %v), expected no data directory and no temporary file", entries, err)
	}
}

func TestDamagedFilesAreFailures(t *testing.T) {
	t.Parallel()
	directory := startValidators(t)
	requireSuccess(t, os.Chmod(filepath.Join(config.GetKeyDirectory(directory), keyfile.IdentityFileName), 0o640))
	requireSuccess(t, os.WriteFile(filepath.Join(directory, "data"), nil, 0o600))
	requireSuccess(t, os.Remove(filepath.Join(directory, "genesis.json")))
	requireFindings(t, directory, false, doctor.Finding{
		Check: "key permissions", Severity: "failure", Detail: "identity.key has mode 0640", Fix: "chmod",
	},
		doctor.Finding{Check: "disk write", Severity: "failure", Fix: "data_directory"},
		doctor.Finding{Check: "configuration", Severity: "failure", Detail: "genesis_path", Fix: "genesis install"})

	requireSuccess(t, os.WriteFile(filepath.Join(directory, config.FileName), []byte("\nlisten = ':1'"), 0o600))
	requireFindings(t, directory, false, doctor.Finding{
		Check: "configuration", Severity: "failure", Detail: `config.toml:2: unknown key "listen"`,
	})
}
