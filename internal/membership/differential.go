package membership

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/secagg/layerproof"
)

const (
	defaultNoiseSurvivorFraction = 85 * differential.One / 100
	minNoiseSurvivorFraction     = differential.One / 10
)

// differentialNames lists the settings of PrivacyDifferential.
var differentialNames = []string{
	"privacy_unit", "clip_norm", "round_rho", "max_rho", "noise_survivor_fraction", "delta",
}

// IsDifferential reports the policy PrivacyDifferential.
func (settings *Settings) IsDifferential() bool { return settings.Privacy == PrivacyDifferential }

// HasEnoughNoise reports whether a release may be exempt from the rules for those without noise.
func (settings *Settings) HasEnoughNoise() bool {
	return settings.IsDifferential() && settings.RoundRho <= differential.MaxReleaseRho
}

// CheckQueryNoise refuses the settings of a query whose answer would be nearly exact, but exempt from the rules for
// exact ones. It tests MaxRho, which the terms fix.
func (settings *Settings) CheckQueryNoise() error {
	if settings.MaxRho <= differential.MaxReleaseRho {
		return nil
	}
	return fmt.Errorf("the query has max_rho=%v, expected at most %v (epsilon 4.7 at delta 1e-5), because less noise "+
		"would not hide one patient; lower epsilon, or use privacy=exact", settings.MaxRho, differential.MaxReleaseRho)
}

// CheckLeadQueryRho limits the max_rho of a lead's query, after those that have cost spentRho together. settings are
// those of the lead's study. Repeated answers can be averaged, so their sum has the limit of one release.
func (settings *Settings) CheckLeadQueryRho(queryRho, spentRho differential.Decimal) error {
	switch {
	case settings.IsDifferential() && queryRho > settings.MaxRho:
		return fmt.Errorf("the query has max_rho=%v, expected at most the %v of the study without a quorum; lower "+
			"epsilon", queryRho, settings.MaxRho)
	case spentRho+queryRho > differential.MaxReleaseRho:
		return fmt.Errorf("the lead's queries would have max_rho=%v together, expected at most %v without a quorum",
			spentRho+queryRho, differential.MaxReleaseRho)
	}
	return nil
}

// GetDelta returns Delta or its default.
func (settings *Settings) GetDelta() float64 {
	return cmp.Or(settings.Delta, differential.DefaultDelta)
}

func (settings *Settings) getNoiseSurvivorFraction() differential.Decimal {
	return cmp.Or(settings.NoiseSurvivorFraction, defaultNoiseSurvivorFraction)
}

// GetBudget returns the budget after releases that have cost spentRho, or nil under another policy.
func (settings *Settings) GetBudget(spentRho differential.Decimal) *differential.Budget {
	if !settings.IsDifferential() {
		return nil
	}
	return &differential.Budget{
		Unit: settings.PrivacyUnit, RoundRho: settings.RoundRho, MaxRho: settings.MaxRho, SpentRho: spentRho,
	}
}

// IsBudgetExhaustedAt returns Study.IsBudgetExhausted after releases that have cost spentRho.
func (settings *Settings) IsBudgetExhaustedAt(spentRho differential.Decimal) bool {
	return settings.IsDifferential() && settings.GetBudget(spentRho).CountRemainingRounds() == 0
}

func (settings *Settings) clearDifferential() {
	settings.ClipNorm = 0
	settings.RoundRho = 0
	settings.MaxRho = 0
	settings.NoiseSurvivorFraction = 0
	settings.Delta = 0
}

// checkDifferentialValues requires that values state all or none of a Policy, because its approvers sign that.
func (settings *Settings) checkDifferentialValues(values map[string]string) error {
	unit, hasUnit := values["privacy_unit"]
	_, hasMaxRho := values["max_rho"]
	switch isChosen := Privacy(values["privacy"]) == PrivacyDifferential; {
	case hasUnit != isChosen || hasMaxRho != isChosen:
		return errors.New("privacy=differential, privacy_unit (patient or workstation) and either epsilon or max_rho " +
			"must be set together")
	case hasUnit && settings.PrivacyUnit != "" && differential.Unit(unit) != settings.PrivacyUnit:
		return fmt.Errorf("privacy_unit is %q, expected %s as before, because the budgets of two units do not add up",
			unit, settings.PrivacyUnit)
	}
	return nil
}

