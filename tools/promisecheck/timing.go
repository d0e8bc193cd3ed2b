package main

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"time"
)

const (
	promiseStall  = "without a quorum nothing is finalized"
	promiseResume = "the ledger resumes soon after a split"
	promiseGap    = "faulty leaders leave no long gap between commits"
	promisePeriod = "uploads end on the period, and not before their deadline"
	promiseClose  = "rounds close within the bound"
	promiseFlat   = "memory and descriptors are flat, and disk use is bounded apart from the log"

	// drainTime lets a block that was finalized before a fault be executed.
	drainTime = 2 * time.Second
	// clockTolerance is the error of the machines' clocks.
	clockTolerance = 100 * time.Millisecond
	viewTimeout    = 400 * time.Millisecond
	// electionTime is what the close bound allows for each change of leader.
	electionTime = 100 * time.Millisecond
	// minSoakRounds is the length from which a run shows a trend in resource use.
	minSoakRounds = 100
	// writeBufferBytes is what two write-ahead logs of the record store may hold.
	writeBufferBytes = 16 << 20
)

var commitPattern = regexp.MustCompile(
	`^time=(\S+) .*msg="block executed" height=(\d+) round=(\d+) phase=(\w+) has_result=(\w+) digest=(\w+)`)

// commit is the first execution of a block by any validator.
type commit struct {
	executedAt time.Time
	round      int
	height     int
	validator  int
	digest     string
	// isRecovering reports that shares or votes are due, so the ledger is not idle.
	isRecovering, hasResult bool
}

// readCommits returns nothing unless the validators logged at level debug.
func (check *checker) readCommits() []commit {
	// A second block at one height is a commit too, which the votes for the first do not explain.
	byDigest := map[string]commit{}
	for validator := range check.genesis.validators {
		// Logs are optional.
		text, _ := os.ReadFile(filepath.Join(check.directory, "logs", fmt.Sprintf("validator-%d.log", validator)))
		for line := range bytes.Lines(text) {
			if match := commitPattern.FindStringSubmatch(string(line)); match != nil {
				executedAt, err := time.Parse(time.RFC3339Nano, match[1])
				height, _ := strconv.Atoi(match[2]) // The pattern matched digits.
				round, _ := strconv.Atoi(match[3])
				key := match[6]
				if first, isKnown := byDigest[key]; err == nil && (!isKnown || executedAt.Before(first.executedAt)) {
					byDigest[key] = commit{
						executedAt, round, height, validator, match[6],
						match[4] == "recovery" && match[5] == "false", match[5] == "true",
					}
				}
			}
		}
	}
	return slices.SortedFunc(maps.Values(byDigest), func(left, right commit) int {
		return left.executedAt.Compare(right.executedAt)
	})
}

func convertUnixSeconds(seconds float64) time.Time { return time.UnixMicro(int64(seconds * 1e6)) }

// checkProgress checks the stalls of the scenario's own faults. An outside fault is known only as a client saw it.
func (check *checker) checkProgress() {
	commits := check.readCommits()
	if len(commits) == 0 {
		fmt.Fprintln(check.output, "not checked: commit gaps and time to resume, which need the logs of "+
			"--log-level debug")
	}
	for _, loss := range check.listQuorumLosses(func(period faultPeriod) bool { return period.ScenarioIndex >= 0 }) {
		check.checkQuorumLoss(loss, commits)
	}
	losses, longestGaps := check.listQuorumLosses(isAnyFault), map[int]time.Duration{}
	for position := 1; position < len(commits); position++ {
		previous, current := commits[position-1], commits[position]
		if span := (interval{previous.executedAt, current.executedAt}); previous.isRecovering &&
			!slices.ContainsFunc(losses, span.overlaps) {
			gap := span.end.Sub(span.start)
			longestGaps[current.round] = max(longestGaps[current.round], gap)
			check.require(promiseGap, gap <= check.maxCommitGap, "round %d has a gap of %v, expected at most %v",
				current.round, gap, check.maxCommitGap)
		}
		if current.hasResult && check.scenario.Rounds < minSoakRounds {
			fmt.Fprintf(check.output, "round %d ended with %d validators connected; longest commit gap in "+
				"recovery: %v\n",
				current.round, check.countConnected(current.executedAt, isAnyFault), longestGaps[current.round])
		}
	}
}

