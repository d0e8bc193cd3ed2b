package governance

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire"
)

// checkConsent returns the reason why hospital cannot join or leave with consent, or nil.
func (executor *Executor) checkConsent(hospital *membership.Hospital, consent *membership.Consent) error {
	view, err := selectStudy(executor.next, consent.Study)
	if err != nil {
		return err
	}
	switch previous := view.Consents[hospital.Name]; {
	case !slices.Contains(view.Terms.Participants, hospital.Name):
		return fmt.Errorf("the terms of study %q do not name hospital %q", view.GetName(), hospital.Name)
	case consent.Key != hospital.Key || !consent.Verify(executor.studies.Ledger):
		return fmt.Errorf("the consent is not signed for this ledger by the hospital's key %v", hospital.Key)
	case consent.Key == previous.Key && consent.Signature != previous.Signature &&
		consent.Sequence <= previous.Sequence:
		return fmt.Errorf("the consent has sequence %d, expected more than %d", consent.Sequence, previous.Sequence)
	case consent.HasLeft:
		return nil
	// A new key or new terms void a consent, and only another one restores the access to an ended study's models.
	case view.IsEnded && (previous.Terms == wire.Digest{} || previous.HasLeft):
		return fmt.Errorf("study %q has ended%s", view.GetName(), strings.TrimSuffix(": "+view.EndReason, ": "))
	case consent.Terms != view.TermsDigest:
		return fmt.Errorf("the terms of study %q have digest %v, expected %v; read them again",
			view.GetName(), view.TermsDigest, consent.Terms)
	}
	if query := view.GetQuery(); query != nil && query.EvaluatedModel != (wire.Digest{}) {
		if err := checkEvaluators(view.SelectStudy(query.EvaluatedStudy), hospital.Name, consent); err != nil {
			return err
		}
	}
	return cmp.Or(executor.checkChosenWorkstations(view, hospital.Name, consent),
		executor.checkOverlap(view, hospital.Name), executor.checkCompetingQueries(view, hospital.Name),
		checkConsentSizes(view, hospital, consent))
}

// checkEvaluators requires that each workstation of consent, which joins a query, may read the models of source. That
// is nil if it is deleted, which newDeletedStudy allows only once the query has ended and serves no evaluated model.
func checkEvaluators(source *membership.Membership, hospital string, consent *membership.Consent) error {
	if source == nil {
		return nil
	}
	readers := source.Consents[hospital].Workstations
	isReader := (&membership.Consent{Workstations: readers}).NewWorkstationFilter()
	isOutsider := func(name string) bool { return !isReader(name) }
	switch {
	case !source.HasJoined(hospital):
		return fmt.Errorf("the query evaluates a model of study %q, which hospital %q has not joined",
			source.GetName(), hospital)
	case len(readers) > 0 && (len(consent.Workstations) == 0 || slices.ContainsFunc(consent.Workstations, isOutsider)):
		return fmt.Errorf("the query evaluates a model of study %q, which hospital %q has joined only with %q; name "+
			"workstations among those", source.GetName(), hospital, readers)
	}
	return nil
}

func (executor *Executor) checkChosenWorkstations(
	view *membership.Membership, hospital string, consent *membership.Consent,
) error {
	executor.openDraft()
	cohort := view.ListCohort()
	isEnrolled := map[string]bool{}
	isIncluded := consent.NewWorkstationFilter()
	for _, id := range executor.draft.idsByHospital[hospital] {
		workstation := &executor.draft.members.Workstations[id]
		isEnrolled[workstation.Name] = !workstation.IsRevoked
		_, isInCohort := slices.BinarySearch(cohort, workstation.Name)
		if isInCohort && !isIncluded(workstation.Name) {
			return fmt.Errorf("the consent omits workstation %q, without which no round of the cohort is published",
				workstation.Name)
		}
	}
	for _, name := range consent.Workstations {
		if !isEnrolled[name] {
			return fmt.Errorf("hospital %q has no enrolled workstation %q", hospital, name)
		}
	}
	return nil
}

