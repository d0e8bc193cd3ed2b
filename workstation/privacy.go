package workstation

import (
	"cmp"
	"fmt"

	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
)

// checkClipping refuses a clipped update under membership.PrivacyCohort. Its factor would be a weight that changes
// between rounds, and other hospitals could move it with the model that they help to train.
func (round *Round) checkClipping(clipping model.Clipping) error {
	settings := &round.opening.Settings
	if settings.Privacy != membership.PrivacyCohort || min(clipping.Factor, clipping.StatisticsFactor) == 1 {
		return nil
	}
	return fmt.Errorf("privacy=cohort allows no clipping, but the update exceeds the limits: its norm is %.3g with "+
		"norm_limit=%g, and its statistics need the factor %.3g; train less, or propose a larger norm_limit or "+
		"statistics_limit", clipping.Norm, settings.NormLimit, clipping.StatisticsFactor)
}

// GetPrivacy returns the round's privacy policy: "exact", "cohort", or "undecided" after the upgrade of a ledger that
// added noise.
func (round *Round) GetPrivacy() string { return string(round.opening.Settings.GetPrivacy()) }

// CheckPrivacy returns why the round's policy keeps this workstation out, or nil. CheckIn then has OutcomeRefused and
// sends nothing. The usual reason is a policy that is weaker than the one that the hospital has accepted.
func (round *Round) CheckPrivacy() error {
	client := round.client
	source := submission.AcceptanceSource{Hospital: client.hospital, Founding: client.genesis.membership}
	return cmp.Or(client.trust.CheckAcceptance(round.opening, source), client.saveTrust())
}
