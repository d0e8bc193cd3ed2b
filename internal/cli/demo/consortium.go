// Package demo trains a model on a whole consortium that runs on one machine. Nothing is mocked: each validator is a
// child process with its own sockets and disk, and each workstation has its own key and TLS connection.
package demo

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"time"

	"golang.org/x/sync/errgroup"

	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
)

// minValidatorCount is the smallest consortium that tolerates a faulty validator.
const minValidatorCount = 4

// demoPrivacy is the policy unless Options.Settings names another.
const demoPrivacy = membership.PrivacyExact

// Options describes a demo.
type Options struct {
	ValidatorCount, MemberCount, WorkstationCount, RoundCount int
	// StudyCount, unless 0, replaces study 0 by that many studies with RoundCount rounds each.
	StudyCount int
	// Seed selects the dropouts and the order of the scans. Keys and masks are always random.
	Seed uint64
	// Directory, which must hold no files, receives the keys and data and is kept. The default is a temporary one.
	Directory string
	// ExecutablePath is the fedledger binary that runs the validators.
	ExecutablePath string
	// HasMaliciousWorkstation makes the last workstation send garbage from attackRound on.
	HasMaliciousWorkstation bool
	// HasTakeover gives one hospital a standby gateway, and kills its validator.
	HasTakeover bool
	// Settings overrides the ledger's settings by name.
	Settings map[string]string
	// Configuration is what trainers receive.
	Configuration membership.Configuration
}

// overrideSettings requires options that passed Validate.
func (options Options) overrideSettings(settings membership.Settings) membership.Settings {
	if err := settings.UpdateExplicitly(options.Settings); err != nil {
		panic(err)
	}
	return settings
}

// Validate names the first flag whose value is invalid.
func (options Options) Validate() error {
	switch {
	case options.ValidatorCount < minValidatorCount || options.ValidatorCount > membership.MaxValidators:
		return fmt.Errorf("--validators is %d, expected %d to %d",
			options.ValidatorCount, minValidatorCount, membership.MaxValidators)
	case options.MemberCount < 0 || options.countHospitals() > membership.MaxTotalHospitals:
		return fmt.Errorf("--members is %d, expected 0 to %d",
			options.MemberCount, membership.MaxTotalHospitals-options.ValidatorCount)
	case options.WorkstationCount < options.countHospitals():
		return fmt.Errorf("--workstations is %d, expected at least one for each of %d hospitals",
			options.WorkstationCount, options.countHospitals())
	case options.HasMaliciousWorkstation && options.RoundCount < attackRound:
		return fmt.Errorf("--rounds is %d, expected at least %d with --malicious", options.RoundCount, attackRound)
	case options.HasTakeover && options.RoundCount < takeoverRound:
		return fmt.Errorf("--rounds is %d, expected at least %d with --takeover", options.RoundCount, takeoverRound)
	case options.StudyCount < 0 || options.StudyCount > membership.MaxActiveStudies:
		return fmt.Errorf("--studies is %d, expected 0 to %d", options.StudyCount, membership.MaxActiveStudies)
	case options.RoundCount < 1:
		return fmt.Errorf("--rounds is %d, expected at least 1", options.RoundCount)
	}
	settings := membership.GetDefaultSettings(demoPrivacy)
	if err := settings.UpdateExplicitly(options.Settings); err != nil {
		return fmt.Errorf("--set: %w", err)
	}
	return settings.Validate(options.ValidatorCount)
}

func (options Options) countHospitals() int { return options.ValidatorCount + options.MemberCount }

// countWorkstations returns the number of workstations of hospital. No hospital has more than hospital 0.
func (options Options) countWorkstations(hospital int) int {
	return (options.WorkstationCount + options.countHospitals() - 1 - hospital) / options.countHospitals()
}

// task is what a consortium trains. Its rounds run back to back.
type task struct {
	manifest                      *model.Manifest
	initialModel                  []byte
	maxSampleCount                uint32
	checkInTimeout, submitTimeout time.Duration
	timeoutFactor                 host.TimeoutFactor
	// metrics is the setting of that name.
	metrics string
}

