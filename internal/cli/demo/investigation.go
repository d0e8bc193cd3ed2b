package demo

import (
	"context"
	"math/rand/v2"

	"tavora.example/fedledger/workstation"
)

// attackRound is the round in which the malicious workstation sends garbage.
const attackRound = 2

// submitGarbage uploads random 30-bit values. The library refuses those, so they replace zeros after its check, and
// before the upload masks them.
func (member *member) submitGarbage(ctx context.Context) (*workstation.Receipt, error) {
	_, err := member.round.WaitForRoster(ctx)
	if err != nil {
		return nil, err
	}
	var buffer []int32
	update, err := member.round.MaskEncoded(func(encoded []int32) { buffer = encoded })
	if err != nil {
		return nil, err
	}
	defer update.Release()
	for index := range buffer {
		buffer[index] = int32(rand.Uint32()) >> 2
	}
	return update.Submit(ctx)
}
