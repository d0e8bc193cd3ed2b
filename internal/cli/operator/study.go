package operator

import (
	"cmp"
	"context"
	"fmt"

	"tavora.example/fedledger/internal/cli/founding"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
)

// SelectStudy makes the later overviews describe the study with name.
func (client *Client) SelectStudy(ctx context.Context, name string) error {
	client.study = 0
	client.studyName = ""
	if name == membership.FoundingStudyName {
		return nil
	}
	overview, err := client.GetOverview(ctx)
	if err != nil {
		return err
	}
	var names []string
	for _, summary := range overview.Studies {
		if summary.Name == name {
			client.study = summary.ID
			client.studyName = name
			return nil
		}
		names = append(names, summary.Name)
	}
	return fmt.Errorf("study %q does not exist, expected one of %q; a proposed one exists once its proposal is applied",
		name, names)
}

// SelectGovernedStudy selects a study that has terms, and returns its overview.
func (client *Client) SelectGovernedStudy(ctx context.Context, name string) (*governance.Overview, error) {
	if name == membership.FoundingStudyName {
		return nil, fmt.Errorf("study %q belongs to the whole consortium, and has no terms or lead; use "+
			"'fedledger governance show' and 'propose'", name)
	}
	if err := client.SelectStudy(ctx, name); err != nil {
		return nil, err
	}
	return client.GetOverview(ctx)
}

// GetStudyID returns the selected study, which is 0 until SelectStudy.
func (client *Client) GetStudyID() membership.StudyID { return client.study }

// GetStudyName returns the name of the selected study.
func (client *Client) GetStudyName() string {
	return cmp.Or(client.studyName, membership.FoundingStudyName)
}

// GetChosenWorkstations returns the Consent.Workstations that add none to the hospital's own last choice for study
// or, before the first, for the study from which that query comes.
func (client *Client) GetChosenWorkstations(study *governance.StudyDetail) ([]string, error) {
	const remedy = "expected --workstations NAMES or --all-workstations"
	previous := &study.Consent
	names, isKnown := previous.GetChoice()
	switch {
	case previous.Key == identity.PublicKey{} || previous.History.IsDeclined:
		return study.SourceWorkstations, nil
	case !isKnown:
		return nil, fmt.Errorf("the ledger has not kept with which workstations the hospital had joined study %q "+
			"before it left; %s", study.Terms.Name, remedy)
	case previous.History.HasAddedWorkstations && previous.Key != client.dialer.Key.GetPublicKey():
		return nil, fmt.Errorf("workstations were added to study %q, and another key of the hospital has signed the "+
			"last consent; %s", study.Terms.Name, remedy)
	}
	return names, nil
}

// SubmitConsent completes consent for the terms of study, signs it and waits until the ledger has executed it.
func (client *Client) SubmitConsent(
	ctx context.Context, study *governance.StudyDetail, consent membership.Consent,
) (*governance.Outcome, error) {
	genesis, _, err := founding.LoadTrust(client.Directory)
	if err != nil {
		return nil, err
	}
	ledger := genesis.ComputeLedgerID()
	consent.Study = study.Terms.Study
	// The digest is that of the terms that the operator is shown, whatever the validators state.
	consent.Terms = study.Terms.ComputeDigest(ledger)
	consent.Sequence = client.getNextSequence(study.Consent.Key, study.Consent.Sequence)
	consent.Sign(client.dialer.Key, ledger)
	return client.SubmitAction(ctx, &governance.Action{Consent: &consent}, nil)
}

// WaitUntilJoined waits for the end of round, and fails if that has voided the consent to the selected study.
func (client *Client) WaitUntilJoined(ctx context.Context, round uint64) error {
	for {
		if err := client.WaitForRoundEnd(ctx, round); err != nil {
			return err
		}
		switch overview, err := client.GetOverview(ctx); {
		case err != nil:
			return err
		case overview.Round <= round: // The validators that answer a member may be behind its gateway.
		case overview.Study.Consent.Terms != overview.Study.TermsDigest:
			return fmt.Errorf("a change of the terms has voided the consent; read 'fedledger study show %s', and join "+
				"again", client.studyName)
		default:
			return nil
		}
	}
}
