package main

import (
	"fmt"
	"testing"
	"time"
)

// newLateCommitFixture has a split from 100 s to 120 s, with a quorum of 3. Block 1 is executed at 105 s, after votes
// for its child at 99 s, 99 s and 104 s. editVotes may change those votes.
func newLateCommitFixture(editVotes func([]loggedVote), laterOffsets ...int) *fixture {
	run := newFixture()
	run.flags = []string{"--split", fmt.Sprint(testStart.Unix()+100, ",", testStart.Unix()+120)}
	run.flags = append(run.flags, "--split-side-size", "2")
	run.setCommits(append([]int{99, 105}, laterOffsets...)...)
	var votes []loggedVote
	for index, offset := range []time.Duration{99 * time.Second, 99 * time.Second, 104 * time.Second} {
		votes = append(votes, loggedVote{
			castAt: testStart.Add(offset), validator: 2 - index, epoch: 2, view: 7, height: 2,
			digest: "block2", parent: "block1",
		})
	}
	votes = append(votes, loggedVote{
		castAt: votes[0].castAt, validator: 3, epoch: 2, view: 6, height: 1, digest: "block1", parent: "block0",
	})
	editVotes(votes)
	for _, vote := range votes {
		run.files[fmt.Sprintf("logs/validator-%d.log", vote.validator)] += fmt.Sprintf(
			"time=%s level=DEBUG msg=\"vote cast\" epoch=%d view=%d height=%d digest=%s parent=%s\n",
			vote.castAt.Format(time.RFC3339Nano), vote.epoch, vote.view, vote.height, vote.digest, vote.parent)
	}
	return run
}

func TestLateVoteMayCompleteAQuorumDuringASplit(t *testing.T) {
	keepVotes := func([]loggedVote) {}
	requireKept(t, newLateCommitFixture(keepVotes, 121), promiseStall)
	requireKept(t, newLateCommitFixture(keepVotes, 121), promiseResume)
	requireBroken(t, newLateCommitFixture(keepVotes, 126), promiseResume)
	requireBroken(t, newLateCommitFixture(keepVotes, 110, 121), promiseStall)
}

func TestCommitDuringASplitNeedsAQuorumForAnEarlierProposal(t *testing.T) {
	for name, editVotes := range map[string]func([]loggedVote){
		"proposal after the split": func(votes []loggedVote) {
			votes[0].castAt = testStart.Add(100*time.Second + clockTolerance)
			votes[1].castAt = votes[0].castAt
		},
		"vote after the execution":     func(votes []loggedVote) { votes[2].castAt = testStart.Add(106 * time.Second) },
		"repeated voter":               func(votes []loggedVote) { votes[2].validator = 1 },
		"vote on the other side":       func(votes []loggedVote) { votes[2].validator = 3 },
		"parent of an earlier view":    func(votes []loggedVote) { votes[3].view-- },
		"different blocks of one view": func(votes []loggedVote) { votes[2].digest = "other" },
		"child of another block": func(votes []loggedVote) {
			for index := range 3 {
				votes[index].parent = "other"
			}
			votes[3].digest = "other"
		},
		"votes of an ended epoch": func(votes []loggedVote) { votes[3].epoch++ },
		"no votes for a child": func(votes []loggedVote) {
			for index := range votes {
				votes[index].height = 1
				votes[index].digest = "block1"
				votes[index].parent = "block0"
			}
		},
	} {
		t.Run(name, func(t *testing.T) { requireBroken(t, newLateCommitFixture(editVotes, 121), promiseStall) })
	}
}

func TestAnotherBlockAtAnExecutedHeightIsACommitOfItsOwn(t *testing.T) {
	for _, height := range []int{0, 1} {
		run := newLateCommitFixture(func([]loggedVote) {}, 121)
		run.files["logs/validator-1.log"] += fmt.Sprintf(
			"time=%s msg=\"block executed\" height=%d round=1 phase=recovery has_result=false digest=other\n",
			testStart.Add(110*time.Second).Format(time.RFC3339), height)
		requireBroken(t, run, promiseStall)
	}
}
