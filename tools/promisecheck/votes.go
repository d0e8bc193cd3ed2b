package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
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

// isFinalizedByEarlierProposal reports whether a quorum voted in one view for a block above executed, and the first of
// them before lossStart. Votes do not expire, so those from before a loss of the quorum can be completed at any time
// during it. No block that is proposed later can get a quorum.
func (check *checker) isFinalizedByEarlierProposal(executed commit, lossStart time.Time) bool {
	votersByView, isEarlierView := map[int]map[int]bool{}, map[int]bool{}
	for _, vote := range check.readVotes(executed.executedAt) {
		if vote.height <= executed.height {
			continue
		}
		if votersByView[vote.view] == nil {
			votersByView[vote.view] = map[int]bool{}
		}
		votersByView[vote.view][vote.validator] = true
		isEarlierView[vote.view] = isEarlierView[vote.view] || vote.castAt.Before(lossStart.Add(clockTolerance))
	}
	for view, voters := range votersByView {
		if isEarlierView[view] && len(voters) >= getQuorum(len(check.getValidatorsAt(lossStart))) {
			return true
		}
	}
	return false
}
