// Package relay lets a gateway on a slow link send the sum of a batch once, instead of a shard for each validator.
//
// The gateway's Sender cuts the k rows into pieces, which are ranges of columns, and spreads them over the relays,
// which are the fastest validators. A relay's Forwarder extends a piece to n fragments, and sends each validator its
// own. That validator's Assembler joins them to the shard, which is then verified and acknowledged like any other.
//
// The gateway itself sends each validator the manifest and the digests of its fragments. So a relay can only withhold
// a fragment. The validators report what they have, and the gateway sends the rest through another relay or directly.
// journal/relays.md and journal/relays-after-the-deadline.md have the reasons and the measurements.
package relay

import (
	"cmp"
	"slices"

	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/transfer/pacing"
)

const (
	// minGain is the factor by which a direct dispersal must outlast everything else in the round.
	minGain = 1.25
	// maxRelayedShardBytes bounds one shard of each relayed hospital, and so the memory of an Assembler.
	maxRelayedShardBytes = 1 << 30
	// maxForwardedShardCount bounds what a relay sends one validator in a round, within the quota of package pacing.
	maxForwardedShardCount = 16

	// usualPieceCount pieces make a relay that withholds one cost 0.4% of a batch.
	usualPieceCount = 256
	// With fewer than minLongPieceCount pieces, one lost piece costs more than the measurement of the uplink gains.
	minLongPieceCount = 32
	// A fragment of minFragmentLength elements has 1% of headers. One of maxFragmentLength is hashed on the event loop.
	minFragmentLength = 8 << 10
	maxFragmentLength = 256 << 10
)

// plan says who relays for whom in one round. It uses only approved rates, so all processes derive the same one.
type plan struct {
	relays []identity.ValidatorIndex
	// isRelayed holds the hospitals whose gateways may use the relays.
	isRelayed map[identity.HospitalIndex]bool
	// budgetBytes is the size of the pieces that one relay takes from one hospital.
	budgetBytes int
	bounds      membership.DrainBounds

	rowCount, shardLength int
	// All of the pieceCount fragments of a shard, but the last, have fragmentLength elements.
	pieceCount, fragmentLength int
}

func newPlan(context *round.Context) *plan {
	layout := context.Layout
	planned := &plan{rowCount: layout.RowCount, shardLength: layout.GetShardLength(), bounds: context.GetDrainBounds()}
	length := min(max(divideUp(planned.shardLength, usualPieceCount), minFragmentLength), maxFragmentLength)
	// Only a long piece measures the uplink, which otherwise stays at 90% of its approved rate.
	longLength := pacing.MinMeasuredBytes/(field.ElementSize*layout.RowCount) + 1
	if planned.shardLength >= minLongPieceCount*longLength {
		length = max(length, longLength)
	}
	// With more than k pieces, each is within the size limit of a shard.
	planned.fragmentLength = min(length, divideUp(planned.shardLength, layout.RowCount+1))
	planned.pieceCount = divideUp(planned.shardLength, planned.fragmentLength)
	planned.assignRoles(context)
	updateBytes := layout.RowCount * field.ElementSize * planned.shardLength
	// The same limit holds for what all relays together send one validator for one hospital.
	planned.budgetBytes = maxForwardedShardCount * updateBytes / max(len(planned.isRelayed), len(planned.relays), 1)
	return planned
}

func divideUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }

// assignRoles makes the f+1 fastest validators relays, and all that are as fast as one of them. It then takes the
// hospitals from the slowest on, while their direct dispersal would be the last transfer of the round to end.
func (planned *plan) assignRoles(context *round.Context) {
	hospitals := context.Membership.Hospitals
	validatorCount := len(context.Committee.Keys)
	var activeHospitals []identity.HospitalIndex
	var validatorRates []float64
	for index := range identity.HospitalIndex(len(hospitals)) {
		if !hospitals[index].IsSuspended {
			activeHospitals = append(activeHospitals, index)
		}
		if context.Committee.HasValidator(index) {
			validatorRates = append(validatorRates, float64(getApprovedRate(context, index)))
		}
	}
	sortedRates := slices.Sorted(slices.Values(validatorRates))
	relayRate := sortedRates[validatorCount-planned.rowCount]
	for index, rate := range validatorRates {
		if rate >= relayRate && !hospitals[index].IsSuspended {
			planned.relays = append(planned.relays, identity.ValidatorIndex(index))
		}
	}
	slices.SortStableFunc(activeHospitals, func(left, right identity.HospitalIndex) int {
		return cmp.Compare(getApprovedRate(context, left), getApprovedRate(context, right))
	})

	// Times are in seconds for each byte of a shard. No relay shortens the downloads of a quorum.
	minTime := float64(len(activeHospitals)) / sortedRates[validatorCount-context.Committee.GetQuorum()]
	planned.isRelayed = map[identity.HospitalIndex]bool{}
	shardBytes := 0
	for rank, hospital := range activeHospitals {
		rate := float64(getApprovedRate(context, hospital))
		minTime = max(minTime, float64(planned.rowCount)/rate)
		// A relay disperses its own batch, and its part of each relayed one.
		relayBatchCount := 1 + float64(rank+1)/float64(len(planned.relays))
		relayTime := relayBatchCount * float64(validatorCount) / relayRate
		shardBytes += field.ElementSize * planned.shardLength
		if float64(validatorCount)/rate < minGain*max(minTime, relayTime) || shardBytes > maxRelayedShardBytes {
			return
		}
		planned.isRelayed[hospital] = true
	}
}

func getApprovedRate(context *round.Context, hospital identity.HospitalIndex) host.Rate {
	return host.Rate(context.Membership.Hospitals[hospital].GetLinkBytesPerSecond())
}

// getFragment returns the columns of the piece with index in shard.
func (planned *plan) getFragment(shard []byte, index int) []byte {
	return shard[field.ElementSize*index*planned.fragmentLength:][:planned.getFragmentBytes(index)]
}

func (planned *plan) getFragmentBytes(index int) int {
	return field.ElementSize * min(planned.fragmentLength, planned.shardLength-index*planned.fragmentLength)
}

func (planned *plan) getPieceBytes(index int) int {
	return planned.rowCount * planned.getFragmentBytes(index)
}

// Config is what each part of this package needs from its process, for one round.
type Config struct {
	Host          host.Host
	TimeoutFactor host.TimeoutFactor
	Round         *round.Context
	IsReachable   func(validator identity.PublicKey) bool
	// Self is the gateway of the process.
	Self identity.GatewayIndex
}
