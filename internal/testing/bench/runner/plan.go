// Package runner executes scenarios. Prepare founds the consortium, a site runs some hospitals' validators and
// workstations on one machine, and a merge turns the sites' records into the output. Run does all three on one machine.
package runner

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/client/apiclient"
	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/testing/bench/injector"
	"tavora.example/fedledger/internal/testing/bench/scenario"
	"tavora.example/fedledger/internal/testing/bench/studies"
	"tavora.example/fedledger/internal/transport"
)

const (
	scenarioFileName = "scenario.json"
	// The default stall timeout allows for unmasking at minUnmaskRate bytes of updates a second, and stallSlack more.
	stallSlack    = time.Minute
	minUnmaskRate = 100e6
)

// plan is a founded consortium with its scenario.
type plan struct {
	layout     localcluster.Layout
	scenario   *scenario.Scenario
	genesis    *membership.Genesis
	auditorKey *identity.PrivateKey
}

// Prepare founds the consortium of a scenario in directory, which can then be copied to every machine. configure,
// which may be nil, changes the configuration of the process at an index of addresses. Those of standbys may follow the
// validators'.
func Prepare(
	input *scenario.Scenario, directory string, addresses []string,
	configure func(index int, configuration *config.Config),
) error {
	addresses, err := completeAddresses(input, addresses)
	if err != nil {
		return err
	}
	settings, settingsError := input.GetSettings()
	scenarioFile, formatError := input.Format()
	if err := errors.Join(settingsError, formatError); err != nil {
		return err
	}
	consortium := localcluster.Consortium{
		Name: cmp.Or(input.Name, "benchmark"), Settings: settings, MaxSampleCount: scenario.SampleCount,
	}
	consortium.Manifest, consortium.Model = model.NewFlatModel(input.ParameterCount)
	for index, address := range addresses {
		dialAddress, listenAddress, err := deriveAddresses(address, injector.NeedsProxies(input))
		if err != nil {
			return fmt.Errorf("hospital %d: %w", index, err)
		}
		configureProcess := func(configuration *config.Config) {
			configuration.ListenAddress = listenAddress
			if configure != nil {
				configure(index, configuration)
			}
		}
		if hospital := index - len(input.Hospitals); hospital >= 0 {
			consortium.Hospitals[hospital].StandbyAddress = dialAddress
			consortium.Hospitals[hospital].ConfigureStandby = configureProcess
			continue
		}
		consortium.Hospitals = append(consortium.Hospitals, localcluster.Hospital{
			Address: dialAddress, WorkstationCount: input.Hospitals[index], Configure: configureProcess,
			IsMember: input.IsLightGateway(index), LinkMbitPerSecond: input.GetApprovedLinkRate(index),
		})
	}
	layout := localcluster.Layout{Directory: directory}
	genesis, err := localcluster.Found(layout, consortium)
	if err != nil {
		return err
	}
	// The plan stays small without the files that restoreFiles can make again.
	problems := []error{
		os.Remove(layout.GetModelPath()), os.WriteFile(filepath.Join(directory, scenarioFileName), scenarioFile, 0o644),
	}
	for _, index := range localcluster.ListProcesses(genesis, input.ListHospitals()) {
		problems = append(problems, os.Remove(config.ResolvePath(layout.GetValidatorDirectory(index),
			config.GetDefault().GenesisPath)))
	}
	return errors.Join(problems...)
}

// deriveAddresses makes a validator listen on all interfaces, unless address is a loopback one.
func deriveAddresses(address string, usesProxy bool) (dialAddress, listenAddress string, err error) {
	host, port, err := net.SplitHostPort(address)
	switch {
	case err != nil:
		return "", "", err
	case host != "localhost" && !net.ParseIP(host).IsLoopback():
		return address, ":" + port, nil
	case usesProxy:
		// Go never sends a loopback address to a proxy. A connection to the unspecified address goes to 127.0.0.1.
		return "0.0.0.0:" + port, "127.0.0.1:" + port, nil
	}
	return address, address, nil
}

func loadPlan(directory string) (loaded *plan, err error) {
	loaded = &plan{layout: localcluster.Layout{Directory: directory}}
	if loaded.scenario, err = scenario.Load(filepath.Join(directory, scenarioFileName)); err != nil {
		return nil, err
	}
	if loaded.genesis, err = loaded.layout.LoadGenesis(); err != nil {
		return nil, err
	}
	loaded.auditorKey, err = keyfile.LoadIdentity(loaded.layout.GetAuditorDirectory())
	return loaded, err
}

