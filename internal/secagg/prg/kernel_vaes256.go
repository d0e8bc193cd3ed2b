//go:build goexperiment.simd && amd64

package prg

import (
	"simd/archsimd"

	"tavora.example/fedledger/internal/secagg/lanes"
)

// encryptTwoRounds256 returns the state of counters after the second round.
func encryptTwoRounds256(counters, key0, key1, key2 archsimd.Uint32x8) archsimd.Uint32x8 {
	return counters.Xor(key0).AsUint8x32().AESEncryptOneRound(key1).AESEncryptOneRound(key2).AsUint32x8()
}

func accumulate256(sum archsimd.Int32x8, words archsimd.Uint32x8) archsimd.Int32x8 {
	total := sum.Add(words.AsInt32x8())
	wrapped := sum.Greater(total).ToInt32x8() // −1 in each lane that wrapped.
	return total.Sub(wrapped).Sub(wrapped)
}

// addWords256 is an addFunction.
func addWords256(workspace *workspace, sums []int32) {
	type (
		statePage [pageLength / 8 / unrollCount][unrollCount]archsimd.Uint32x8
		sumPage   [pageLength / 8 / unrollCount][unrollCount]archsimd.Int32x8
		registers = [registerLength / 8]archsimd.Uint32x8
	)
	keys := viewAs[[roundKeyCount]registers](&workspace.roundKeys)
	pageCounters := viewAs[[pagesPerChunk]registers](&workspace.pageCounters)
	firstCounters, firstStates := viewAs[statePage](firstPageCounters), viewAs[statePage](&workspace.states)
	key0, key1, key2 := keys[0][0], keys[1][0], keys[2][0]
	for inputs, outputs := firstCounters[:],
		firstStates[:]; len(inputs) > 0 && len(outputs) > 0; inputs, outputs = inputs[1:], outputs[1:] {
		counters, states := &inputs[0], &outputs[0]
		states[0], states[1] = encryptTwoRounds256(counters[0], key0, key1, key2),
			encryptTwoRounds256(counters[1], key0, key1, key2)
		states[2], states[3] = encryptTwoRounds256(counters[2], key0, key1, key2),
			encryptTwoRounds256(counters[3], key0, key1, key2)
		states[4], states[5] = encryptTwoRounds256(counters[4], key0, key1, key2),
			encryptTwoRounds256(counters[5], key0, key1, key2)
		states[6], states[7] = encryptTwoRounds256(counters[6], key0, key1, key2),
			encryptTwoRounds256(counters[7], key0, key1, key2)
	}
	maximum := *lanes.ViewUint32x8(workspace.maximum[:])
	for page := range len(sums) / pageLength {
		pageSums := viewAs[sumPage]((*[pageLength]int32)(sums[page*pageLength:]))
		difference := encryptTwoRounds256(pageCounters[page][0], keys[0][0], keys[1][0],
			keys[2][0]).Xor(firstStates[0][0])
		for inputs, outputs := firstStates[:],
			pageSums[:]; len(inputs) > 0 && len(outputs) > 0; inputs, outputs = inputs[1:], outputs[1:] {
			states, output := &inputs[0], &outputs[0]
			state0, state1 := states[0].Xor(difference).AsUint8x32(), states[1].Xor(difference).AsUint8x32()
			state2, state3 := states[2].Xor(difference).AsUint8x32(), states[3].Xor(difference).AsUint8x32()
			state4, state5 := states[4].Xor(difference).AsUint8x32(), states[5].Xor(difference).AsUint8x32()
			state6, state7 := states[6].Xor(difference).AsUint8x32(), states[7].Xor(difference).AsUint8x32()
			key := keys[3][0]
			state0, state1, state2, state3 = state0.AESEncryptOneRound(key), state1.AESEncryptOneRound(key),
				state2.AESEncryptOneRound(key), state3.AESEncryptOneRound(key)
			state4, state5, state6, state7 = state4.AESEncryptOneRound(key), state5.AESEncryptOneRound(key),
				state6.AESEncryptOneRound(key), state7.AESEncryptOneRound(key)
			key = keys[4][0]
			state0, state1, state2, state3 = state0.AESEncryptOneRound(key), state1.AESEncryptOneRound(key),
				state2.AESEncryptOneRound(key), state3.AESEncryptOneRound(key)
			state4, state5, state6, state7 = state4.AESEncryptOneRound(key), state5.AESEncryptOneRound(key),
				state6.AESEncryptOneRound(key), state7.AESEncryptOneRound(key)
			key = keys[5][0]
			state0, state1, state2, state3 = state0.AESEncryptOneRound(key), state1.AESEncryptOneRound(key),
				state2.AESEncryptOneRound(key), state3.AESEncryptOneRound(key)
			state4, state5, state6, state7 = state4.AESEncryptOneRound(key), state5.AESEncryptOneRound(key),
				state6.AESEncryptOneRound(key), state7.AESEncryptOneRound(key)
			key = keys[6][0]
			state0, state1, state2, state3 = state0.AESEncryptOneRound(key), state1.AESEncryptOneRound(key),
				state2.AESEncryptOneRound(key), state3.AESEncryptOneRound(key)
			state4, state5, state6, state7 = state4.AESEncryptOneRound(key), state5.AESEncryptOneRound(key),
				state6.AESEncryptOneRound(key), state7.AESEncryptOneRound(key)
			key = keys[7][0]
			state0, state1, state2, state3 = state0.AESEncryptOneRound(key), state1.AESEncryptOneRound(key),
				state2.AESEncryptOneRound(key), state3.AESEncryptOneRound(key)
			state4, state5, state6, state7 = state4.AESEncryptOneRound(key), state5.AESEncryptOneRound(key),
				state6.AESEncryptOneRound(key), state7.AESEncryptOneRound(key)
			key = keys[8][0]
			state0, state1, state2, state3 = state0.AESEncryptOneRound(key), state1.AESEncryptOneRound(key),
				state2.AESEncryptOneRound(key), state3.AESEncryptOneRound(key)
			state4, state5, state6, state7 = state4.AESEncryptOneRound(key), state5.AESEncryptOneRound(key),
				state6.AESEncryptOneRound(key), state7.AESEncryptOneRound(key)
			key = keys[9][0]
			state0, state1, state2, state3 = state0.AESEncryptOneRound(key), state1.AESEncryptOneRound(key),
				state2.AESEncryptOneRound(key), state3.AESEncryptOneRound(key)
			state4, state5, state6, state7 = state4.AESEncryptOneRound(key), state5.AESEncryptOneRound(key),
				state6.AESEncryptOneRound(key), state7.AESEncryptOneRound(key)
			key = keys[10][0]
			words0, words1 := state0.AESEncryptLastRound(key).AsUint32x8(), state1.AESEncryptLastRound(key).AsUint32x8()
			words2, words3 := state2.AESEncryptLastRound(key).AsUint32x8(), state3.AESEncryptLastRound(key).AsUint32x8()
			words4, words5 := state4.AESEncryptLastRound(key).AsUint32x8(), state5.AESEncryptLastRound(key).AsUint32x8()
			words6, words7 := state6.AESEncryptLastRound(key).AsUint32x8(), state7.AESEncryptLastRound(key).AsUint32x8()
			maximum = maximum.Max(words0.Max(words1).Max(words2.Max(words3))).
				Max(words4.Max(words5).Max(words6.Max(words7)))
			output[0] = accumulate256(output[0], words0)
			output[1] = accumulate256(output[1], words1)
			output[2] = accumulate256(output[2], words2)
			output[3] = accumulate256(output[3], words3)
			output[4] = accumulate256(output[4], words4)
			output[5] = accumulate256(output[5], words5)
			output[6] = accumulate256(output[6], words6)
			output[7] = accumulate256(output[7], words7)
		}
	}
	*lanes.ViewUint32x8(workspace.maximum[:]) = maximum
}