func (check *checker) checkQuorumLoss(loss interval, commits []commit) {
	stall, hasPendingWork := interval{loss.start.Add(drainTime), loss.end}, false
	for _, line := range check.history {
		readyAt, verifiedAt := convertUnixSeconds(line.ReadyAt), convertUnixSeconds(line.VerifiedAt)
		if line.Outcome == "finalized" && readyAt.Before(loss.end) && verifiedAt.After(loss.start) {
			hasPendingWork = hasPendingWork || verifiedAt.After(loss.end)
			check.require(promiseStall, !readyAt.After(stall.start) || !verifiedAt.Before(stall.end),
				"workstation %d got a receipt in round %d while no quorum was connected", line.Workstation, line.Round)
		}
	}
	next := slices.IndexFunc(commits, func(each commit) bool {
		return each.executedAt.After(stall.start) &&
			(!each.executedAt.Before(stall.end) || !check.isFinalizedByEarlierProposal(each, loss))
	})
	if next < 1 || !stall.start.Before(stall.end) ||
		!check.require(promiseStall, !commits[next].executedAt.Before(stall.end),
			"a block was finalized %v after the quorum was lost, without a quorum of votes for an earlier proposal",
			commits[next].executedAt.Sub(loss.start)) {
		return
	}
	delay := commits[next].executedAt.Sub(loss.end)
	fmt.Fprintf(check.output, "no quorum for %v in round %d; first commit %v later\n",
		loss.end.Sub(loss.start).Round(time.Millisecond), commits[next].round, delay.Round(time.Millisecond))
	isNoPartition := func(period faultPeriod) bool { return period.Kind != "partition" }
	isSplit := slices.Contains(check.splits, loss) || check.hasQuorum(loss.end.Add(-drainTime), isNoPartition)
	if isSplit && (hasPendingWork || commits[next-1].isRecovering) {
		check.require(promiseResume, delay <= check.maxResumeTime,
			"the first commit is %v after the split, expected at most %v", delay, check.maxResumeTime)
	}
}

// computeOrderingBound returns the term L of the close bound.
func computeOrderingBound(validatorCount int) time.Duration {
	return 4*viewTimeout + time.Duration(getFaultLimit(validatorCount)+1)*(2*viewTimeout+electionTime)
}

// computeBatchTime returns the largest B(h) of docs/protocol.md. Without isWorstCase, it counts only stated link rates.
func (check *checker) computeBatchTime(validatorCount, elementCount int, isPacked, isWorstCase bool) time.Duration {
	hospitals := check.genesis.Membership.Hospitals
	if isPacked {
		elementCount -= elementCount / 1024 * 512
	}
	shardMbit := 32e-6 * float64(elementCount) / float64((validatorCount-1)/3+1)
	var batchTime time.Duration
	if isWorstCase {
		batchTime = minBatchTime
	}
	for _, hospital := range hospitals {
		if hospital.LinkMbitPerSecond == 0 && !isWorstCase {
			continue
		}
		shardCount := len(hospitals)
		if hospital.HasNoValidator {
			shardCount = validatorCount
		}
		seconds := float64(shardCount) * shardMbit / (0.9 * float64(cmp.Or(hospital.LinkMbitPerSecond, 100)))
		batchTime = max(batchTime, time.Duration(seconds*float64(time.Second)))
	}
	return batchTime
}

