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

var votePattern = regexp.MustCompile(`^time=(\S+) .*msg="vote cast" epoch=(\d+) view=(\d+) height=(\d+)`)

// loggedVote is a validator's vote for a block, or its proposal.
type loggedVote struct {
	castAt                         time.Time
	validator, epoch, view, height int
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
				byEpoch[epoch] = append(byEpoch[epoch], loggedVote{castAt, validator, epoch, view, height})
				latestEpoch = max(latestEpoch, epoch)
			}
		}
	}
	return byEpoch[latestEpoch]
}

// isFinalizedByEarlierProposal reports whether a block above executed, in the view after its parent's, was proposed
// before the split and has a quorum of votes that are from before the split or from the executing validator's side.
// Votes do not expire, so that side can complete a quorum at any time.
func (check *checker) isFinalizedByEarlierProposal(executed commit, split interval) bool {
	if check.splitSideSize <= 0 || !slices.Contains(check.splits, split) {
		return false
	}
	type blockKey struct{ view, height int }
	votersByBlock, isEarlierBlock := map[blockKey]map[int]bool{}, map[blockKey]bool{}
	for _, vote := range check.readVotes(executed.executedAt) {
		isEarlier := vote.castAt.Before(split.start.Add(clockTolerance))
		isOnSameSide := (vote.validator < check.splitSideSize) == (executed.validator < check.splitSideSize)
		if !isEarlier && !isOnSameSide {
			continue
		}
		block := blockKey{vote.view, vote.height}
		if votersByBlock[block] == nil {
			votersByBlock[block] = map[int]bool{}
		}
		votersByBlock[block][vote.validator] = true
		isEarlierBlock[block] = isEarlierBlock[block] || isEarlier
	}
	for block, voters := range votersByBlock {
		parent := blockKey{block.view - 1, block.height - 1}
		if block.height > executed.height && isEarlierBlock[block] && isEarlierBlock[parent] &&
			len(voters) >= getQuorum(len(check.getValidatorsAt(split.start))) {
			return true
		}
	}
	return false
}
