package submission

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// VerifyTask verifies the answer to protocol.GetTask for the study with name, and returns the index of its entry. A
// task lists no hospitals, so the result has those of latest, which is the opening of any round.
func (trust *Trust) VerifyTask(
	response *protocol.Response, name string, latest *Opening,
) (task *Opening, entryIndex int64, err error) {
	entry, err := verifyEntry[auditlog.Task](trust, response, auditlog.TypeTask)
	if err != nil {
		return nil, 0, err
	}
	content, err := decodeCertified[protocol.Opening]("task", response.Task, entry.TaskDigest)
	if err != nil {
		return nil, 0, err
	}
	task = &Opening{Opening: *content, Digest: entry.TaskDigest}
	if !task.IsOfStudy(name) {
		return nil, 0, fmt.Errorf("the task is of study %d, expected that of %q", entry.Study, name)
	}
	task.Hospitals = latest.Hospitals
	entryIndex, _, err = response.Proof.VerifyInclusion()
	return task, entryIndex, err
}

// IsOfStudy reports whether opening is that of a round or a task of the study with name.
func (opening *Opening) IsOfStudy(name string) bool {
	return !opening.IsPublic && opening.getStudyName() == name
}

func (opening *Opening) getStudyName() string {
	return (&membership.Study{Terms: opening.Terms}).GetName()
}

// GetTaskNumber returns the round's number if the ledger has no task for it. It is 0 for a task that no round trains.
func (opening *Opening) GetTaskNumber() uint64 { return cmp.Or(opening.Task, opening.Domain.Round) }

// IsSameTask reports whether a result that was trained for one of the two is valid for the other. The ledger gives a
// changed task a new number, and seals the roster of at most one round with each number.
func (opening *Opening) IsSameTask(other *Opening) bool {
	return opening.GetStudyID() == other.GetStudyID() && opening.GetTaskNumber() == other.GetTaskNumber() &&
		opening.Model == other.Model
}

// joinedConsent identifies the consents that are equal or narrower, whichever key has signed them.
type joinedConsent struct {
	terms         wire.Digest
	wideningCount uint64
}

// checkConsentLocked is CheckAcceptance for a study with terms. A quorum can certify any terms and replace the
// hospital's key, so any key but the confirmed one, or else the pinned one, can only renew the consent that this gave.
// The workstation cannot read a study after a departure, so only the ledger's count shows that one has been undone.
func (trust *Trust) checkConsentLocked(opening *Opening, source AcceptanceSource) error {
	terms := opening.Terms
	consent := opening.Consents[source.Hospital]
	ledger := opening.Domain.Ledger
	manifestDigest := wire.HashBytes(wire.Encode(&opening.Manifest))
	joined := joinedConsent{consent.Terms, consent.History.WideningCount}
	// The pin of a later hospital's workstation is from its first opening, which may follow a replacement.
	isKnownKey := consent.Key == cmp.Or(source.ConfirmedKey, trust.hospitalKey) &&
		(consent.Key == source.ConfirmedKey || !consent.History.IsByLaterKey)
	switch {
	case consent.HasLeft || consent.Terms != terms.ComputeDigest(ledger) || !consent.Verify(ledger):
		return fmt.Errorf("hospital %q has not joined the current terms of study %q; its operator can run "+
			"'fedledger study join %[2]s'", source.Hospital, terms.Name)
	case !isKnownKey && joined != trust.joined:
		return fmt.Errorf("study %q is joined by %s", terms.Name, describeUnknownKey(consent.Key, source.Hospital))
	case !consent.IncludesWorkstation(source.Workstation):
		return fmt.Errorf("hospital %q has joined study %q without workstation %q",
			source.Hospital, terms.Name, source.Workstation)
	case opening.Settings.GetPolicy() != terms.Policy || manifestDigest != terms.Manifest:
		return fmt.Errorf("the policy or the model's tensors differ from the terms of study %q", terms.Name)
	}
	if trust.joined != joined {
		trust.joined = joined
		trust.revision++
	}
	if obstacle := opening.GetMembership().DescribePrivacyObstacle(source.Hospital); obstacle != "" {
		return errors.New(obstacle)
	}
	return nil
}

// validateRosterTerms requires that the workstation's only cover is the hospitals to which its own has consented.
func validateRosterTerms(roster *protocol.Roster, opening *Opening) error {
	terms := opening.Terms
	if terms == nil {
		return nil
	}
	if roster.CollusionLimit != terms.CollusionLimit {
		return fmt.Errorf("the roster has collusion_limit=%d, expected %d", roster.CollusionLimit, terms.CollusionLimit)
	}
	isChecked := make([]bool, len(opening.Hospitals))
	for _, member := range roster.Members {
		name := opening.Hospitals[member.Hospital].Name
		if !isChecked[member.Hospital] && !slices.Contains(terms.Participants, name) {
			return fmt.Errorf("the roster lists hospital %q, expected only participants of study %q", name, terms.Name)
		}
		isChecked[member.Hospital] = true
	}
	return nil
}