// checkDeadlines by default uses only the terms G + 4·L of the close bound, which is stricter than the whole. Its G has
// no time for remote uploads.
func (check *checker) checkDeadlines(log *replayedLog) {
	settings, losses := check.genesis.Membership.Settings, check.listQuorumLosses(isAnyFault)
	var longestClose, longestDelay time.Duration
	for index, round := range log.rounds[:min(len(log.rounds), check.scenario.Rounds)] {
		if round.roster == nil || round.result == nil || !round.hasGenesisSettings || round.isInterrupted ||
			round.result.Time.Equal(round.roster.Time) {
			continue
		}
		closeTime := time.Duration(check.report.Rounds[index].CloseSeconds * float64(time.Second))
		submitTimeout, parameterCount := check.getRoundTerms(round)
		span := interval{round.roster.Time, round.result.Time.Add(closeTime)}
		gracePeriod := time.Duration(settings.GracePeriod) + 3*check.computeBatchTime(len(round.validators),
			parameterCount, round.isPacked, check.hasFaultyGateway(index, span))
		if round.maskLayerCount == 2 {
			gracePeriod += 6400 * (time.Millisecond + time.Duration(parameterCount))
		}
		bound := cmp.Or(check.maxCloseTime, gracePeriod+4*computeOrderingBound(len(round.validators)))
		deadline := round.roster.Time.Add(submitTimeout)
		period := time.Duration(settings.RoundPeriod).Milliseconds()
		if period > 0 && round.opening.Study == 0 {
			deadline = slices.MaxFunc([]time.Time{
				deadline, time.UnixMilli((round.roster.Time.UnixMilli()/period + 1) * period),
			}, time.Time.Compare)
		}
		delay := round.result.Time.Sub(deadline)
		if period > 0 && round.opening.Study == 0 || round.result.DropoutCount > 0 {
			check.require(promisePeriod, delay >= -clockTolerance,
				"the uploads of round %d end %v before their deadline", index+1, -delay)
		}
		if !slices.ContainsFunc(losses, span.overlaps) {
			longestClose, longestDelay = max(longestClose, closeTime), max(longestDelay, delay)
			check.require(promiseClose, max(closeTime, delay) <= bound,
				"round %d closes in %v, %v after its deadline, expected at most %v", index+1, closeTime, delay, bound)
		}
	}
	fmt.Fprintf(check.output, "with a quorum: longest close %v; latest end of uploads %v after the deadline\n",
		longestClose.Round(time.Millisecond), longestDelay)
}

// checkResources compares the peaks of the last fifth of a soak with those of the second.
func (check *checker) checkResources(log *replayedLog) {
	rounds, logBytes := check.report.Rounds, int64(len(bytes.Join(check.entries, nil)))
	if len(rounds) < minSoakRounds {
		return
	}
	var memory, descriptors, disk [5]int64
	for index, round := range rounds {
		part := index * 5 / len(rounds)
		memory[part], descriptors[part], disk[part] = max(memory[part], round.ResidentBytes),
			max(descriptors[part], round.DescriptorCount), max(disk[part], round.DiskBytes)
	}
	retainedBytes := check.countRetainedBytes(log.rounds[min(2*len(rounds)/5, len(log.rounds)):])
	fmt.Fprintf(check.output, "peaks by fifth of the run: resident bytes %v, descriptors %v, disk bytes %v; the log "+
		"has %d bytes\n", memory, descriptors, disk, logBytes)
	check.require(promiseFlat, memory[4] <= memory[1]*5/4, "resident bytes grow from %d to %d", memory[1], memory[4])
	check.require(promiseFlat, descriptors[4] <= descriptors[1]*5/4, "descriptors grow from %d to %d",
		descriptors[1], descriptors[4])
	check.require(promiseFlat, disk[4] <= disk[1]+2*logBytes+writeBufferBytes+retainedBytes,
		"disk bytes grow from %d to %d", disk[1], disk[4])
}

// countRetainedBytes bounds what a validator keeps of rounds: a model, an aggregate and an optimizer's state for each
// published round of a study. The runner lets no study outlast retained_rounds, so none of those is deleted.
func (check *checker) countRetainedBytes(rounds []*roundLog) (sizeBytes int64) {
	const elementBytes = 4
	for _, round := range rounds {
		plan := check.findPlan(round)
		if plan == nil || round.result == nil || !round.isPublished() {
			continue
		}
		_, parameterCount := check.getRoundTerms(round)
		vectorCount := 2
		if plan.Settings.ServerOptimizer != "" {
			vectorCount = 4
		}
		sizeBytes += int64(vectorCount * elementBytes * parameterCount)
	}
	return sizeBytes
}
