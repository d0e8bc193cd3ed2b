// Command fedledger-simulate runs seeded fault schedules against the validator's logic. docs/testing.md describes it.
package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/cli"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/testing/simulation"
)

type options struct {
	firstSeed, seedCount uint64
	validatorCounts      []int
	workerCount          int
	isTraced, hasStalls  bool
	hasStandbys          bool
	hasMembers           bool
	isShort              bool
	hasGrowth            bool
	hasCoalition         bool
	hasInvestigations    bool
	hasSlowLinks         bool
	hasRelays            bool
	isPacked             bool
	hasStudies           bool
	maxTrainingTime      time.Duration
	hasStudyChanges      bool
	policyCase           string
	profilePath          string
}

func main() {
	if newCommand().Execute() != nil {
		os.Exit(1)
	}
}

func newCommand() *cobra.Command {
	var selected options
	command := &cobra.Command{
		Use:          "fedledger-simulate",
		Short:        "Run seeded fault schedules, and print the failing seeds and a summary",
		Args:         cobra.NoArgs,
		SilenceUsage: true,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := selected.validate(); err != nil {
				return err
			}
			if selected.isTraced {
				return selected.traceSchedule(command.OutOrStdout())
			}
			return selected.runSweep(command)
		},
	}
	flags := command.Flags()
	flags.Uint64Var(&selected.firstSeed, "seed", 1, "first seed")
	flags.Uint64Var(&selected.seedCount, "count", 1, "number of seeds; each runs at every size")
	flags.IntSliceVar(&selected.validatorCounts, "validators", []int{4, 5, 7, 10}, "numbers of validators")
	flags.IntVar(&selected.workerCount, "workers", runtime.GOMAXPROCS(0), "number of schedules that run at once")
	flags.BoolVar(&selected.isTraced, "trace", false, "print the schedule and every event, for one seed and one size")
	flags.BoolVar(&selected.hasStalls, "stalls", false, "draw schedules whose faulty hospitals hold phases open")
	flags.BoolVar(&selected.hasStandbys, "standbys", false, "draw schedules with standby gateways")
	flags.BoolVar(&selected.hasMembers, "members", false, "draw schedules with hospitals that have no validator")
	flags.BoolVar(&selected.hasGrowth, "growth", false, "draw schedules that add hospitals and forge with old keys")
	flags.BoolVar(&selected.isShort, "short", false, "draw schedules of one round without a change of validators")
	flags.BoolVar(&selected.hasCoalition, "coalition", false, "draw schedules whose faulty validators collude")
	command.MarkFlagsMutuallyExclusive("stalls", "standbys", "members", "growth", "short", "coalition")
	flags.BoolVar(&selected.hasInvestigations, "investigations", false, "investigate every round, not one in 16")
	flags.BoolVar(&selected.hasSlowLinks, "links", false, "limit the rate of each site's wide-area link")
	flags.BoolVar(&selected.hasRelays, "relays", false, "make gateways use relays; without effect beside --links")
	flags.BoolVar(&selected.isPacked, "packed", false, "set update_bits=15, with a model large enough for it")
	flags.BoolVar(&selected.hasStudies, "studies", false, "add two to four studies or queries, with joins and leaves")
	flags.DurationVar(&selected.maxTrainingTime, "max-training-time", 0,
		"with --studies, draw training times from one minute to this `duration`, and check the stated deadlines")
	flags.BoolVar(&selected.hasStudyChanges, "study-changes", false,
		"add studies whose model or policy a quorum changes or that it deletes, and a halt")
	flags.StringVar(&selected.policyCase, "policy", "", fmt.Sprint("add one of the cases ", simulation.PolicyCases))
	flags.StringVar(&selected.profilePath, "cpu-profile", "", "write a CPU profile to this file")
	cli.RequireDecimalFlags(command)
	return command
}

