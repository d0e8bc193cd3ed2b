package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"time"
)

var votePattern = regexp.MustCompile(
	`^time=(\S+) .*msg="vote cast" epoch=(\d+) view=(\d+) height=(\d+) digest=(\w+) parent=(\w+)`)

// loggedVote is a validator's vote for a block, or its proposal.
type loggedVote struct {
	castAt                         time.Time
	validator, epoch, view, height int
	digest, parent                 string
}

// readVotes returns the votes of the latest epoch that were cast up to endTime. It needs logs of level debug.
func (check *checker) readVotes(endTime time.Time) []loggedVote {
	byEpoch, latestEpoch := map[int][]loggedVote{}, 0
	for validator := range check.genesis.validators {
		// Logs are optional.
		text, _ := os.ReadFile(filepath.Join(check.directory, "logs", fmt.Sprintf("validator-%d.log", validator)))
		for line := range bytes.Lines(text) {
			match := votePattern.FindStringSubmatch(string(line))
			if match == nil {
				continue
			}
			castAt, err := time.Parse(time.RFC3339Nano, match[1])
			epoch, _ := strconv.Atoi(match[2]) // The pattern matched digits.
			view, _ := strconv.Atoi(match[3])
			height, _ := strconv.Atoi(match[4])
			if err == nil && !castAt.After(endTime) {
				vote := loggedVote{castAt, validator, epoch, view, height, match[5], match[6]}
				byEpoch[epoch] = append(byEpoch[epoch], vote)
				latestEpoch = max(latestEpoch, epoch)
			}
		}
	}
	return byEpoch[latestEpoch]
}

// isFinalizedByEarlierProposal reports whether a descendant of executed, in the view after its parent's, was
// proposed before the split and has a quorum of votes that are from before the split or from the executing
// validator's side. Votes do not expire, so that side can complete a quorum at any time.
func (check *checker) isFinalizedByEarlierProposal(executed commit, split interval) bool {
	if check.splitSideSize <= 0 || !slices.Contains(check.splits, split) {
		return false
	}
	votersByDigest := map[string]map[int]bool{}
	// earlierBlocks holds a vote for each block that was proposed before the split.
	earlierBlocks := map[string]loggedVote{}
	for _, vote := range check.readVotes(executed.executedAt) {
		isEarlier := vote.castAt.Before(split.start.Add(clockTolerance))
		isOnSameSide := (vote.validator < check.splitSideSize) == (executed.validator < check.splitSideSize)
		if !isEarlier && !isOnSameSide {
			continue
		}
		if votersByDigest[vote.digest] == nil {
			votersByDigest[vote.digest] = map[int]bool{}
		}
		votersByDigest[vote.digest][vote.validator] = true
		if isEarlier {
			earlierBlocks[vote.digest] = vote
		}
	}
	for digest, block := range earlierBlocks {
		parent := earlierBlocks[block.parent]
		ancestor := parent
		for range parent.height - executed.height {
			ancestor = earlierBlocks[ancestor.parent]
		}
		if ancestor.digest == executed.digest && parent.view == block.view-1 &&
			len(votersByDigest[digest]) >= getQuorum(len(check.getValidatorsAt(split.start))) {
			return true
		}
	}
	return false
}
