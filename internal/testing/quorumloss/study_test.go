package quorumloss

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// runStudyRound takes those of joined whose gateway runs through a published round of their study.
func (consortium *consortium) runStudyRound(joined []*nodetest.Workstation) {
	var running []*nodetest.Workstation
	for _, workstation := range joined {
		if workstation.Home.Core != nil {
			running = append(running, workstation)
		}
	}
	consortium.waitForTurn(running)
	consortium.RunRound(running...)
}

// waitForTurn returns once a round of the workstations' study has just opened. They all wait for it as agents do, which
// ends a backoff. A ledger without other studies needs no wait.
func (consortium *consortium) waitForTurn(workstations []*nodetest.Workstation) {
	if !consortium.hasStudy {
		return
	}
	first := workstations[0]
	getState := func() *round.Context {
		return cmp.Or(consortium.accesses[first.Home.Index], first.Home.Access).Context
	}
	state := getState()
	// The open round may be about to time out, or wait for its first check-in.
	if state.Study.GetID() == first.Study {
		first.Prepare(first.Home)
		first.StartCheckIn(first.Home)
	}
	for minRound, isOpen := state.Domain.Round+1, false; !isOpen; minRound++ {
		pendingCount := len(workstations)
		for _, workstation := range workstations {
			request := protocol.Request{Operation: protocol.GetOpening, Study: first.Study, Round: minRound}
			session := nodetest.OpenSession(workstation.Home.Core, workstation.Key.GetPublicKey())
			session.HandleRequest(&request, func(*protocol.Response) { pendingCount-- })
		}
		consortium.WaitUntil("a round of the study", func() bool { return pendingCount == 0 })
		state = getState()
		minRound = state.Domain.Round
		isOpen = state.Study.GetID() == first.Study
	}
}

// The study exists before any copy is taken, and its rounds run until the loss.
func TestStudyContinuesAfterAQuorumLoss(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount/4; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			consortium := newConsortium(t, 4, seed)
			hospitals := []int{0, 1, 2, 3, consortium.member.Index}
			id := consortium.CreateStudy(nodetest.StudyOptions{
				Name: "lung", Hospitals: hospitals, ParameterCount: 7, Trainer: []byte("trainer"),
				Settings: map[string]string{"server_optimizer": "fedavgm"},
			})
			joined := consortium.JoinStudy(id, hospitals...)
			consortium.hasStudy = true
			consortium.runStudyRound(joined)
			loss := consortium.runHistory(func() { consortium.runStudyRound(joined) })
			recovery := consortium.loseData(loss)
			recovery.startValidators()
			recovery.waitForLedger(loss.member)
			if recovery.latest.Node.Inspect().Membership.GetConsortium().IsPaused {
				recovery.applyChange(governance.Change{Kind: governance.ResumeTraining})
			}
			recovery.runStudyRound(joined)
			recovery.runRound()
			recovery.RunFor(5 * time.Second)
			recovery.requireOneLog()
		})
	}
}
