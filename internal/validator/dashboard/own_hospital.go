package dashboard

import (
	"cmp"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/core/statistics"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
)

// ownHospital describes the credit and the pending approvals of the validator's hospital. Idle rounds do not count.
type ownHospital struct {
	IsSuspended bool        `json:"suspended"`
	Standby     *ownStandby `json:"standby"`
	// The figures cover FirstRound to LastRound, of which RoundCount were not idle. All are 0 without a known round.
	FirstRound uint64 `json:"first_round"`
	LastRound  uint64 `json:"last_round"`
	RoundCount int    `json:"round_count"`
	// CountsByState counts each workstation once in each of those rounds.
	CountsByState map[string]int `json:"counts"`
	// Credit has only the samples, of CreditFirstRound to LastRound. That round is 0 if none is known.
	Credit           hospitalCredit `json:"credit"`
	CreditFirstRound uint64         `json:"credit_first_round"`
	// Workstations has those that lose the most first, and no revoked ones.
	Workstations []ownWorkstation `json:"workstations"`
	// Proposals holds the open ones that lack both a quorum and this hospital's approval or rejection.
	Proposals []awaitingProposal `json:"proposals"`
}

type ownWorkstation struct {
	Name      string `json:"name"`
	LostCount int    `json:"lost_count"`
	// ConsecutiveLostCount counts the rounds since its last credit, in the studies that still run.
	ConsecutiveLostCount int `json:"consecutive_lost_count"`
	// LastLostRound and LastLostState describe its latest round without credit.
	LastLostRound uint64 `json:"last_lost_round,omitempty"`
	LastLostState string `json:"last_lost_state,omitempty"`
	// CurrentState is "excluded" if it cannot take part, and empty before a light gateway knows a round.
	CurrentState string `json:"current_state"`
	// Report is the agent's latest one, unless that is about an idle round or an earlier interruption.
	Report protocol.FailureReport `json:"report,omitzero"`
}

type awaitingProposal struct {
	ID            uint64    `json:"id"`
	Proposer      string    `json:"proposer"`
	Change        string    `json:"change"`
	ApprovalCount int       `json:"approval_count"`
	ExpiresAt     time.Time `json:"expires_at"`
}

func summarizeOwnHospital(inspection *core.Inspection, studies []*studyObservation) ownHospital {
	name := inspection.Status.Hospital
	members := inspection.Membership
	own := ownHospital{
		CountsByState: map[string]int{}, Workstations: []ownWorkstation{}, Proposals: []awaitingProposal{},
	}
	index := membership.FindHospital(members.Hospitals, name)
	if index < 0 {
		return own
	}
	own.Standby = summarizeStandby(inspection)
	own.IsSuspended = members.Hospitals[index].IsSuspended
	rounds := slices.DeleteFunc(slices.Clone(inspection.EndedRounds), func(ended statistics.Participation) bool {
		return ended.IsIdle
	})
	own.RoundCount = len(rounds)
	if ended := inspection.EndedRounds; len(ended) > 0 {
		own.FirstRound = ended[0].Round
		own.LastRound = ended[len(ended)-1].Round
	}
	for _, ended := range slices.Backward(inspection.EndedRounds) {
		if ended.Outcome == "" {
			break
		}
		own.CreditFirstRound = ended.Round
		own.Credit.addRound(ended.Outcome, roundCredit{sampleCount: ended.SampleCounts[name]})
	}
	// A pause of the only study silences the alerts by itself, and the series goes on after it.
	isStopped := func(id membership.StudyID) bool {
		return len(studies) > 1 && !slices.ContainsFunc(studies, func(study *studyObservation) bool {
			return study.ID == id && study.isWatched() && study.isTraining()
		})
	}
	for id, workstation := range members.Workstations {
		// A revoked workstation leaves the list, but what it has earned or lost stays in the counts.
		if workstation.Hospital == name && !workstation.IsRevoked {
			own.Workstations = append(own.Workstations, summarizeWorkstation(inspection, rounds, id, isStopped))
		}
	}
	idCount := 0
	for _, ended := range rounds {
		idCount = max(idCount, len(ended.States))
	}
	for id := range idCount {
		// A light gateway has only the states of its own hospital, and no record of a revoked workstation.
		if !inspection.Status.IsLightGateway && members.Workstations[id].Hospital != name {
			continue
		}
		for _, ended := range rounds {
			if state := ended.GetState(id); state != statistics.StateNotEnrolled {
				own.CountsByState[stateNames[state]]++
			}
		}
	}
	slices.SortStableFunc(own.Workstations, func(left, right ownWorkstation) int {
		return cmp.Or(cmp.Compare(right.ConsecutiveLostCount, left.ConsecutiveLostCount),
			cmp.Compare(right.LostCount, left.LostCount))
	})
	for _, proposal := range inspection.OpenProposals {
		isUndecided := len(proposal.Approvers) < inspection.Status.Quorum &&
			inspection.Status.Time.Before(proposal.GetExpiry())
		if isUndecided && proposal.Outcome == "" && !slices.Contains(proposal.Approvers, name) &&
			!slices.Contains(proposal.Rejecters, name) {
			own.Proposals = append(own.Proposals, awaitingProposal{
				proposal.ID, proposal.Proposer, proposal.Change.String(), len(proposal.Approvers), proposal.GetExpiry(),
			})
		}
	}
	return own
}

