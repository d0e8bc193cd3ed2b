package model

import (
	"cmp"
	"slices"
)

// A tensor of any size and dtype has the digits that Encoding.Formats requests, at the end of an update. Their number
// is fixed when the round opens, and the roster selects their bits (journal/measured-error.md).
const (
	// Requested digits add at most maxRequestedLengthRatio integers for each parameter, or minRequestedLengthLimit.
	maxRequestedLengthRatio, minRequestedLengthLimit = 4, 1 << 24
	// requestedBudgetDivisor limits their budgets to a part of the scale. A faulty member can use its own anywhere.
	requestedBudgetDivisor = 4
	// The scale rises up to maxRaisedScale to make room for them. That lengthens each integer of an aggregate, so it
	// gives only fewDigitBits to digits that are at most 1/fewDigitsDivisor of the parameters.
	maxRaisedScale                 = 1 << 29
	fewDigitBits, fewDigitsDivisor = 4, 16
	// fixedDigitCount is that of a variance under a fixed limit.
	fixedDigitCount = 8
	// maxCarrySum limits the part of a coordinate's range that the carries of a roster may use.
	maxCarrySum = 1 << 26
)

// digitRequest is the range of an update that is reserved for the low digits of one tensor.
type digitRequest struct {
	tensorIndex, digitCount int
	// offset counts from the first requested digit. integerCount adds the high digits to those of all requests so far.
	offset, integerCount int
}

// listFixedFormats stands in for the reports under a fixed limit. The limit of a statistic then follows its largest
// values, which would leave the variance of pH no resolution beside that of a platelet count.
func (manifest *Manifest) listFixedFormats() TensorFormats {
	formats := make(TensorFormats, len(manifest.Tensors))
	for index, role := range manifest.listRoles() {
		formats[index] = [...]TensorFormat{roleMean: fixedDigitCount / 2, roleVariance: fixedDigitCount}[role]
	}
	return formats
}

// listDigitRequests returns the requests that fit an update, the shortest first, and their total length.
func (manifest *Manifest) listDigitRequests(encoding Encoding) (requests []digitRequest, length int) {
	formats := encoding.Formats
	if encoding.NormLimit != 0 && encoding.HasErrorTallies {
		formats = manifest.listFixedFormats()
	}
	for index, format := range formats[:min(len(formats), len(manifest.Tensors))] {
		if spec := manifest.Tensors[index]; format.GetDigitCount() > 0 && spec.isEncoded() && spec.Rule == Averaged {
			requests = append(requests, digitRequest{tensorIndex: index, digitCount: format.GetDigitCount()})
		}
	}
	if requests == nil {
		return nil, 0
	}
	getLength := func(request digitRequest) int {
		return request.digitCount * manifest.Tensors[request.tensorIndex].CountElements()
	}
	slices.SortStableFunc(requests, func(left, right digitRequest) int {
		return cmp.Compare(getLength(left), getLength(right))
	})
	parameterCount := manifest.CountParameters()
	maxLength := min(MaxParameterCount-parameterCount,
		max(minRequestedLengthLimit, maxRequestedLengthRatio*parameterCount))
	elementCount := 0
	for position := range requests {
		request := &requests[position]
		if length+getLength(*request) > maxLength {
			return requests[:position], length
		}
		request.offset = length
		length += getLength(*request)
		elementCount += manifest.Tensors[request.tensorIndex].CountElements()
		request.integerCount = length + elementCount
	}
	return requests, length
}

func (manifest *Manifest) areDigitsFew(length int) bool {
	return length <= manifest.CountParameters()/fewDigitsDivisor
}

// raiseScale makes room for the requested digits of a round that is not packed.
func (budgets *Budgets) raiseScale(manifest *Manifest, encoding Encoding) {
	requests, length := manifest.listDigitRequests(encoding)
	if len(requests) == 0 || budgets.packing.ranges != nil {
		return
	}
	bitCount := maxDigitBits
	if manifest.areDigitsFew(length) {
		bitCount = fewDigitBits
	}
	allowance := countDigitBases(requests[len(requests)-1].integerCount) << bitCount
	budgets.scale = max(budgets.scale,
		min(maxRaisedScale, requestedBudgetDivisor*uint64(encoding.MemberCount)*allowance))
}

// grantDigits serves as many requests as the scale allows, with the most bits.
func (budgets *Budgets) grantDigits(manifest *Manifest, encoding Encoding) {
	requests, _ := manifest.listDigitRequests(encoding)
	if len(requests) == 0 {
		return
	}
	memberCount := uint64(max(1, encoding.MemberCount))
	budgets.requestingMemberCount = memberCount
	budgets.requestedOffset = manifest.GetUpdateLength(encoding.Metrics) + manifest.countErrorTallies(encoding)
	for position, request := range slices.Backward(requests) {
		for bitCount := maxDigitBits; bitCount >= minDigitBits; bitCount-- {
			allowance := countDigitBases(request.integerCount) << bitCount
			if memberCount*allowance <= budgets.scale/requestedBudgetDivisor &&
				memberCount*maxCarry<<bitCount <= maxCarrySum {
				budgets.grantedRequests = requests[:position+1]
				budgets.requestedBitCount = bitCount
				budgets.requestedAllowance = allowance
				budgets.coordinateAllowance = max(budgets.coordinateAllowance, maxCarry<<bitCount)
				return
			}
		}
	}
}