func (selected *options) validate() error {
	for _, count := range selected.validatorCounts {
		if count < membership.MinValidators || count > membership.MaxValidators {
			return fmt.Errorf("--validators holds %d, expected %d to %d",
				count, membership.MinValidators, membership.MaxValidators)
		}
	}
	name := simulation.PolicyCase(selected.policyCase)
	if name != "" && !slices.Contains(simulation.PolicyCases, name) {
		return fmt.Errorf("--policy is %q, expected one of %q", name, simulation.PolicyCases)
	}
	if selected.seedCount < 1 || selected.workerCount < 1 {
		return fmt.Errorf("--count is %d and --workers is %d, expected 1 or more",
			selected.seedCount, selected.workerCount)
	}
	if selected.isTraced && (selected.seedCount != 1 || len(selected.validatorCounts) != 1) {
		return fmt.Errorf("--trace needs one seed and one size, but --count is %d and --validators is %v",
			selected.seedCount, selected.validatorCounts)
	}
	return nil
}

func (selected *options) generateSchedule(seed uint64, validatorCount int) *simulation.Schedule {
	generate := simulation.GenerateSchedule
	switch {
	case selected.isShort:
		generate = simulation.GenerateShortSchedule
	case selected.hasCoalition:
		generate = simulation.GenerateCoalitionSchedule
	case selected.hasGrowth:
		generate = simulation.GenerateGrowthSchedule
	case selected.hasStalls:
		generate = simulation.GenerateStallSchedule
	case selected.hasMembers:
		generate = simulation.GenerateMemberSchedule
	case selected.hasStandbys:
		generate = simulation.GenerateStandbySchedule
	}
	schedule := generate(seed, validatorCount)
	if selected.hasInvestigations {
		schedule.InvestigateEveryRound()
	}
	if selected.isPacked {
		schedule.PackUpdates()
	}
	if selected.hasSlowLinks {
		schedule.DrawLinkRates()
	} else if selected.hasRelays {
		schedule.UseRelays()
	}
	if selected.hasStudies || selected.hasStudyChanges {
		schedule.DrawStudies()
	}
	if selected.hasStudies && selected.maxTrainingTime > 0 {
		schedule.DrawLongTrainingTimes(selected.maxTrainingTime)
	}
	if selected.hasStudyChanges {
		schedule.DrawStudyChanges()
	}
	if selected.policyCase != "" {
		schedule.DrawPolicy(simulation.PolicyCase(selected.policyCase))
	}
	return schedule
}

func (selected *options) traceSchedule(output io.Writer) error {
	buffered := bufio.NewWriter(output)
	result := simulation.Run(selected.generateSchedule(selected.firstSeed, selected.validatorCounts[0]), buffered)
	return errors.Join(result.Err, buffered.Flush())
}

func (selected *options) runSweep(command *cobra.Command) error {
	if selected.profilePath != "" {
		file, err := os.Create(selected.profilePath)
		if err != nil {
			return err
		}
		defer func() { _ = file.Close() }()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	debug.SetGCPercent(800)
	// A coalition that spends a quota of bytes would otherwise grow the heap to several gigabytes.
	debug.SetMemoryLimit(int64(selected.workerCount) << 31)
	command.SetOut(command.OutOrStdout())
	failureCount, startedAt := 0, time.Now()
	reportResult := func(result simulation.Result) {
		if result.Err != nil {
			failureCount++
			command.Printf("FAIL %v\n", result.Err)
		}
	}
	counts := simulation.Sweep(selected.generateSchedule,
		selected.firstSeed, selected.seedCount, selected.validatorCounts, selected.workerCount, reportResult)
	for _, incident := range slices.Sorted(maps.Keys(counts)) {
		command.Printf("%12d  %s\n", counts[incident], incident)
	}
	command.Printf("%d of %d schedules failed, in %v on %d workers\n",
		failureCount, counts["schedules"], time.Since(startedAt).Round(time.Millisecond), selected.workerCount)
	if failureCount > 0 {
		return errors.New("replay a failure with --seed SEED --validators COUNT --trace")
	}
	return nil
}
