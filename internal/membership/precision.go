package membership

import (
	"fmt"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/secagg/layerproof"
)

// maxSplitCount keeps the scale for a hospital with 4 times the others' weight, which the default weight cap admits.
const maxSplitCount = 3

// GetMaxSplitCount returns the most batches beyond the first that the norm budgets of one hospital may need. Its own
// gateway keeps another slot for a batch before the deadline, and one remote gateway can take all of them.
func (settings *Settings) GetMaxSplitCount() int {
	if settings.MaskLayerCount < 2 {
		return 0
	}
	return max(0, min(maxSplitCount, settings.OwnBatchLimit-2, settings.RemoteBatchLimit-1))
}

// GetTwoLayerEncoding returns the encoding of a round with two mask layers and memberCount workstations of equal
// weight, of which the largest hospital has hospitalSize. A roster keeps that scale within GetMaxSplitCount.
func (study *Study) GetTwoLayerEncoding(memberCount, hospitalSize int) model.Encoding {
	encoding := study.Settings.GetEncoding(nil, memberCount)
	encoding.IsPacked = false
	batchSize := min(hospitalSize, MaxBatchSize)
	weight := model.Weight{SampleCount: uint64(batchSize), TotalSampleCount: uint64(memberCount)}
	encoding.ScaleLimit = study.Manifest.NewBudgets(encoding).ComputeScaleLimit(weight, batchSize,
		layerproof.MaxBatchBudget)
	return encoding
}

// GetCoarsestEncoding is GetTwoLayerEncoding for the roster in which each hospital fills its quota, and also returns
// the hospital with the largest one.
func (membership *Membership) GetCoarsestEncoding() (encoding model.Encoding, largest Hospital) {
	memberCount := 0
	for _, hospital := range membership.Hospitals {
		memberCount += hospital.Quota
		if hospital.Quota > largest.Quota {
			largest = hospital
		}
	}
	return membership.GetTwoLayerEncoding(max(1, memberCount), max(1, largest.Quota)), largest
}

// CheckPrecision requires that rounding is harmless at any roster within the quotas, also with two mask layers, which
// the ledger turns on by itself. Earlier protocols had no such rule, so it admits a model and quota that have not grown
// since previous, which may be nil.
func (membership *Membership) CheckPrecision(previous *Membership) error {
	encoding, largest := membership.GetCoarsestEncoding()
	if err := membership.Settings.CheckPackedMemberCount(encoding.MemberCount); err != nil {
		return fmt.Errorf("the quotas add up to %w", err)
	}
	err := model.CheckPrecision(membership.Manifest.ComputeRoundingError(encoding))
	if err == nil || membership.Settings.isBeforePrivacyPolicies() {
		return nil
	}
	if previous != nil && membership.Manifest.CountParameters() <= previous.Manifest.CountParameters() {
		previousEncoding, previousLargest := previous.GetCoarsestEncoding()
		if largest.Quota <= previousLargest.Quota &&
			model.CheckPrecision(previous.Manifest.ComputeRoundingError(previousEncoding)) != nil {
			return nil
		}
	}
	maxQuota := min(largest.Quota, MaxBatchSize)
	for maxQuota > 1 && model.CheckPrecision(membership.Manifest.ComputeRoundingError(
		membership.GetTwoLayerEncoding(encoding.MemberCount, maxQuota))) != nil {
		maxQuota--
	}
	return fmt.Errorf("hospital %q has a quota of %d and the model averages %d parameters: with two mask layers, %w; "+
		"lower the quota to %d and enroll further workstations under a member, or keep more tensors",
		largest.Name, largest.Quota, membership.Manifest.CountParameters(), err, maxQuota)
}
