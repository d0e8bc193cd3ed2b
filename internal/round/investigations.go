package round

import (
	"cmp"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round/investigation"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/wire"
)

// isAfterFailure reports whether a round or an investigation has failed since the study's last published round.
func (state *State) isAfterFailure() bool {
	return state.StudyState.IsAfterFailure || state.hasInvestigationFailed(state.Study.GetID())
}

// findTrigger returns the reason why the round is investigated, or "". A quorum has voted for result.
func (state *State) findTrigger(result *protocol.Result) string {
	policy := investigation.Policy{
		Budget: state.GetClosure().Budget, IsAfterFailure: state.isAfterFailure(),
		Interval: uint64(state.Study.Settings.GetInvestigationInterval()),
	}
	return policy.FindTrigger(&state.Roster.Roster, result)
}

// startInvestigation follows the round_result entry.
func (state *State) startInvestigation(trigger string) {
	roster := state.Roster
	subject := &investigation.Subject{
		Roster: roster.Roster, Model: state.StudyState.Model, Layout: state.Layout,
		Layer:     auditlog.SelectLayer(state.Result.Seed),
		IsSampled: trigger == auditlog.TriggerSampled && !state.Snapshot.IsBeforeProtocol6(),
	}
	for index := range state.Committee.Keys {
		subject.Holders = append(subject.Holders, state.Membership.Hospitals[index].Name)
	}
	for _, batch := range state.Batches {
		state.addInvestigatedMembers(subject, &batch.Certificate.Manifest)
	}
	slices.SortStableFunc(subject.Members, func(left, right investigation.Member) int {
		return cmp.Compare(roster.Members[left.Position].Hospital, roster.Members[right.Position].Hospital)
	})
	credited := protocol.NewBitmap(len(roster.Members))
	for _, member := range subject.Members {
		credited.Set(member.Position)
	}
	state.nextSubject = subject
	state.appendEntry(auditlog.Investigation{
		Header: state.newHeader(auditlog.TypeInvestigation), Trigger: trigger, Seed: state.Result.Seed,
		RosterDigest: wire.HashBytes(roster.Bytes), Credited: credited, Layer: &subject.Layer,
	})
}

func (state *State) addInvestigatedMembers(subject *investigation.Subject, manifest *protocol.BatchManifest) {
	challenge := manifest.Commitment.ComputeChallenge(state.Domain)
	threshold := state.Scheme.Threshold
	for index, member := range manifest.Commitment.Members {
		position, _ := state.Roster.FindPosition(member.Workstation)
		checkIn := state.Roster.CheckIns[position]
		fingerprint := manifest.Countersignatures[index].Fingerprint
		subject.Members = append(subject.Members, investigation.Member{
			Position: position, Budget: state.Roster.GetMemberBudget(position),
			CheckIn: checkIn.ComputeDigest(state.Domain),
			Commitments: slices.Concat(
				escrow.SelectPolynomial(checkIn.Commitments, threshold, escrow.SelectMaskKey(subject.Layer)),
				escrow.SelectPolynomial(checkIn.Commitments, threshold, escrow.SelfMaskSeed)),
			Statement: manifest.Layers.Statements[index], Challenge: challenge,
			FingerprintBinding: protocol.ComputeBatchBinding(state.Domain, challenge, fingerprint),
		})
	}
}

// ListGuiltyHospitals returns the names of those that the investigation of the previous round has convicted so far.
func (state *State) ListGuiltyHospitals() []string {
	if state.Investigation == nil {
		return nil
	}
	return state.Investigation.GuiltyHospitals
}

// hasInvestigationFailed reports whether that of a round of study id has failed during this round.
func (state *State) hasInvestigationFailed(id membership.StudyID) bool {
	return state.Investigation != nil && state.Investigation.Outcome == auditlog.OutcomeFailed &&
		state.Investigation.Roster.Study == id
}
