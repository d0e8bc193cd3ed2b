package governance

import (
	"fmt"

	"tavora.example/fedledger/internal/membership"
)

// These limits hold across all studies, so that a snapshot fits one frame (journal/bug-snapshot-size.md).
const (
	// consentBytesPerQuota lets a hospital name each workstation in each retained study, with names of 30 bytes.
	consentBytesPerQuota = 8 << 10
	// nameHeadBytes precede a name in the encoding.
	nameHeadBytes = 2
	// maxTotalRetainedRounds leaves out study 0, and the queries with their one round.
	maxTotalRetainedRounds = 1 << 16
)

// checkConsentSizes admits each consent without names, so a hospital can always join with all its workstations.
func checkConsentSizes(members *membership.Membership, hospital *membership.Hospital, added *membership.Consent) error {
	sizeBytes := 0
	for _, study := range members.ListStudies() {
		consent := study.Consents[hospital.Name]
		names, _ := consent.GetChoice()
		if study.GetID() == added.Study {
			names = added.Workstations
		}
		for _, name := range names {
			sizeBytes += nameHeadBytes + len(name)
		}
	}
	if maxBytes := consentBytesPerQuota * hospital.Quota; sizeBytes > maxBytes && len(added.Workstations) > 0 {
		return fmt.Errorf("the consents of hospital %q would have %d bytes of workstation names, expected at most %d; "+
			"leave an ended study, or join with all workstations", hospital.Name, sizeBytes, maxBytes)
	}
	return nil
}

// checkRetainedRounds counts the study of view, which is new or revised, in place of its stored record.
func checkRetainedRounds(view *membership.Membership) error {
	if view.GetQuery() != nil {
		return nil
	}
	roundCount := view.Settings.RetainedRounds
	for _, study := range view.ListStudies()[1:] {
		if study.GetID() != view.GetID() && study.GetQuery() == nil {
			roundCount += study.Settings.RetainedRounds
		}
	}
	if roundCount > maxTotalRetainedRounds {
		return fmt.Errorf("the retained_rounds of all studies would sum to %d, expected at most %d; lower it, or "+
			"delete an ended study", roundCount, maxTotalRetainedRounds)
	}
	return nil
}
