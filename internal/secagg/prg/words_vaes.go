//go:build goexperiment.simd && amd64

package prg

import (
	"simd/archsimd"
	"slices"

	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/secagg/lanes"
)

const wordRoundKeyCount = 15

// byteReversalIndexes makes each 128-bit counter big-endian.
var byteReversalIndexes = slices.Repeat([]uint32{0x0c0d0e0f, 0x08090a0b, 0x04050607, 0x00010203}, 2)

// expandWordKey returns the AES-256 key schedule of FIPS 197 with each round key twice, or nil without VAES.
func expandWordKey(seed [32]byte) (roundKeys []uint32) {
	if !archsimd.X86.AVX2() || !archsimd.X86.AVXAES() || !archsimd.X86.VAES() {
		return nil
	}
	words := make([]uint32, wordRoundKeyCount*blockLength)
	copy(field.AsBytes(words), seed[:])
	for index := 8; index < len(words); index++ {
		word := words[index-1]
		switch substituted := lanes.ViewUint32x4(words[index-4:]).AESRoundKeyGenAssist(0); index % 8 {
		case 0:
			word = substituted.GetElem(3) ^ 1<<(index/8-1)
		case 4:
			word = substituted.GetElem(2)
		}
		words[index] = words[index-8] ^ word
	}
	for ; len(words) > 0; words = words[blockLength:] {
		roundKeys = append(append(roundKeys, words[:blockLength]...), words[:blockLength]...)
	}
	return roundKeys
}

// fillBlocksVAES writes the key stream from block firstBlock to the start of data, and returns the number of bytes.
func fillBlocksVAES(data []byte, roundKeys []uint32, firstBlock uint64) int {
	keys := (*[wordRoundKeyCount]archsimd.Uint32x8)(lanes.Split[archsimd.Uint32x8](roundKeys))
	// One literal precedes the first AVX instruction, because the compiler fills it with SSE instructions.
	operands := []uint64{firstBlock, 0, firstBlock + 1, 0, 2, 0, 2, 0}
	counters, step := *lanes.ViewUint64x4(operands), *lanes.ViewUint64x4(operands[4:])
	byteReversal := lanes.ViewUint32x8(byteReversalIndexes).AsInt8x32()
	startBlocks := func() archsimd.Uint8x32 {
		state := counters.AsUint8x32().PermuteOrZeroGrouped(byteReversal).Xor(keys[0].AsUint8x32())
		counters = counters.Add(step)
		return state
	}
	groups := lanes.Split[[8]archsimd.Uint8x32](data)
	for index := range groups {
		state0, state1, state2, state3 := startBlocks(), startBlocks(), startBlocks(), startBlocks()
		state4, state5, state6, state7 := startBlocks(), startBlocks(), startBlocks(), startBlocks()
		for _, key := range keys[1 : wordRoundKeyCount-1] {
			state0, state1 = state0.AESEncryptOneRound(key), state1.AESEncryptOneRound(key)
			state2, state3 = state2.AESEncryptOneRound(key), state3.AESEncryptOneRound(key)
			state4, state5 = state4.AESEncryptOneRound(key), state5.AESEncryptOneRound(key)
			state6, state7 = state6.AESEncryptOneRound(key), state7.AESEncryptOneRound(key)
		}
		group, key := &groups[index], keys[wordRoundKeyCount-1]
		group[0], group[1] = state0.AESEncryptLastRound(key), state1.AESEncryptLastRound(key)
		group[2], group[3] = state2.AESEncryptLastRound(key), state3.AESEncryptLastRound(key)
		group[4], group[5] = state4.AESEncryptLastRound(key), state5.AESEncryptLastRound(key)
		group[6], group[7] = state6.AESEncryptLastRound(key), state7.AESEncryptLastRound(key)
	}
	archsimd.ClearAVXUpperBits()
	return len(groups) * 8 * 32
}
