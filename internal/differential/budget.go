package differential

import (
	"fmt"
	"math"
	"sort"
)

// Unit names whose contribution the noise hides.
type Unit string

// Values of Unit.
const (
	Patient     Unit = "patient"
	Workstation Unit = "workstation"
)

// Validate accepts Patient and Workstation.
func (unit Unit) Validate() error {
	if unit != Patient && unit != Workstation {
		return fmt.Errorf("privacy_unit is %q, expected %s or %s", string(unit), Patient, Workstation)
	}
	return nil
}

// Limits on the budget.
const (
	// MaxRho is an epsilon above 1,000, which protects nobody.
	MaxRho = 1000 * One
	// Above MaxReleaseRho, the noise of one release can have a smaller deviation than the contribution of one unit.
	MaxReleaseRho = One / 2
	// Below MinDelta, the sampler's own error would matter.
	MinDelta     = 1e-15
	DefaultDelta = 1e-5
	MaxDelta     = 1e-2
)

// Budget is the state of an accountant, with the terms of its next round.
type Budget struct {
	Unit     Unit    `json:"privacy_unit"`
	RoundRho Decimal `json:"round_rho"`
	MaxRho   Decimal `json:"max_rho"`
	SpentRho Decimal `json:"spent_rho"`
}

// CountRemainingRounds returns the number of further releases that fit MaxRho.
func (budget Budget) CountRemainingRounds() uint64 {
	if budget.RoundRho == 0 || budget.SpentRho > budget.MaxRho {
		return 0
	}
	return uint64((budget.MaxRho - budget.SpentRho) / budget.RoundRho)
}

// Describe states the spent and the remaining budget as epsilon at delta.
func (budget Budget) Describe(delta float64) string {
	return DescribeEpsilon(FormatEpsilon(budget.SpentRho, delta), FormatEpsilon(budget.MaxRho, delta), delta,
		budget.Unit, budget.CountRemainingRounds())
}

// Uncharged counts the rounds of a study that the ledger's Budget omits.
type Uncharged struct {
	// AbortedRho is the sum of round_rho over the aborted rounds with a roster. A workstation pays for each upload.
	AbortedRho Decimal `json:"aborted_rho"`
	// NoiselessReleaseCount counts the releases under other policies, from protocol 5 on.
	NoiselessReleaseCount uint64 `json:"releases_without_noise"`
}

// CountRemainingRounds returns the rounds that budget leaves a workstation that has uploaded to each aborted round.
func (uncharged Uncharged) CountRemainingRounds(budget Budget) uint64 {
	budget.SpentRho += uncharged.AbortedRho
	return budget.CountRemainingRounds()
}

// DescribeWithAborts extends Describe with abortedRho, which is that of Uncharged.
func (budget Budget) DescribeWithAborts(abortedRho Decimal, delta float64) string {
	text := budget.Describe(delta)
	count := Uncharged{AbortedRho: abortedRho}.CountRemainingRounds(budget)
	if count < budget.CountRemainingRounds() {
		text += fmt.Sprintf(", but only %d for a workstation that has uploaded to each aborted round", count)
	}
	return text
}

// DescribeBudget extends Budget.Describe with the uncharged rounds.
func (uncharged Uncharged) DescribeBudget(budget Budget, delta float64) string {
	return fmt.Sprintf("%s. Releases without noise since protocol 5: %d",
		budget.DescribeWithAborts(uncharged.AbortedRho, delta), uncharged.NoiselessReleaseCount)
}

// DescribeEpsilon is Budget.Describe for converted values. No accountant knows whether another policy has released a
// round, and no epsilon would bound that round.
func DescribeEpsilon(spentEpsilon, maxEpsilon, delta float64, unit Unit, remainingRoundCount uint64) string {
	remainder := fmt.Sprint(remainingRoundCount, " rounds remain")
	if remainingRoundCount == 1 {
		remainder = "1 round remains"
	}
	return fmt.Sprintf("epsilon %g of %g is spent for each %s, at delta %g, not counting any round without noise; %s",
		spentEpsilon, maxEpsilon, unit, delta, remainder)
}

// FormatEpsilon is ComputeEpsilon, rounded up to 3 decimal places.
func FormatEpsilon(rho Decimal, delta float64) float64 {
	return math.Ceil(1000*ComputeEpsilon(rho, delta)) / 1000
}

// ComputeEpsilon converts rho-zCDP to (epsilon, delta)-DP, for a delta from MinDelta to MaxDelta. It minimizes
// αρ + ln(1 − 1/α) − ln(αδ)/(α − 1) over α > 1 (Canonne, Kamath and Steinke, arXiv 2004.00010). Each α gives a valid
// bound, so an inexact search can only overstate epsilon.
func ComputeEpsilon(rho Decimal, delta float64) float64 {
	if rho == 0 {
		return 0
	}
	// The derivative has the sign of ρ(α − 1)² + ln(αδ), which increases with α.
	low, order := 1.0, 1/delta
	for range 100 {
		middle := float64((low + order) / 2)
		if float64(rho.GetValue()*(middle-1)*(middle-1))+math.Log(middle*delta) < 0 {
			low = middle
		} else {
			order = middle
		}
	}
	return max(0, float64(order*rho.GetValue())+math.Log1p(-1/order)-math.Log(order*delta)/(order-1))
}

// FindRho returns the largest rho, up to MaxRho, whose ComputeEpsilon is at most epsilon.
func FindRho(epsilon, delta float64) Decimal {
	return Decimal(sort.Search(int(MaxRho), func(rho int) bool {
		return !(ComputeEpsilon(Decimal(rho+1), delta) <= epsilon)
	}))
}

// Charges is what all studies have cost one workstation.
type Charges struct {
	TotalRho Decimal `json:"total_rho"`
	// PatientRho is the part of TotalRho that is known to be for the unit Patient.
	PatientRho Decimal `json:"patient_rho,omitzero"`
}

// NewCharges returns a cost of rho for unit.
func NewCharges(unit Unit, rho Decimal) Charges {
	if unit == Patient {
		return Charges{TotalRho: rho, PatientRho: rho}
	}
	return Charges{TotalRho: rho}
}

// Add returns the sum of charges and other.
func (charges Charges) Add(other Charges) Charges {
	return Charges{charges.TotalRho + other.TotalRho, charges.PatientRho + other.PatientRho}
}

// Subtract returns charges without other, which is a part of them.
func (charges Charges) Subtract(other Charges) Charges {
	return Charges{charges.TotalRho - other.TotalRho, charges.PatientRho - other.PatientRho}
}

// Merge returns the least charges that cover both in each unit, which are records of the same workstation.
func (charges Charges) Merge(other Charges) Charges {
	patientRho := max(charges.PatientRho, other.PatientRho)
	return Charges{patientRho + max(charges.TotalRho-charges.PatientRho, other.TotalRho-other.PatientRho), patientRho}
}

// GetRho returns the cost for unit. One patient can move a workstation's clipped update by twice clip_norm, which
// costs four times its rho. Nothing converts back, so the result holds for Workstation only without PatientRho.
func (charges Charges) GetRho(unit Unit) Decimal {
	if unit == Patient {
		return charges.PatientRho + 4*(charges.TotalRho-charges.PatientRho)
	}
	return charges.TotalRho
}
