// Command promisecheck checks the output of fedledger-bench against the promises in docs/guarantees.md.
//
// It imports no other package of this module, so a mistake in the product or in the benchmark's own checks is not
// repeated here. It exits with 0 if all promises hold, 1 if one is broken, and 2 if the record cannot be read.
package main

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
)

const maxListedViolations = 5

type options struct {
	// assumedFaulty lists the validators with a fault that the record does not show.
	assumedFaulty               []int
	maxCommitGap, maxResumeTime time.Duration
	// maxCloseTime, unless 0, replaces the terms G + 4·L of the close bound.
	maxCloseTime time.Duration
	// maxRosterTime, unless 0, replaces the bound of checkRosterTimes.
	maxRosterTime time.Duration
	// splits lists the times in which a partition from outside the scenario left no quorum.
	splits []interval
	// splitSideSize, unless 0, is the index of the first validator on the second side of the splits.
	splitSideSize int
}

// checker counts the checks and collects the violations of each promise.
type checker struct {
	*record
	options
	output      io.Writer
	checkCounts map[string]int
	violations  map[string][]string
	// validatorChanges is in order of time.
	validatorChanges []validatorChange
}

func (check *checker) require(promise string, isKept bool, format string, arguments ...any) bool {
	check.checkCounts[promise]++
	if !isKept {
		check.violations[promise] = append(check.violations[promise], fmt.Sprintf(format, arguments...))
	}
	return isKept
}

func main() { os.Exit(runCommand(os.Args[1:], os.Stdout)) }

func runCommand(arguments []string, output io.Writer) (exitCode int) {
	check := &checker{output: output, checkCounts: map[string]int{}, violations: map[string][]string{}}
	flags := flag.NewFlagSet("promisecheck [FLAGS] SCENARIO.json OUTPUT_DIRECTORY", flag.ContinueOnError)
	flags.SetOutput(output)
	flags.DurationVar(&check.maxCommitGap, "max-commit-gap", 10*time.Second,
		"longest time between commits while a quorum recovers a round")
	flags.DurationVar(&check.maxResumeTime, "max-resume", 5*time.Second,
		"longest time from the end of a split to the next commit")
	flags.Func("assume-faulty", "comma-separated `indexes` of validators with a fault that report.json does not show",
		func(list string) error {
			for text := range strings.SplitSeq(list, ",") {
				index, err := strconv.Atoi(text)
				if err != nil {
					return err
				}
				check.assumedFaulty = append(check.assumedFaulty, index)
			}
			return nil
		})
	flags.DurationVar(&check.maxCloseTime, "max-close", 0, "the whole close bound (default: its terms G + 4·L)")
	flags.DurationVar(&check.maxRosterTime, "max-roster", 0,
		"longest time from a round's end to the next roster (default: 5.25 s + check_in_timeout + G + 3·L)")
	flags.Func("split", "`START,END` in Unix seconds, between which an outside partition left no quorum",
		func(text string) error {
			var start, end float64
			_, err := fmt.Sscanf(text, "%f,%f", &start, &end)
			check.splits = append(check.splits, interval{convertUnixSeconds(start), convertUnixSeconds(end)})
			return err
		})
	flags.Func("split-side-size",
		"the validators below this `index` are on one side of --split; without it, no late vote excuses a commit",
		func(text string) (err error) {
			check.splitSideSize, err = strconv.Atoi(text)
			return err
		})
	hasAgents := flags.Bool("agents", false, "check a run of tools/agent-run.sh; the arguments are its directories")
	if flags.Parse(arguments) != nil {
		return 2
	}
	if *hasAgents && flags.NArg() > 0 {
		if err := check.checkAgentRun(flags.Arg(0), flags.Args()[1:]); err != nil {
			fmt.Fprintln(output, "cannot read the record:", err)
			return 2
		}
		return check.printVerdicts()
	}
	if flags.NArg() != 2 {
		flags.Usage()
		return 2
	}
	var err error
	if check.record, err = loadRecord(flags.Arg(0), flags.Arg(1)); err != nil {
		fmt.Fprintln(output, "cannot read the record:", err)
		return 2
	}
	log := check.replayLog()
	check.checkExports(log)
	check.validatorChanges = check.listValidatorChanges(log)
	if len(check.scenario.Studies) > 0 {
		check.checkStudyRun(log)
	} else {
		check.checkHistory(log)
		check.checkResults(log)
		check.checkRosterTimes(log)
	}
	check.checkVerdicts(log)
	check.checkDeadlines(log)
	check.checkProgress()
	check.checkResources(log)
	return check.printVerdicts()
}

func (check *checker) printVerdicts() (exitCode int) {
	for _, promise := range slices.Sorted(maps.Keys(check.checkCounts)) {
		violations := check.violations[promise]
		if len(violations) == 0 {
			fmt.Fprintf(check.output, "kept    %s (%d checks)\n", promise, check.checkCounts[promise])
			continue
		}
		exitCode = 1
		fmt.Fprintf(check.output, "BROKEN  %s (%d of %d checks)\n",
			promise, len(violations), check.checkCounts[promise])
		for _, violation := range violations[:min(len(violations), maxListedViolations)] {
			fmt.Fprintln(check.output, "         ", violation)
		}
	}
	return exitCode
}
