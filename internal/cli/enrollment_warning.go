package cli

import (
	"context"

	"github.com/spf13/cobra"

	"tavora.example/fedledger/internal/cli/founding"
	"tavora.example/fedledger/internal/cli/operator"
	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
)

// warnOfRefusedPolicy tells the operator, before anybody visits a new workstation, that it would refuse each round.
func warnOfRefusedPolicy(ctx context.Context, command *cobra.Command, client *operator.Client) error {
	hospital, overview, err := fetchOwnHospital(ctx, client)
	if err != nil {
		return err
	}
	genesis, verifier, err := founding.LoadTrust(client.Directory)
	if err != nil {
		return err
	}
	trust := submission.NewTrustFromVerifier(verifier, genesis.Membership.Hospitals)
	if err := checkNewWorkstation(trust, genesis, hospital, overview); err != nil {
		command.PrintErrf("warning: a new workstation refuses the rounds of study %q, because %v\n",
			membership.FoundingStudyName, err)
	}
	return nil
}

// checkNewWorkstation applies the rule of a workstation that knows only genesis and the hospital's current key.
func checkNewWorkstation(
	trust *submission.Trust, genesis *membership.Genesis, hospital *membership.Hospital, overview *governance.Overview,
) error {
	opening := &submission.Opening{}
	opening.Domain.Ledger = genesis.ComputeLedgerID()
	opening.Hospitals = overview.Hospitals
	opening.Settings = overview.Settings
	opening.Acceptances = membership.Acceptances{hospital.Name: overview.Acceptance}
	return trust.CheckAcceptance(opening, submission.AcceptanceSource{
		Hospital: hospital.Name, Founding: &genesis.Membership, ConfirmedKey: hospital.Key,
	})
}