// runConsortium founds a consortium, starts its validators and calls run, whose context also ends if a validator
// exits. It stops the validators before it returns.
func runConsortium(
	ctx context.Context, options Options, task task, output io.Writer,
	run func(context.Context, localcluster.Layout) error,
) (err error) {
	layout := localcluster.Layout{Directory: options.Directory}
	if options.Directory != "" {
		err = durable.CreateOutputDirectory(options.Directory, 0o700)
	} else if layout.Directory, err = os.MkdirTemp("", "fedledger-demo-"); err == nil {
		defer func() { _ = os.RemoveAll(layout.Directory) }()
	}
	if err != nil {
		return fmt.Errorf("create the consortium's directory: %w", err)
	}
	ports, err := localcluster.ReservePorts(options.countHospitals() + 2)
	if err != nil {
		return err
	}
	defer ports.Release()
	consortium := describeConsortium(options, task, ports.Addresses[2:])
	if options.HasTakeover {
		hospital := &consortium.Hospitals[takeoverHospital]
		hospital.StandbyAddress = ports.Addresses[1]
		hospital.ConfigureStandby = hospital.Configure
	}
	consortium.Hospitals[0].DashboardAddress = ports.Addresses[0]
	if _, err := localcluster.Found(layout, consortium); err != nil {
		return fmt.Errorf("found the consortium: %w", err)
	}
	cluster, err := localcluster.Start(ctx,
		localcluster.Options{Layout: layout, NewCommand: func(index int) (*exec.Cmd, error) {
			command := localcluster.NewValidatorCommand(options.ExecutablePath, layout, index)
			// By default each validator would keep 128 MiB of garbage. A later entry wins, so the user's own value
			// applies.
			command.Env = append([]string{"GOGC=100"}, os.Environ()...)
			return command, nil
		}})
	if err != nil {
		return fmt.Errorf("start the validators: %w", err)
	}
	defer cluster.Stop()
	newProgress(output).clearLine()
	privacy := consortium.Settings.Privacy
	fmt.Fprintf(output, "The demo's ledger has privacy=%s: %s.\n", privacy, privacy.GetConsequence())
	fmt.Fprintf(output, "Dashboard of %s: http://%s\n", localcluster.GetHospitalName(0), ports.Addresses[0])
	ctx = cluster.GetContext()
	context.AfterFunc(ctx, cluster.Stop) // On a small machine, running validators would delay the return of run.
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return run(groupContext, layout) })
	if options.HasTakeover {
		group.Go(func() error { return killValidatorDuringUploads(groupContext, cluster, layout, output) })
	}
	err = group.Wait()
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

func describeConsortium(options Options, task task, addresses []string) localcluster.Consortium {
	settings := membership.GetDefaultSettings(demoPrivacy)
	settings.RoundPeriod = 0
	settings.Metrics = task.metrics
	settings.CheckInTimeout, settings.SubmitTimeout = membership.Duration(task.checkInTimeout),
		membership.Duration(task.submitTimeout)
	settings.GracePeriod = membership.Duration(task.timeoutFactor.Scale(time.Duration(settings.GracePeriod)))
	consortium := localcluster.Consortium{
		Name:           "demo",
		Settings:       options.overrideSettings(settings),
		Configuration:  options.Configuration,
		Manifest:       task.manifest,
		Model:          task.initialModel,
		MaxSampleCount: task.maxSampleCount,
	}
	for hospital, address := range addresses {
		consortium.Hospitals = append(consortium.Hospitals, localcluster.Hospital{
			Address: address, WorkstationCount: options.countWorkstations(hospital),
			IsMember: hospital >= options.ValidatorCount,
			Configure: func(configuration *config.Config) {
				configuration.TimeoutFactor = task.timeoutFactor
				// The validators share a loopback interface, and would otherwise start by pacing it at 1 Gbit/s.
				configuration.LinkMbitPerSecond = 20_000
			},
		})
	}
	return consortium
}