func (settings *Settings) validateDifferential() error {
	cleared := *settings
	cleared.clearDifferential()
	switch {
	case !settings.IsDifferential() && cleared != *settings:
		return fmt.Errorf("one of %q is set with privacy=%s, expected privacy=differential",
			differentialNames[1:], settings.Privacy)
	case !settings.IsDifferential() && settings.PrivacyUnit == "":
		return nil
	case !settings.IsDifferential():
		return settings.PrivacyUnit.Validate()
	case settings.NormLimit != 0:
		return errors.New("privacy=differential needs norm_limit=0, because clip_norm replaces it")
	case settings.Metrics != "":
		return errors.New("privacy=differential needs an empty setting metrics, because the noise does not cover them")
	case settings.UpdateBits == PackedUpdateBits:
		return errors.New("privacy=differential needs update_bits=31, because the noise does not fit 15 bits")
	case settings.ClipNorm == 0:
		return fmt.Errorf("privacy=differential requires clip_norm, the largest norm of the step of one %s",
			settings.PrivacyUnit)
	case settings.RoundRho == 0:
		return errors.New("privacy=differential requires rounds or round_rho")
	}
	return errors.Join(
		settings.PrivacyUnit.Validate(),
		checkRange("clip_norm", settings.ClipNorm, model.MinNormLimit, model.MaxNormLimit),
		checkRange("max_rho", settings.MaxRho, settings.RoundRho, differential.MaxRho),
		checkRange("noise_survivor_fraction", settings.getNoiseSurvivorFraction(), minNoiseSurvivorFraction,
			differential.One),
		checkRange("delta", settings.GetDelta(), differential.MinDelta, differential.MaxDelta),
	)
}

func (study *Study) checkPatientTensors() error {
	if !study.Settings.IsDifferential() || study.Settings.PrivacyUnit != differential.Patient {
		return nil
	}
	if layers := study.Manifest.ListStatistics(); len(layers) > 0 {
		return fmt.Errorf("privacy_unit=patient cannot average tensor %q, because normalization statistics mix the "+
			"patients; keep it, or use GroupNorm", study.Manifest.Tensors[layers[0].VarianceIndex].Name)
	}
	return nil
}

// NewCalibration returns that of a round that expects the noise of honestHospitalCount hospitals.
func (study *Study) NewCalibration(honestHospitalCount int) differential.Calibration {
	return differential.Calibration{
		ParameterCount: study.Manifest.CountParameters(), RoundRho: study.Settings.RoundRho,
		Coverage:       study.Settings.getNoiseSurvivorFraction() * differential.Decimal(max(1, honestHospitalCount)),
		UnitsPerWeight: study.Manifest.MaxRowCount,
	}
}

// GetNoiseLimits returns the limits under which no sum wraps around the field, and no hospital needs a further batch.
func GetNoiseLimits(hasTwoLayers bool) differential.BudgetLimits {
	limits := differential.BudgetLimits{Total: field.Modulus / 2}
	if hasTwoLayers {
		limits.Batch = layerproof.MaxBatchBudget
		limits.BatchSize = MaxBatchSize
	}
	return limits
}

// checkNoiseFits refuses a change after which a round of all enrolled workstations would abort with any weights. It
// assumes two mask layers, which the ledger turns on by itself.
func (membership *Membership) checkNoiseFits(previous *Membership) error {
	settings := &membership.Settings
	if !settings.IsDifferential() {
		return nil
	}
	participants := membership.ListParticipants()
	weights := make([][]uint64, len(participants))
	for _, workstation := range membership.Workstations {
		if hospital := FindHospital(participants, workstation.Hospital); hospital >= 0 && !workstation.IsRevoked {
			weights[hospital] = append(weights[hospital], 1)
		}
	}
	weights = slices.DeleteFunc(weights, func(hospital []uint64) bool { return len(hospital) == 0 })
	honestCount := len(weights) - membership.GetCollusionLimit()
	calibration := membership.NewCalibration(honestCount)
	if previous != nil && previous.NewCalibration(honestCount) == calibration {
		return nil // Enrollments need no vote, and must not block unrelated proposals.
	}
	_, err := calibration.FindClipScale(weights, GetNoiseLimits(true))
	return err
}
