package governance

import (
	"cmp"
	"slices"

	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire"
)

// Values of StudySummary.State.
const (
	StudyActive = "active"
	// StudyWaiting means that too few workstations have joined, or that a query awaits a participant's answer.
	StudyWaiting     = "waiting"
	StudyPaused      = "paused"
	StudyOutOfBudget = "out_of_budget"
	StudyEnded       = "ended"
)

// Values of StudySummary.Participation.
const (
	ParticipationJoined = "joined"
	// ParticipationInvited means that the hospital has neither joined nor declined the current terms.
	ParticipationInvited = "invited"
	ParticipationLeft    = "left"
	ParticipationNone    = "none"
)

// StudySummary describes a study to one hospital. It holds only what the log tells.
type StudySummary struct {
	ID      membership.StudyID `json:"id"`
	Name    string             `json:"name"`
	IsQuery bool               `json:"query,omitempty"`
	Lead    string             `json:"lead,omitempty"`
	Privacy membership.Privacy `json:"privacy"`
	State   string             `json:"state"`
	// Reason explains StudyOutOfBudget, or StudyEnded for a query that the ledger has ended without a release.
	Reason string `json:"reason,omitempty"`
	// LacksAnswer marks a query that has ended without an answer.
	LacksAnswer bool `json:"without_answer,omitempty"`
	// Participation is that of the hospital.
	Participation    string `json:"participation"`
	ParticipantCount int    `json:"participant_count"`
	JoinedCount      int    `json:"joined_count"`
	// CollusionLimit is that of the terms, and 0 for study 0.
	CollusionLimit int `json:"collusion_limit,omitempty"`
	// ReleaseCount counts the published and failed rounds, from protocol 5 on. RoundLimit is that of the terms.
	ReleaseCount uint64      `json:"release_count"`
	RoundLimit   uint64      `json:"rounds,omitempty"`
	Model        wire.Digest `json:"model_digest"`
	// Budget is nil without differential privacy.
	Budget    *differential.Budget   `json:"privacy_budget,omitempty"`
	Uncharged differential.Uncharged `json:"uncharged,omitzero"`
	// DueUnixMillis is the agreed time at which the next round is due, or 0 unless the study is active.
	DueUnixMillis int64 `json:"due_unix_millis,omitempty"`
	// IsAborting reports that the last round aborted, apart from those that ended early for a change.
	IsAborting bool `json:"aborting,omitempty"`
	// RoundSchedule is the result of Membership.ComputeRoundSchedule.
	RoundSchedule membership.Duration `json:"round_schedule"`
}

// StudyDetail is the part of an Overview that study 0 lacks.
type StudyDetail struct {
	Terms       *membership.Terms `json:"terms"`
	TermsDigest wire.Digest       `json:"terms_digest"`
	// Participations holds a value of StudySummary.Participation for each participant.
	Participations map[string]string `json:"participations"`
	// Consent is the hospital's latest, which may be for earlier terms.
	Consent membership.Consent `json:"consent,omitzero"`
	// SourceWorkstations is the hospital's choice in the study that the query evaluates, or whose lead has created it.
	SourceWorkstations []string `json:"source_workstations,omitempty"`
	// OverlappingCohorts names the other studies with privacy=cohort that have a workstation of a participant.
	OverlappingCohorts []string `json:"overlapping_cohorts,omitempty"`
}

// listParticipations returns a value of StudySummary.Participation for each participant of view.
func listParticipations(view *membership.Membership) map[string]string {
	participations := map[string]string{}
	for _, hospital := range view.ListParticipants() {
		switch consent, isFound := view.FindConsent(&hospital); {
		case !isFound:
			participations[hospital.Name] = ParticipationInvited
		case consent.HasLeft:
			participations[hospital.Name] = ParticipationLeft
		default:
			participations[hospital.Name] = ParticipationJoined
		}
	}
	return participations
}

// NewStudySummary describes the study of view to hospital, without ReleaseCount, Model, Budget and StudyWaiting.
func NewStudySummary(view *membership.Membership, hospital string) StudySummary {
	participations := listParticipations(view)
	summary := StudySummary{
		ID: view.GetID(), Name: view.GetName(), IsQuery: view.GetQuery() != nil, Privacy: view.Settings.GetPrivacy(),
		State: StudyActive, Participation: cmp.Or(participations[hospital], ParticipationNone),
		ParticipantCount: len(participations), RoundSchedule: membership.Duration(view.ComputeRoundSchedule()),
	}
	for _, participation := range participations {
		if participation == ParticipationJoined {
			summary.JoinedCount++
		}
	}
	if view.Terms != nil {
		summary.Lead = view.Terms.Lead
		summary.CollusionLimit = view.Terms.CollusionLimit
		summary.RoundLimit = view.Terms.RoundLimit
	}
	switch {
	case view.IsEnded:
		summary.State = StudyEnded
	case view.IsBudgetExhausted:
		summary.State = StudyOutOfBudget
	case view.IsTrainingPaused():
		summary.State = StudyPaused
	}
	return summary
}

// newStudyDetail returns nil for study 0.
func newStudyDetail(view *membership.Membership, hospital string) *StudyDetail {
	if view.Terms == nil {
		return nil
	}
	detail := &StudyDetail{
		Terms: view.Terms, TermsDigest: view.TermsDigest, Participations: listParticipations(view),
		Consent: view.Consents[hospital],
	}
	if query := view.GetQuery(); query != nil {
		if source := view.GetStudy(cmp.Or(view.LeadStudy, query.EvaluatedStudy)); source != nil {
			consent := source.Consents[hospital]
			detail.SourceWorkstations, _ = consent.GetChoice()
		}
	}
	isOfParticipant := map[string]bool{}
	for _, workstation := range view.Workstations {
		isOfParticipant[workstation.Name] = detail.Participations[workstation.Hospital] != ""
	}
	for _, other := range view.ListStudies() {
		cohort := membership.ParseCohort(other.Settings.Cohort)
		if other.GetID() != view.GetID() &&
			slices.ContainsFunc(cohort, func(name string) bool { return isOfParticipant[name] }) {
			detail.OverlappingCohorts = append(detail.OverlappingCohorts, other.GetName())
		}
	}
	return detail
}

func listJoinedWorkstations(view *membership.Membership) map[string][]string {
	isSuspended := map[string]bool{}
	for _, hospital := range view.Hospitals {
		isSuspended[hospital.Name] = hospital.IsSuspended
	}
	names := map[string][]string{}
	sizeBytes := 0
	hasJoinedWith := view.NewJoinedFilter()
	for index := range view.Workstations {
		if workstation := &view.Workstations[index]; !isSuspended[workstation.Hospital] && hasJoinedWith(workstation) {
			names[workstation.Hospital] = append(names[workstation.Hospital], workstation.Name)
			sizeBytes += len(workstation.Name)
		}
	}
	if sizeBytes > maxPlanEntryBytes {
		for hospital := range names {
			names[hospital] = nil
		}
	}
	return names
}
