package simulation

import (
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/secagg/field"
)

// The expected sums of packed rounds are computed without the product's code.
const (
	// packedCount is the number of packed coordinates, which are the first of an update.
	packedCount  = 1024
	maxPackedSum = 23_169
	packingBase  = 2*maxPackedSum + 1
)

// PackUpdates sets update_bits=15, and adds one block of packed coordinates to the model.
func (schedule *Schedule) PackUpdates() {
	schedule.Settings.UpdateBits = membership.PackedUpdateBits
	schedule.ParameterCount = packedCount + schedule.ParameterCount%packedCount
}

func (round *roundHistory) isPacked() bool {
	return round.opening.UpdateBits == membership.PackedUpdateBits
}

// countElements returns the length of a masked update.
func (round *roundHistory) countElements() int {
	if round.isPacked() {
		return len(round.sum) - packedCount/2
	}
	return len(round.sum)
}

// carryDigits turns the sum of the credited coordinates into what the sum of their elements unpacks to.
func (round *roundHistory) carryDigits() {
	center := func(value, modulus int64) int64 { return ((value+modulus/2)%modulus+modulus)%modulus - modulus/2 }
	for index := 0; round.isPacked() && index < packedCount; index += 2 {
		element := center(int64(round.sum[index])+packingBase*int64(round.sum[index+1]), field.Modulus)
		low := center(element, packingBase)
		round.sum[index] = int32(low)
		round.sum[index+1] = int32((element - low) / packingBase)
	}
}

// overflowDigits is addGarbage in a packed round, whose buffer starts with the elements. The choices take turns.
func (current *participation) overflowDigits(world *world, buffer []int32) {
	add := func(elementIndex int, low, high int32) {
		current.plaintext[2*elementIndex] += low
		current.plaintext[2*elementIndex+1] += high
		buffer[elementIndex] += low + packingBase*high
	}
	drawDigit := func() int32 { return current.secretRandom.Int32N(packingBase) - maxPackedSum }
	switch (world.schedule.Seed + current.round) % 4 {
	case 0: // Only the carry remains, which passes the norm test.
		add(0, 3*packingBase, 0)
	case 1: // Whether a low digit carries, and whether the element wraps around the field, depends on the others.
		add(1, maxPackedSum, 0)
	case 2:
		add(2, maxPackedSum, maxPackedSum)
	default:
		for index := range packedCount / 2 {
			add(index, drawDigit(), drawDigit())
		}
		world.history.rounds[current.round-1].poisoning.isUniform = true
	}
	world.count("overflowing digits")
}

// checkPacking follows each result. A round is packed if its settings ask for it and it has one mask layer.
func (history *history) checkPacking(round *roundHistory) {
	world := history.world
	isExpected := round.study.settings.UpdateBits == membership.PackedUpdateBits && round.opening.MaskLayerCount == 1
	if round.isPacked() != isExpected {
		world.fail("the opening is %+v, expected isPacked=%t", round.opening, isExpected)
	}
	if round.isPacked() && round.result.IsModelApplied {
		world.count("packed rounds applied")
		if plan := round.poisoning; plan != nil && plan.isUniform && round.credits[plan.source] {
			world.fail("uniform garbage has passed the norm test of round %d", round.result.Round)
		}
	}
}