// install copies what hospitals need from the plan into directory, which must hold no earlier run, and returns the
// copy.
func (source *plan) install(directory string, hospitals []int) (*plan, error) {
	installed := *source
	installed.layout = localcluster.Layout{Directory: directory}
	genesis, err := source.genesis.Format()
	problems := []error{err, copyKeys(installed.layout.GetAuditorDirectory(), source.layout.GetAuditorDirectory())}
	for _, index := range localcluster.ListProcesses(source.genesis, hospitals) {
		problems = append(problems, copyKeys(installed.layout.GetValidatorDirectory(index),
			source.layout.GetValidatorDirectory(index)))
	}
	for _, workstation := range source.listWorkstations(hospitals) {
		problems = append(problems, copyKeys(installed.layout.GetWorkstationDirectory(workstation.Index),
			source.layout.GetWorkstationDirectory(workstation.Index)))
	}
	if err := cmp.Or(problems...); errors.Is(err, fs.ErrExist) {
		return nil, fmt.Errorf("data directory %s holds an earlier run: %w", directory, err)
	} else if err != nil {
		return nil, err
	}
	return &installed, errors.Join(os.WriteFile(installed.layout.GetGenesisPath(), genesis, 0o644),
		installed.restoreFiles(hospitals))
}

// copyKeys makes destination private first, because os.CopyFS creates files that others may read.
func copyKeys(destination, source string) error {
	if err := os.MkdirAll(destination, 0o700); err != nil {
		return err
	}
	return os.CopyFS(destination, os.DirFS(source))
}

// restoreFiles writes the first model, and the genesis file of each of hospitals.
func (source *plan) restoreFiles(hospitals []int) error {
	err := localcluster.InstallGenesis(source.layout, source.genesis, hospitals)
	if err != nil {
		return err
	}
	_, file := model.NewFlatModel(source.scenario.ParameterCount)
	return os.WriteFile(source.layout.GetModelPath(), file, 0o644)
}

func (source *plan) listWorkstations(hospitals []int) []scenario.Workstation {
	return slices.DeleteFunc(source.scenario.ListWorkstations(), func(workstation scenario.Workstation) bool {
		return !slices.Contains(hospitals, workstation.Hospital)
	})
}

func (source *plan) newClient(validator int) *apiclient.Endpoint {
	hospital := localcluster.GetServer(source.genesis, validator)
	return apiclient.NewEndpoint(transport.Dialer{Key: source.auditorKey}, hospital.Address, hospital.Key)
}

// newStudyClient is newClient with the key of a workstation of the lead of study id, which never leaves.
func (source *plan) newStudyClient(id membership.StudyID, validator int) (*apiclient.Endpoint, error) {
	workstations := source.listWorkstations(source.scenario.FindStudy(id).Hospitals[:1])
	consortium := studies.Consortium{Genesis: source.genesis}
	return consortium.NewEndpoint(source.layout.GetWorkstationDirectory(workstations[0].Index), validator)
}

// computeStallTimeout returns a time that no phase of a working round can exceed.
func (source *plan) computeStallTimeout() time.Duration {
	settings := source.genesis.Membership.Settings
	updateBytes := float64(len(source.genesis.Membership.Workstations)) * float64(source.scenario.ParameterCount) *
		field.ElementSize
	timeout := stallSlack + scenario.Seconds(updateBytes/minUnmaskRate).GetDuration() +
		time.Duration(max(settings.CheckInTimeout, settings.SubmitTimeout)+settings.RoundPeriod) +
		membership.ComputeLongestHold(source.genesis.Membership.Hospitals, &settings, source.scenario.ParameterCount)
	faultTimes := map[int]time.Duration{}
	var longest time.Duration
	for _, fault := range source.scenario.ValidatorFaults {
		if faultTimes[fault.Round] += fault.Delay.GetDuration(); fault.Duration != nil {
			faultTimes[fault.Round] += fault.Duration.GetDuration()
		}
		longest = max(longest, faultTimes[fault.Round])
	}
	return timeout + longest
}
