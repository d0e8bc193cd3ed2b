// Package dispersal erasure-codes a vector into one shard per validator and checks shards against linear fingerprints.
//
// A vector is padded with zeros and cut into k rows. Each column defines a polynomial of degree below k whose value at
// point i+1 is the column's element of shard i, so shards 0 to k−1 are the rows. Encoding and fingerprints are linear:
// a sum of shards is a shard of the sum, and likewise for fingerprints.
//
// Fingerprints cover the padding, so a gateway can disperse nonzero padding only with a member that signs for it.
// Such shards still form a codeword: RepairShard preserves the padding and Decode drops it, from any k shards alike.
//
// VerifyShard, MatchesFingerprint and SumDecoder accept a peer's input. All other functions panic on a wrong length.
package dispersal

import (
	"errors"
	"fmt"
	"math/big"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/secagg/field"
)

const (
	// securityBits bounds the probability that shards of different codewords pass one challenge by 2^−securityBits.
	securityBits = 128
	elementBits  = 31
)

// ErrInvalidShard reports a shard that is malformed or not the committed one.
var ErrInvalidShard = errors.New("invalid shard")

// Layout describes the code for one model size and validator count.
type Layout struct {
	ParameterCount int
	// ShardCount is n, the number of validators.
	ShardCount int
	// RowCount is k, the number of shards that determine all others.
	RowCount int
}

// NewLayout returns the layout in which any f+1 of validatorCount shards rebuild parameterCount elements.
func NewLayout(parameterCount, validatorCount int) Layout {
	return Layout{
		ParameterCount: parameterCount, ShardCount: validatorCount, RowCount: identity.GetThreshold(validatorCount),
	}
}

// GetShardLength returns the number of elements in a shard.
func (layout Layout) GetShardLength() int {
	return (layout.ParameterCount + layout.RowCount - 1) / layout.RowCount
}

// GetFingerprintLength returns the number of elements in the fingerprint of a vector: t for each of the k rows.
func (layout Layout) GetFingerprintLength() int { return layout.RowCount * layout.getProjectionCount() }

// getProjectionCount returns t, the number of elements in the fingerprint of a row or shard.
// It pays for a union bound over the sets of k+1 shards that a gateway could make inconsistent.
func (layout Layout) getProjectionCount() int {
	subsetCount := new(big.Int).Binomial(int64(layout.ShardCount), int64(layout.RowCount+1))
	return (securityBits + subsetCount.BitLen() + elementBits - 1) / elementBits
}

// splitRows returns the k rows of vector without their padding. They share its memory.
func (layout Layout) splitRows(vector []uint32) [][]uint32 {
	if len(vector) != layout.ParameterCount {
		panic(fmt.Sprintf("dispersal: vector has %d elements, expected %d", len(vector), layout.ParameterCount))
	}
	rows, shardLength := make([][]uint32, layout.RowCount), layout.GetShardLength()
	for index := range rows {
		end := min((index+1)*shardLength, len(vector))
		rows[index] = vector[min(index*shardLength, end):end:end]
	}
	return rows
}

// checkElements requires that vector has length canonical elements.
func checkElements(vector []uint32, length int) error {
	if len(vector) != length {
		return fmt.Errorf("%w: %d elements, expected %d", ErrInvalidShard, len(vector), length)
	}
	if !field.IsCanonical(vector) {
		return fmt.Errorf("%w: an element is not below the modulus %d", ErrInvalidShard, field.Modulus)
	}
	return nil
}
