package workstation

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/query"
)

// privacyRules decides under which policies a client checks in.
type privacyRules struct {
	source     submission.AcceptanceSource
	allowed    []string
	accountant *submission.Accountant
	lastMasked *atomic.Pointer[maskedRound]
}

func newPrivacyRules(config Config, hospital string) (rules privacyRules, err error) {
	rules.source = submission.AcceptanceSource{Hospital: hospital, Founding: config.Genesis.membership}
	rules.lastMasked = new(atomic.Pointer[maskedRound])
	rules.allowed = slices.Clone(config.AllowedPrivacy)
	for _, name := range rules.allowed {
		if err := membership.Privacy(name).CheckIsChoice(); err != nil {
			return rules, fmt.Errorf("allowed_privacy: %w", err)
		}
	}
	if config.HospitalKey != "" {
		rules.source.ConfirmedKey, err = identity.ParsePublicKey(config.HospitalKey)
		if err != nil {
			return rules, fmt.Errorf("hospital_key: %w", err)
		}
	}
	if config.Accountant != nil {
		rules.accountant = config.Accountant.accounts
		return rules, nil
	}
	rules.accountant, err = submission.NewAccountant(submission.Accounting{})
	return rules, err
}

// checkPrivacy returns the result of Round.CheckPrivacy for the workstation with name.
func (client *Client) checkPrivacy(opening *submission.Opening, name string) error {
	source := client.privacy.source
	source.Workstation = name
	if err := client.trust.CheckAcceptance(opening, source); err != nil {
		return err
	}
	if terms := opening.Terms; terms != nil && terms.Query != nil {
		_, err := query.DecodeWithManifest(terms.Query.Definition, terms.Manifest)
		if err := cmp.Or(err, opening.Settings.CheckQueryNoise()); err != nil {
			return err
		}
	}
	privacy := string(opening.Settings.GetPrivacy())
	isNearlyExact := opening.Settings.IsDifferential() && !opening.Settings.HasEnoughNoise()
	switch allowed := client.privacy.allowed; {
	case len(allowed) > 0 && !slices.Contains(allowed, privacy):
		return fmt.Errorf("the ledger has privacy=%s, but this workstation's allowed_privacy is %q", privacy, allowed)
	case len(allowed) > 0 && !slices.Contains(allowed, string(membership.PrivacyExact)) &&
		isNearlyExact && !client.privacy.accountant.HasLimit():
		return fmt.Errorf("the ledger has round_rho=%v, and above %v a round is nearly exact, but this workstation's "+
			"allowed_privacy is %q; set max_epsilon to state the budget that it accepts",
			opening.Settings.RoundRho, differential.MaxReleaseRho, allowed)
	case !opening.GetMembership().NewCohortFilter()(name):
		return fmt.Errorf("the ledger has privacy=cohort, and workstation %q is not in the cohort", name)
	}
	return client.privacy.accountant.CheckRound(opening)
}

// maskedRound is a round for which the client has masked an update with weight.
type maskedRound struct {
	opening *submission.Opening
	weight  uint64
}

// recordRelease follows each verified result.
func (client *Client) recordRelease(result *auditlog.RoundResult) {
	masked := client.privacy.lastMasked.Load()
	if masked == nil || masked.opening.Domain.Round != result.Round || result.Outcome == auditlog.OutcomeAborted {
		return
	}
	if err := client.privacy.accountant.RecordRelease(masked.opening, masked.weight); err != nil {
		client.logger.Warn("the release is recorded only in memory", "round", result.Round, "error", err)
	}
}

// GetPrivacy returns the round's privacy policy: "exact", "cohort", "differential", or "undecided" after the upgrade of
// a ledger that added noise.
func (task *Task) GetPrivacy() string { return string(task.opening.Settings.GetPrivacy()) }

// CheckPrivacy returns why the round's policy keeps this workstation out, or nil. CheckIn then has OutcomeRefused and
// sends nothing. The usual reason is a policy that is weaker than the one that the hospital has accepted, or
// terms that it has not joined.
func (task *Task) CheckPrivacy() error { return task.privacyRefusal }
