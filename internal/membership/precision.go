package membership

import (
	"fmt"
	"math"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/secagg/layerproof"
)

// maxSplitCount keeps the precision under the most unequal weights that the default weight cap and survivor minimum
// admit (journal/split-batches.md).
const maxSplitCount = 7

// GetMaxSplitCount returns the most batches beyond the first that the norm budgets of one hospital may need. Its own
// gateway keeps another slot for a batch before the deadline, and one remote gateway can take all of them.
func (settings *Settings) GetMaxSplitCount() int {
	if settings.MaskLayerCount < 2 {
		return 0
	}
	return settings.getSplitLimit()
}

// getSplitLimit is GetMaxSplitCount for two mask layers.
func (settings *Settings) getSplitLimit() int {
	return max(0, min(maxSplitCount, settings.OwnBatchLimit-2, settings.RemoteBatchLimit-1))
}

// GetTwoLayerEncoding returns the encoding of a round with two mask layers and memberCount workstations of equal
// weight, of which the largest hospital has hospitalSize. A roster keeps that scale within GetMaxSplitCount.
func (study *Study) GetTwoLayerEncoding(memberCount, hospitalSize int) model.Encoding {
	batchSize := min(hospitalSize, MaxBatchSize)
	return study.getBatchEncoding(memberCount, batchSize, uint64(batchSize))
}

// getBatchEncoding returns the encoding at which batchSize members with batchWeight mean weights fit one batch.
func (study *Study) getBatchEncoding(memberCount, batchSize int, batchWeight uint64) model.Encoding {
	encoding := study.Settings.GetEncoding(nil, memberCount)
	encoding.IsPacked = false
	weight := model.Weight{SampleCount: batchWeight, TotalSampleCount: uint64(memberCount)}
	encoding.ScaleLimit = study.Manifest.NewBudgets(encoding).ComputeScaleLimit(weight, batchSize,
		layerproof.MaxBatchBudget)
	return encoding
}

// GetCoarsestEncoding is GetTwoLayerEncoding for the roster in which each hospital fills its quota, and also returns
// the hospital with the largest one.
func (membership *Membership) GetCoarsestEncoding() (encoding model.Encoding, largest Hospital) {
	memberCount := 0
	for _, hospital := range membership.ListParticipants() {
		memberCount += hospital.Quota
		if hospital.Quota > largest.Quota {
			largest = hospital
		}
	}
	return membership.GetTwoLayerEncoding(max(1, memberCount), max(1, largest.Quota)), largest
}

// computeWorstRoundingError bounds the sum of the members' squared rounding errors over that of their squared norms,
// with two mask layers and any sample counts, if at most memberCount members are in hospitals of at most quota.
// journal/split-batches.md derives the bound.
func (membership *Membership) computeWorstRoundingError(memberCount, quota int) float64 {
	settings := &membership.Settings
	batchSize := max(1, min(quota, MaxBatchSize))
	batchCount := 1 + settings.getSplitLimit()
	if quota > MaxBatchSize {
		batchCount = 1
	}
	// dilution bounds the squared weight of the heaviest hospital's members over the mean squared weight. The survivor
	// minimum counts members that reach the reference of the weight cap.
	capRatio := float64(settings.GetWeightCapRatio())
	dilution := min(float64(memberCount)/float64(batchSize), max(capRatio*capRatio/settings.MinSurvivorFraction,
		float64(2*membership.GetCollusionLimit()*quota)/float64(batchSize)))
	// Each batch but the last can leave the budget of one member unused.
	efficiency := float64(batchSize*batchCount*batchCount) / float64(batchSize-1+batchCount*batchCount)
	batchWeight := math.Ceil(float64(batchSize) * math.Sqrt(max(1, dilution/efficiency)))
	return membership.Manifest.ComputeRoundingError(
		membership.getBatchEncoding(memberCount, batchSize, uint64(batchWeight)))
}

// checkQuotaPrecision applies model.CheckPrecision to the worst roster, and also returns the largest hospital.
func (membership *Membership) checkQuotaPrecision() (memberCount int, largest Hospital, err error) {
	encoding, largest := membership.GetCoarsestEncoding()
	roundingError := membership.computeWorstRoundingError(encoding.MemberCount, largest.Quota)
	return encoding.MemberCount, largest, model.CheckPrecision(roundingError)
}

// CheckPrecision requires that rounding is harmless at any roster within the quotas, also with two mask layers, which
// the ledger turns on by itself. Earlier protocols had no such rule, so it admits a model and quota that have not grown
// since previous, which may be nil, with batch limits that have not fallen.
func (membership *Membership) CheckPrecision(previous *Membership) error {
	memberCount, largest, err := membership.checkQuotaPrecision()
	settings := &membership.Settings
	if err := settings.CheckPackedMemberCount(memberCount); err != nil {
		return fmt.Errorf("the quotas add up to %w", err)
	}
	if err := membership.checkNoiseFits(previous); err != nil {
		return err
	}
	if err == nil || settings.isBeforePrivacyPolicies() {
		return nil
	}
	if previous != nil && membership.Manifest.CountParameters() <= previous.Manifest.CountParameters() &&
		settings.getSplitLimit() >= previous.Settings.getSplitLimit() {
		_, previousLargest, previousErr := previous.checkQuotaPrecision()
		if largest.Quota <= previousLargest.Quota && previousErr != nil {
			return nil
		}
	}
	maxQuota := min(largest.Quota, MaxBatchSize)
	for maxQuota > 1 && model.CheckPrecision(membership.computeWorstRoundingError(memberCount, maxQuota)) != nil {
		maxQuota--
	}
	return fmt.Errorf("hospital %q has a quota of %d and the model averages %d parameters: with two mask layers, %w; "+
		"lower the quota to %d and enroll further workstations under a member, or keep more tensors%s",
		largest.Name, largest.Quota, membership.Manifest.CountParameters(), err, maxQuota,
		settings.describeImprecision())
}

// describeImprecision names the settings that lower the precision under unequal weights.
func (settings *Settings) describeImprecision() (text string) {
	if settings.getSplitLimit() < maxSplitCount {
		text += fmt.Sprintf(", or raise own_batch_budget=%d to at least %d and guest_batch_budget=%d to at least %d",
			settings.OwnBatchLimit, maxSplitCount+2, settings.RemoteBatchLimit, maxSplitCount+1)
	}
	defaults := GetDefaultSettings(settings.Privacy)
	if settings.GetWeightCapRatio() > defaults.GetWeightCapRatio() ||
		settings.MinSurvivorFraction < defaults.MinSurvivorFraction {
		text += fmt.Sprintf(", or reset weight_cap_ratio=%d and min_survivor_fraction=%g to their defaults",
			settings.GetWeightCapRatio(), settings.MinSurvivorFraction)
	}
	return text
}
