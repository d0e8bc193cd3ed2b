package round

import (
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round/investigation"
	"tavora.example/fedledger/internal/secagg/answer"
	"tavora.example/fedledger/internal/wire"
)

// FindTrigger returns the reason why the round with result is investigated, or "".
func (closure *Closure) FindTrigger(result *protocol.Result) string {
	return closure.policy.FindTrigger(result)
}

// fixInvestigationPolicy runs at the close.
func (state *State) fixInvestigationPolicy() {
	state.policy = state.Investigations.GetPolicy(state.Roster.sumBudgets(state.listCredited()))
}

// startInvestigation follows the entry of result, for which a quorum has voted with the hospitals' sketches.
func (state *State) startInvestigation(result *protocol.Result) {
	roster, closure := state.Roster, state.GetClosure()
	scope := &investigation.Scope{
		Subject: answer.Subject{
			Masks: roster.Graph.GetContext(), Seed: result.Seed, ParameterCount: state.Layout.ParameterCount,
		},
		Roster:   roster.Bytes,
		Credited: protocol.NewBitmap(len(roster.Members)),
	}
	for position, isCredited := range closure.IsCredited {
		scope.Budgets = append(scope.Budgets, roster.GetMemberBudget(position))
		if isCredited {
			scope.Credited.Set(position)
		}
	}
	sketches := result.HospitalSketches.ListSketches()
	state.Investigations.StartInvestigation(closure.FindTrigger(result), scope, roster.Members, roster.Graph, sketches)
}

// countExcludedAbsent returns, by hospital, the eligible workstations that investigations keep from checking in.
func (state *State) countExcludedAbsent() []int {
	counts := make([]int, len(state.Committee.Keys))
	if state.Roster != nil || !state.Investigations.HasExclusions() {
		return counts
	}
	for workstation := range uint32(len(state.Membership.Workstations)) {
		hospital := state.Directory.GetEligibleHospital(workstation)
		isAbsent := hospital >= 0 && state.CheckIns[workstation] == nil
		if isAbsent && state.Investigations.CheckEligibility(workstation) != nil {
			counts[hospital]++
		}
	}
	return counts
}

// removeExcludedCheckIns runs when the roster is sealed, because a verdict may follow a check-in.
func (state *State) removeExcludedCheckIns() {
	for workstation := range state.CheckIns {
		if state.Investigations.CheckEligibility(workstation) != nil {
			delete(state.CheckIns, workstation)
			state.completedCounts[state.Directory.GetEligibleHospital(workstation)]--
		}
	}
}

func verifyAnswerCertificate(committee *identity.Committee, certificate *protocol.AnswerCertificate) error {
	digest := certificate.Summary.ComputeDigest(committee)
	getDigest := func(int) wire.Digest { return digest }
	return committee.VerifyAttestations(certificate.Attestations, committee.GetThreshold(), getDigest)
}
