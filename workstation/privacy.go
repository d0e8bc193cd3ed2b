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
	"tavora.example/fedledger/internal/model"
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

// checkMetricReports refuses an update without each metric under membership.PrivacyCohort. The difference of two
// aggregates, of which only one has the workstation's report, would be its score.
func (round *Round) checkMetricReports(trained []byte) error {
	if round.opening.Settings.Privacy != membership.PrivacyCohort {
		return nil
	}
	names, err := model.ListUnreportedMetrics(trained, round.opening.Settings.ListMetrics())
	if len(names) > 0 {
		return fmt.Errorf("privacy=cohort needs each metric from each workstation, but %q is absent or NaN; report "+
			"a number, or propose metrics that every site can compute", names)
	}
	return err
}

// GetPrivacy returns the round's privacy policy: "exact", "cohort", "differential", or "undecided" after the upgrade of
// a ledger that added noise.
func (task *Task) GetPrivacy() string { return string(task.opening.Settings.GetPrivacy()) }

// CheckPrivacy returns why the round's policy keeps this workstation out, or nil. CheckIn then has OutcomeRefused and
// sends nothing. The usual reason is a policy that is weaker than the one that the hospital has accepted, or
// terms that it has not joined.
func (task *Task) CheckPrivacy() error { return task.privacyRefusal }
