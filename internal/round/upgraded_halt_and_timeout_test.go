package round_test

import (
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
)

func TestUpgradeReplacesTheFormerDefaultOfSubmitTimeout(t *testing.T) {
	const former, current = 236 * time.Second, 3 * time.Minute
	for name, test := range map[string]struct {
		ledger                    *studyLedger
		timeout, period, expected time.Duration
	}{
		"defaults":       {newStudyLedger(t, 4, 0, 1), former, 10 * time.Minute, current},
		"chosen timeout": {newStudyLedger(t, 4, 0, 1), 4 * time.Minute, 10 * time.Minute, 4 * time.Minute},
		"no period":      {newStudyLedger(t, 4, 0, 1), former, 0, former},
		"longer period":  {newStudyLedger(t, 4, 0, 1), former, time.Hour, former},
		"second study":   {newLungLedger(t, newExactSettings()), former, 10 * time.Minute, former},
	} {
		settings := map[string]string{"submit_timeout": test.timeout.String(), "round_period": test.period.String()}
		test.ledger.approveChange(0, governance.Change{Kind: governance.SetSettings, Settings: settings})
		test.ledger.endForChange()
		test.ledger.upgradeFromProtocol5(func(*round.Snapshot) {})
		actual := time.Duration(test.ledger.Snapshot.Membership.Settings.SubmitTimeout)
		requireEqual(t, name+": submit_timeout", actual, test.expected)
	}
}

// Validators of protocol 5 have ignored a revocation that a faulty one ordered in a halt.
func TestHaltedRoundExecutesOnlyRevocationsFromProtocol6On(t *testing.T) {
	for version, expectedCount := range map[int]int{5: 0, 6: 2} {
		ledger := newStudyLedger(t, 4, 0, 1)
		snapshot := ledger.checkSnapshot(ledger.Snapshot)
		snapshot.Version = version
		snapshot.IsHalted = true
		ledger.openRound(snapshot)
		var payloads []*protocol.Payload
		for index, action := range []governance.Action{
			newProposal(governance.Change{Kind: governance.PauseTraining}),
			{Revoke: []string{snapshot.Membership.Workstations[0].Name}},
		} {
			submission := governance.Submission{Index: index, Action: action}
			payload := ledger.newPayload(0, protocol.PayloadGovernance, submission)
			payload.Kind -= protocol.PayloadKind(round.SnapshotVersion-version) * protocol.KindsPerVersion
			payloads = append(payloads, payload)
		}
		entries, next := ledger.ExecuteBlock(&protocol.FinalizedBlock{Height: ledger.Height + 1, Payloads: payloads})
		executor := ledger.Governance
		actual := fmt.Sprint(len(entries), next != nil, len(executor.ListOpenProposals()), executor.GetActionCount(0),
			executor.GetNextMembership().Workstations[0].IsRevoked)
		requireEqual(t, fmt.Sprint("the effects in protocol ", version), actual,
			fmt.Sprint(0, false, 0, expectedCount, expectedCount > 0))
	}
}

func TestHaltedRoundSealsNoRoster(t *testing.T) {
	ledger := newStudyLedger(t, 7, 1, 1)
	ledger.applyChange(governance.Change{Kind: governance.HaltLedger})
	halted := ledger.Domain.Round
	ledger.sendNotices(protocol.PayloadRosterNotice)
	requireEqual(t, "the round after a quorum's notices", ledger.Domain.Round, halted)
	requireEqual(t, "the phase", ledger.Phase, protocol.PhaseCheckIn)
}