// summarizeWorkstation counts a loss in a study with isStopped, but not as part of a series that still goes on.
func summarizeWorkstation(
	inspection *core.Inspection, rounds []statistics.Participation, id int, isStopped func(membership.StudyID) bool,
) ownWorkstation {
	current := &inspection.CurrentRound
	report := inspection.FailureReports[uint32(id)]
	summary := ownWorkstation{
		Name: inspection.Membership.Workstations[id].Name, CurrentState: stateNames[current.GetState(id)],
	}
	if summary.CurrentState == "" && current.Round != 0 {
		summary.CurrentState = "excluded"
	}
	hasSeveralStudies := slices.ContainsFunc(rounds, func(ended statistics.Participation) bool {
		return ended.Study != 0
	})
	for _, ended := range rounds {
		state := ended.GetState(id)
		// A round of a study without the workstation says nothing about it.
		if state == statistics.StateNotEnrolled && hasSeveralStudies {
			continue
		}
		if state == statistics.StateCredited || state == statistics.StateNotEnrolled {
			summary.ConsecutiveLostCount = 0
			continue
		}
		if summary.ConsecutiveLostCount == 0 {
			summary.Report = protocol.FailureReport{}
		}
		if report.Round == ended.Round {
			summary.Report = report
		}
		summary.LostCount++
		if !isStopped(ended.Study) {
			summary.ConsecutiveLostCount++
		}
		summary.LastLostRound = ended.Round
		summary.LastLostState = stateNames[state]
	}
	if report.Round == current.Round && !current.IsIdle {
		summary.Report = report
	}
	return summary
}

func (sink metricSink) addOwnHospitalMetrics(own ownHospital) {
	sink.addGauge("own_suspended", "1 if this hospital is suspended.", convertBool(own.IsSuspended))
	if own.Standby != nil {
		sink.addGauge("standby_up", "1 if the hospital's standby gateway is connected and at most one round behind.",
			convertBool(own.Standby.IsUp))
		sink.addGauge("standby_serving", "1 if it has earned credit in this round or the last.",
			convertBool(own.Standby.IsServing))
	}
	sink.addGauge("proposals_awaiting_approval", "Open proposals that lack a quorum and this hospital's approval.",
		float64(len(own.Proposals)))
	sink.addGauge("own_recent_first_round", "First round that the outcomes cover, or 0.", float64(own.FirstRound))
	sink.addGauge("own_recent_last_round", "Last round that the outcomes cover, or 0.", float64(own.LastRound))
	for _, state := range stateNames {
		sink.addLabeledGauge("own_recent_outcomes", "Outcomes of this hospital's workstations in those rounds.",
			"state", state, float64(own.CountsByState[state]))
	}
	for _, workstation := range own.Workstations {
		labels := prometheus.Labels{"workstation": workstation.Name, "state": "", "reason": ""}
		if workstation.ConsecutiveLostCount > 0 {
			labels["state"] = workstation.LastLostState
			labels["reason"] = cmp.Or(workstation.Report.Outcome, "unreported")
		}
		sink.addMetric(prometheus.GaugeValue, "own_workstation_lost_rounds",
			"Consecutive rounds without credit, with the last state on the ledger and the agent's reason.",
			float64(workstation.ConsecutiveLostCount), labels)
	}
}
