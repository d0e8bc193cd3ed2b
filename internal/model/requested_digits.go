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
	// intermittentDigitCount is that of a tensor with FormatIntermittent. A packed round has fewer bits in each.
	intermittentDigitCount, packedIntermittentDigitCount = 2, 4
	// maxCarrySum limits the part of a coordinate's range that the carries of a roster may use.
	maxCarrySum = 1 << 26
)

// digitRequest is the range of an update that is reserved for the low digits of one tensor.
type digitRequest struct {
	tensorIndex, digitCount int
	// isIntermittent marks the second group of requests, which must cost the reported ones no digit and no bit.
	isIntermittent bool
	// offset counts from the first requested digit. integerCount adds the high digits to the low ones of its group so
	// far.
	offset, integerCount int
	// bitCount is set in a granted request.
	bitCount int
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

// listDigitRequests returns the requests that fit an update, the shortest of each group first, and their total length.
func (manifest *Manifest) listDigitRequests(encoding Encoding) (requests []digitRequest, length int) {
	formats := encoding.Formats
	if encoding.NormLimit != 0 && encoding.HasErrorTallies {
		formats = manifest.listFixedFormats()
	}
	if len(formats) == 0 {
		return nil, 0
	}
	requests, length = manifest.appendDigitRequests(nil, 0, func(index int) digitRequest {
		return digitRequest{digitCount: formats.GetFormat(index).GetDigitCount()}
	})
	appendIntermittent := func(digitCount int) ([]digitRequest, int) {
		return manifest.appendDigitRequests(slices.Clip(requests), length, func(index int) digitRequest {
			format := formats.GetFormat(index)
			if format&FormatIntermittent == 0 || format.GetDigitCount() >= digitCount {
				return digitRequest{}
			}
			return digitRequest{digitCount: digitCount, isIntermittent: true}
		})
	}
	if encoding.IsPacked {
		packed, packedLength := appendIntermittent(packedIntermittentDigitCount)
		if manifest.areDigitsFew(packedLength) {
			return packed, packedLength
		}
	}
	return appendIntermittent(intermittentDigitCount)
}

// appendDigitRequests adds one group to requests, whose digits have the total length offset.
func (manifest *Manifest) appendDigitRequests(
	requests []digitRequest, offset int, getRequest func(tensorIndex int) digitRequest,
) (_ []digitRequest, length int) {
	var group []digitRequest
	for index, spec := range manifest.Tensors {
		if request := getRequest(index); request.digitCount > 0 && spec.isEncoded() && spec.Rule == Averaged {
			request.tensorIndex = index
			group = append(group, request)
		}
	}
	getLength := func(request digitRequest) int {
		return request.digitCount * manifest.Tensors[request.tensorIndex].CountElements()
	}
	slices.SortStableFunc(group, func(left, right digitRequest) int {
		return cmp.Compare(getLength(left), getLength(right))
	})
	parameterCount := manifest.CountParameters()
	maxLength := min(MaxParameterCount-parameterCount,
		max(minRequestedLengthLimit, maxRequestedLengthRatio*parameterCount))
	integerCount := 0
	for _, request := range group {
		if offset+getLength(request) > maxLength {
			break
		}
		integerCount += getLength(request) + manifest.Tensors[request.tensorIndex].CountElements()
		request.offset, request.integerCount = offset, integerCount
		offset += getLength(request)
		requests = append(requests, request)
	}
	return requests, offset
}

// splitDigitRequests returns the groups of requests that are not empty.
func splitDigitRequests(requests []digitRequest) (groups [][]digitRequest) {
	start := 0
	for index, request := range requests {
		if index == len(requests)-1 || requests[index+1].isIntermittent != request.isIntermittent {
			groups = append(groups, requests[start:index+1])
			start = index + 1
		}
	}
	return groups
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
	var allowance uint64
	for _, group := range splitDigitRequests(requests) {
		allowance += countDigitBases(group[len(group)-1].integerCount) << bitCount
	}
	budgets.scale = max(budgets.scale,
		min(maxRaisedScale, requestedBudgetDivisor*uint64(encoding.MemberCount)*allowance))
}

// grantDigits serves the groups of requests in turn.
func (budgets *Budgets) grantDigits(manifest *Manifest, encoding Encoding) {
	requests, _ := manifest.listDigitRequests(encoding)
	if len(requests) == 0 {
		return
	}
	budgets.requestingMemberCount = uint64(max(1, encoding.MemberCount))
	budgets.requestedOffset = manifest.GetUpdateLength(encoding.Metrics) + manifest.countErrorTallies(encoding)
	for _, group := range splitDigitRequests(requests) {
		budgets.grantGroup(group)
	}
}

// grantGroup serves as many requests as the rest of the scale allows, with the most bits.
func (budgets *Budgets) grantGroup(requests []digitRequest) {
	memberCount := budgets.requestingMemberCount
	for position, request := range slices.Backward(requests) {
		for bitCount := maxDigitBits; bitCount >= minDigitBits; bitCount-- {
			allowance := budgets.requestedAllowance + countDigitBases(request.integerCount)<<bitCount
			if memberCount*allowance <= budgets.scale/requestedBudgetDivisor &&
				memberCount*maxCarry<<bitCount <= maxCarrySum {
				for _, granted := range requests[:position+1] {
					granted.bitCount = bitCount
					budgets.grantedRequests = append(budgets.grantedRequests, granted)
				}
				budgets.requestedAllowance = allowance
				budgets.coordinateAllowance = max(budgets.coordinateAllowance, maxCarry<<bitCount)
				return
			}
		}
	}
}
