package audit

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
)

// createStudy adds the study that change creates, with the next ID. Its study entry follows.
func (state *ledgerState) createStudy(change *governance.Change) error {
	if change.Plan == nil {
		return errors.New("the new study has no plan")
	}
	if _, err := state.findStudy(change.Plan.Name); err == nil {
		return fmt.Errorf("the name of study %q is reused", change.Plan.Name)
	}
	id := membership.StudyID(len(state.Studies))
	settings := membership.GetDefaultSettings(membership.PrivacyUndecided)
	study := newStudyState(settings, change.Configuration, change.Model)
	study.Approved = membership.Terms{Study: id, Plan: *change.Plan, Manifest: change.ManifestDigest}
	state.Studies[id] = study
	state.Replacement = modelReplacement{Model: state.getCurrentModel(id)}
	err := cmp.Or(change.Plan.Validate(), state.changeSettings(study, change.Settings))
	if err == nil && change.Plan.Query != nil && state.RoundProtocol >= firstNoiseLimitProtocol {
		return study.Settings.CheckQueryNoise()
	}
	return err
}

// setPlan forgets the consents of those that plan no longer names, as the ledger does.
func (study *studyState) setPlan(plan *membership.Plan) error {
	if plan == nil || plan.Name != study.Approved.Name || plan.Query != nil || study.Approved.Query != nil {
		return fmt.Errorf("the new terms of study %q are absent, have another name, or concern a query",
			study.getName())
	}
	study.Approved.Plan = *plan
	maps.DeleteFunc(study.Consents, func(name string, _ membership.Consent) bool {
		return !slices.Contains(plan.Participants, name)
	})
	return plan.Validate()
}

// recordTerms requires that a study entry follows from the applied changes.
func (state *ledgerState) recordTerms(record *auditlog.Study) error {
	study := state.Studies[record.Study]
	switch {
	case study == nil || record.Study == 0:
		return fmt.Errorf("study %d has terms, but no applied change has created it", record.Study)
	case record.IsDeleted:
		return nil
	case record.Terms == nil || record.Terms.ComputeDigest(state.Domain.Ledger) != record.TermsDigest:
		return fmt.Errorf("the terms of study %d do not have the digest %v", record.Study, record.TermsDigest)
	case record.TermsDigest != study.TermsDigest && record.Terms.Version <= study.Terms.Version:
		return fmt.Errorf("the new terms of study %d have version %d, expected more than %d",
			record.Study, record.Terms.Version, study.Terms.Version)
	case record.ModelDigest != study.Model:
		return fmt.Errorf("study %d has the model %v, expected %v", record.Study, record.ModelDigest, study.Model)
	}
	state.resolveCohort(record.Study, record.Terms.Policy)
	if state.Protocol >= firstNamedChangeProtocol && !record.IsEnded {
		study.Approved.CollusionLimit = min(study.Approved.CollusionLimit, getFaultLimit(state.Hospitals))
	}
	study.Terms = *record.Terms
	study.TermsDigest = record.TermsDigest
	study.IsEnded = study.IsEnded || record.IsEnded
	return study.checkTerms()
}

// checkCollusionLimit requires that the ledger has lowered the limit of the round's study if f has fallen below it.
func (state *ledgerState) checkCollusionLimit() error {
	terms := &state.getRoundStudy().Terms
	if faultLimit := getFaultLimit(state.RoundHospitals); terms.CollusionLimit > faultLimit &&
		state.RoundProtocol >= firstNamedChangeProtocol {
		return fmt.Errorf("study %q has collusion_limit=%d, expected at most f=%d",
			terms.Name, terms.CollusionLimit, faultLimit)
	}
	return nil
}

// checkTerms requires that the terms to which hospitals consent are those of the applied changes.
func (study *studyState) checkTerms() error {
	if study.Approved.Study == 0 {
		return nil
	}
	expected := study.Approved
	expected.Version = study.Terms.Version
	expected.EvaluatedSizeBytes = study.Terms.EvaluatedSizeBytes
	if settings := &study.Settings; settings.Privacy != membership.PrivacyCohort || settings.Cohort != "" {
		expected.Policy = settings.GetPolicy()
	}
	stated, approved := auditlog.FormatEntry(study.Terms), auditlog.FormatEntry(expected)
	if !bytes.Equal(stated, approved) || expected.Policy.Privacy != study.Settings.Privacy {
		return fmt.Errorf("study %d has the terms %s, but the approved ones are %s with privacy=%s",
			expected.Study, stated, approved, study.Settings.Privacy)
	}
	return nil
}

// recordConsent requires the hospital's own signature, so not even a quorum can join a study for it.
func (state *ledgerState) recordConsent(record *auditlog.Consent) error {
	consent := record.Consent
	study := state.Studies[consent.Study]
	if study == nil || !slices.Contains(study.Terms.Participants, record.Hospital) {
		return fmt.Errorf("hospital %q joins or leaves study %d, whose terms do not name it",
			record.Hospital, consent.Study)
	}
	switch previous := study.Consents[record.Hospital]; {
	case consent.Key != state.getHospitalKey(state.Hospitals, record.Hospital) || !consent.Verify(state.Domain.Ledger):
		return fmt.Errorf("the consent is not signed by the key of hospital %q", record.Hospital)
	case consent.Key == previous.Key && consent.Sequence <= previous.Sequence:
		return fmt.Errorf("the consent of hospital %q has sequence %d, expected more than %d",
			record.Hospital, consent.Sequence, previous.Sequence)
	}
	study.Consents[record.Hospital] = consent
	if consent.HasLeft && consent.Study == state.RoundStudy && state.Stage == stageCheckIn {
		delete(state.Credits.Consents, record.Hospital) // Leaving applies from the next roster.
	}
	return nil
}

func (state *ledgerState) getHospitalKey(hospitals map[string]auditlog.Hospital, name string) identity.PublicKey {
	founders := state.founding.Hospitals
	key := hospitals[name].Key
	if index := membership.FindHospital(founders, name); index >= 0 {
		return cmp.Or(key, founders[index].Key)
	}
	return key
}

// hasJoined reports whether the current key of hospital has joined the current terms of study.
func (state *ledgerState) hasJoined(study *studyState, hospital string) bool {
	consent, isFound := study.Consents[hospital]
	return isFound && !consent.HasLeft && consent.Terms == study.TermsDigest &&
		consent.Key == state.getHospitalKey(state.Hospitals, hospital)
}
