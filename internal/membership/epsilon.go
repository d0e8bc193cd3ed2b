package membership

import (
	"cmp"
	"errors"
	"fmt"
	"maps"

	"tavora.example/fedledger/internal/differential"
)

// ExpandBudget returns values with max_rho in place of epsilon, and round_rho in place of rounds. epsilon includes
// spentRho, and the rounds share the rest. A part of the Policy that values omit stays as in settings. The conversion
// uses floats, so commands run it and the ledger does not.
func (settings *Settings) ExpandBudget(
	values map[string]string, spentRho differential.Decimal,
) (map[string]string, error) {
	values = maps.Clone(values)
	if err := settings.expandEpsilon(values); err != nil {
		return nil, err
	}
	isRestated := values["privacy"] == "" && values["max_rho"]+values["privacy_unit"] != ""
	if settings.IsDifferential() && (isRestated || Privacy(values["privacy"]) == PrivacyDifferential) {
		values["privacy"] = string(PrivacyDifferential)
		values["privacy_unit"] = cmp.Or(values["privacy_unit"], string(settings.PrivacyUnit))
		values["max_rho"] = cmp.Or(values["max_rho"], settings.MaxRho.String())
	}
	text, hasRounds := values["rounds"]
	if !hasRounds {
		return values, nil
	}
	var roundCount int
	var maxRho differential.Decimal
	switch {
	case !parseSetting(&roundCount, text) || roundCount < 1 || values["round_rho"] != "":
		return nil, fmt.Errorf("rounds is %q, expected a positive integer, without round_rho", text)
	case !parseSetting(&maxRho, cmp.Or(values["max_rho"], settings.MaxRho.String())) || maxRho == 0:
		return nil, errors.New("rounds needs privacy=differential, and epsilon or a valid max_rho")
	case maxRho < spentRho+differential.Decimal(roundCount):
		return nil, fmt.Errorf("max_rho=%v leaves nothing for %d rounds, because %v is spent; epsilon is the total of "+
			"all rounds, past ones included", maxRho, roundCount, spentRho)
	}
	delete(values, "rounds")
	values["round_rho"] = ((maxRho - spentRho) / differential.Decimal(roundCount)).String()
	return values, nil
}

func (settings *Settings) expandEpsilon(values map[string]string) error {
	text, isSet := values["epsilon"]
	if !isSet {
		return nil
	}
	var epsilon, delta float64
	if !parseSetting(&epsilon, text) || epsilon <= 0 || values["max_rho"] != "" {
		return fmt.Errorf("epsilon is %q, expected a positive number, without max_rho", text)
	}
	if !parseSetting(&delta, cmp.Or(values["delta"], fmt.Sprint(settings.GetDelta()))) {
		return fmt.Errorf("delta is %q, expected a value like 1e-5", values["delta"])
	}
	if err := checkRange("delta", delta, differential.MinDelta, differential.MaxDelta); err != nil {
		return err
	}
	delete(values, "epsilon")
	values["max_rho"] = differential.FindRho(epsilon, delta).String()
	return nil
}

// CountEnrolledWorkstations returns, by hospital name, the number of workstations that are not revoked.
func (membership *Membership) CountEnrolledWorkstations() map[string]int {
	counts := map[string]int{}
	for _, workstation := range membership.Workstations {
		if !workstation.IsRevoked {
			counts[workstation.Hospital]++
		}
	}
	return counts
}

// DescribeNoise returns the budget after spentRho and abortedRho, and compares the noise of a round with its largest
// signal. The result is empty without differential privacy. The maps are the results of SumEnrolledSamples and
// CountEnrolledWorkstations.
func (membership *Membership) DescribeNoise(
	spentRho, abortedRho differential.Decimal, enrolledSamples map[string]uint64, enrolledCounts map[string]int,
) string {
	settings := &membership.Settings
	if !settings.IsDifferential() {
		return ""
	}
	var unitCount uint64
	hospitalCount := 0
	for _, hospital := range membership.ListParticipants() {
		if enrolledSamples[hospital.Name] == 0 {
			continue
		}
		hospitalCount++
		if settings.PrivacyUnit == differential.Patient {
			unitCount += enrolledSamples[hospital.Name]
		} else {
			unitCount += uint64(enrolledCounts[hospital.Name])
		}
	}
	if hospitalCount == 0 {
		hospitalCount = len(membership.ListParticipants())
	}
	calibration := membership.NewCalibration(hospitalCount - membership.GetCollusionLimit())
	budget := settings.GetBudget(spentRho).DescribeWithAborts(abortedRho, settings.GetDelta())
	if membership.Manifest.IsSummed() {
		calibration.ParameterCount = len(membership.Manifest.Tensors) - 1 // Each tensor of sums has an equal share.
		return fmt.Sprintf("%s. The noise of a count has a standard deviation of about %.3g",
			budget, calibration.ComputeRelativeNoise(hospitalCount))
	}
	return fmt.Sprintf("%s. The noise of a round is as large as the steps of %.0f %ss in one direction, and the "+
		"enrollments allow at most %d", budget,
		calibration.ComputeRelativeNoise(hospitalCount), settings.PrivacyUnit, unitCount)
}