// recordConsent takes effect when the round ends, except that leaving also applies to its roster.
func (executor *Executor) recordConsent(
	hospital *membership.Hospital, consent *membership.Consent,
) (entry any, err error) {
	if err := executor.checkConsent(hospital, consent); err != nil {
		return nil, err
	}
	study := *executor.next.GetStudy(consent.Study)
	previous := study.Consents[hospital.Name]
	if previous.Signature == consent.Signature {
		return nil, nil
	}
	stored := *consent
	if !executor.isBeforeProtocol6 {
		stored.History = consent.ComputeHistory(&previous)
		stored.History.IsByLaterKey = consent.Key != cmp.Or(executor.next.FirstKeys[hospital.Name], consent.Key)
	}
	if study.IsEnded && stored.History.Choice != nil {
		// No join can follow, and the names would count in checkConsentSizes.
		stored.History.Choice = &membership.WorkstationChoice{}
	}
	executor.storeConsent(study, hospital.Name, stored)
	return auditlog.Consent{
		Header: executor.newHeader(auditlog.TypeConsent), Hospital: hospital.Name, Consent: *consent,
	}, nil
}

// isConsentKept reports whether the consent of hospital outlasts new terms of view. That of a former participant keeps
// its choice of workstations for a return.
func (executor *Executor) isConsentKept(view *membership.Membership, hospital string, consent membership.Consent) bool {
	if slices.Contains(view.Terms.Participants, hospital) {
		return true
	}
	names, isKnown := consent.GetChoice()
	return !executor.isBeforeProtocol6 && membership.FindHospital(view.Hospitals, hospital) >= 0 &&
		(len(names) > 0 || !isKnown || consent.History.HasAddedWorkstations)
}

// countRestoredKeys precedes the commit of enrollments. One that ends the revocation of a key, or gives it another
// name, can bring back an excluded workstation, and so widens each consent of hospital.
func (executor *Executor) countRestoredKeys(hospital string, enrollments []Enrollment) {
	if executor.isBeforeProtocol6 || !executor.restoresKey(hospital, enrollments) {
		return
	}
	for _, stored := range executor.draft.members.ListStudies() {
		if consent, isFound := stored.Consents[hospital]; isFound && !stored.IsEnded {
			consent.History.WideningCount++
			executor.storeConsent(*stored, hospital, consent)
		}
	}
}

func (executor *Executor) restoresKey(hospital string, enrollments []Enrollment) bool {
	if len(enrollments) == 0 {
		return false
	}
	replaced := executor.state.ReplacedKeys[hospital]
	isKnown := map[[keyPrefixBytes]byte]bool{}
	for prefix := range slices.Chunk(replaced.Prefixes, keyPrefixBytes) {
		isKnown[[keyPrefixBytes]byte(prefix)] = true
	}
	activeKeys := map[string]identity.PublicKey{}
	for _, id := range executor.draft.idsByHospital[hospital] {
		workstation := &executor.draft.members.Workstations[id]
		isKnown[[keyPrefixBytes]byte(workstation.Key[:])] = true
		if !workstation.IsRevoked {
			activeKeys[workstation.Name] = workstation.Key
		}
	}
	return slices.ContainsFunc(enrollments, func(enrollment Enrollment) bool {
		return activeKeys[enrollment.Name] != enrollment.Key &&
			(replaced.IsTruncated || isKnown[[keyPrefixBytes]byte(enrollment.Key[:])])
	})
}

// storeConsent gives the next membership study with the consent of hospital.
func (executor *Executor) storeConsent(study membership.Study, hospital string, consent membership.Consent) {
	consents := map[string]membership.Consent{}
	maps.Copy(consents, study.Consents)
	consents[hospital] = consent
	study.Consents = consents
	executor.openDraft()
	executor.draft.members.PutStudy(study)
	executor.next = executor.draft.members
}
