//go:build goexperiment.simd && amd64

package prg

import (
	"simd/archsimd"

	"tavora.example/fedledger/internal/secagg/lanes"
)

// encryptTwoRounds512 returns the state of counters after the second round.
func encryptTwoRounds512(counters, key0, key1, key2 archsimd.Uint32x16) archsimd.Uint32x16 {
	return counters.Xor(key0).AsUint8x64().AESEncryptOneRound(key1).AESEncryptOneRound(key2).AsUint32x16()
}

func accumulate512(sum archsimd.Int32x16, words archsimd.Uint32x16, two archsimd.Int32x16) archsimd.Int32x16 {
	total := sum.Add(words.AsInt32x16())
	return total.Add(two).Merge(total, sum.Greater(total))
}

// addWords512 is an addFunction.
func addWords512(workspace *workspace, sums []int32) {
	type (
		statePage [pageLength / 16 / unrollCount][unrollCount]archsimd.Uint32x16
		sumPage   [pageLength / 16 / unrollCount][unrollCount]archsimd.Int32x16
		registers = [registerLength / 16]archsimd.Uint32x16
	)
	keys := viewAs[[roundKeyCount]registers](&workspace.roundKeys)
	pageCounters := viewAs[[pagesPerChunk]registers](&workspace.pageCounters)
	firstCounters, firstStates := viewAs[statePage](firstPageCounters), viewAs[statePage](&workspace.states)
	key0, key1, key2 := keys[0][0], keys[1][0], keys[2][0]
	for inputs, outputs := firstCounters[:],
		firstStates[:]; len(inputs) > 0 && len(outputs) > 0; inputs, outputs = inputs[1:], outputs[1:] {
		counters, states := &inputs[0], &outputs[0]
		states[0], states[1] = encryptTwoRounds512(counters[0], key0, key1, key2),
			encryptTwoRounds512(counters[1], key0, key1, key2)
		states[2], states[3] = encryptTwoRounds512(counters[2], key0, key1, key2),
			encryptTwoRounds512(counters[3], key0, key1, key2)
		states[4], states[5] = encryptTwoRounds512(counters[4], key0, key1, key2),
			encryptTwoRounds512(counters[5], key0, key1, key2)
		states[6], states[7] = encryptTwoRounds512(counters[6], key0, key1, key2),
			encryptTwoRounds512(counters[7], key0, key1, key2)
	}
	maximum := *lanes.ViewUint32x16(workspace.maximum[:])
	two := archsimd.BroadcastInt32x16(2)
	for page := range len(sums) / pageLength {
		pageSums := viewAs[sumPage]((*[pageLength]int32)(sums[page*pageLength:]))
		difference := encryptTwoRounds512(pageCounters[page][0], keys[0][0], keys[1][0],
			keys[2][0]).Xor(firstStates[0][0])
		for inputs, outputs := firstStates[:],
			pageSums[:]; len(inputs) > 0 && len(outputs) > 0; inputs, outputs = inputs[1:], outputs[1:] {
			states, output := &inputs[0], &outputs[0]
			state0, state1 := states[0].Xor(difference).AsUint8x64(), states[1].Xor(difference).AsUint8x64()
			state2, state3 := states[2].Xor(difference).AsUint8x64(), states[3].Xor(difference).AsUint8x64()
			state4, state5 := states[4].Xor(difference).AsUint8x64(), states[5].Xor(difference).AsUint8x64()
			state6, state7 := states[6].Xor(difference).AsUint8x64(), states[7].Xor(difference).AsUint8x64()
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
			words0 := state0.AESEncryptLastRound(key).AsUint32x16()
			words1 := state1.AESEncryptLastRound(key).AsUint32x16()
			words2 := state2.AESEncryptLastRound(key).AsUint32x16()
			words3 := state3.AESEncryptLastRound(key).AsUint32x16()
			words4 := state4.AESEncryptLastRound(key).AsUint32x16()
			words5 := state5.AESEncryptLastRound(key).AsUint32x16()
			words6 := state6.AESEncryptLastRound(key).AsUint32x16()
			words7 := state7.AESEncryptLastRound(key).AsUint32x16()
			maximum = maximum.Max(words0.Max(words1).Max(words2.Max(words3))).
				Max(words4.Max(words5).Max(words6.Max(words7)))
			output[0] = accumulate512(output[0], words0, two)
			output[1] = accumulate512(output[1], words1, two)
			output[2] = accumulate512(output[2], words2, two)
			output[3] = accumulate512(output[3], words3, two)
			output[4] = accumulate512(output[4], words4, two)
			output[5] = accumulate512(output[5], words5, two)
			output[6] = accumulate512(output[6], words6, two)
			output[7] = accumulate512(output[7], words7, two)
		}
	}
	*lanes.ViewUint32x16(workspace.maximum[:]) = maximum
}
