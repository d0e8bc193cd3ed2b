package investigator

import (
	"cmp"
	"sync/atomic"

	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round/investigation"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/secagg/field"
)

// maxBufferBytes bounds the layers that are in memory at once, unless a single one is larger.
const maxBufferBytes = 160 << 20

// computeFindings recomputes the commitments of the parts with partIndexes. secrets are those of current.ListTargets.
// It runs outside the event loop. Once isCanceled is set, the result is undefined.
func computeFindings(
	current *investigation.Investigation, partIndexes []int, secrets []escrow.Scalar, isCanceled *atomic.Bool,
) (findings protocol.Findings, err error) {
	var candidates []protocol.Fault
	for _, partIndex := range partIndexes {
		for index, end := current.GetPartRange(partIndex); index < end; index++ {
			own := secrets[investigation.SharesPerMember*index:]
			candidates = append(candidates, protocol.Fault{MemberIndex: index, MaskKey: own[0], SelfMaskSeed: own[1]})
		}
	}
	faults, err := findFaults(current, candidates, isCanceled)
	for _, partIndex := range partIndexes {
		part := protocol.PartFindings{Index: partIndex}
		lastHospital := -1
		for index, end := current.GetPartRange(partIndex); index < end; index++ {
			hospital := int(current.Roster.Members[current.Members[index].Position].Hospital)
			if faults[index] != nil && hospital != lastHospital {
				lastHospital = hospital
				part.Faults = append(part.Faults, *faults[index])
			}
		}
		findings.Parts = append(findings.Parts, part)
	}
	return findings, err
}

// findFaults returns, by member index, the candidates whose commitment is false.
func findFaults(
	current *investigation.Investigation, candidates []protocol.Fault, isCanceled *atomic.Bool,
) ([]*protocol.Fault, error) {
	length := current.Layout.ParameterCount
	faults := make([]*protocol.Fault, len(current.Members))
	errs := make([]error, len(candidates))
	var takenCount atomic.Int64
	parallel.ForEach(min(len(candidates), max(1, maxBufferBytes/(field.ElementSize*length))), func(int) {
		var buffer []uint32
		for !isCanceled.Load() {
			index := int(takenCount.Add(1)) - 1
			if index >= len(candidates) {
				return
			}
			if buffer == nil {
				buffer = make([]uint32, length)
			}
			var isFalse bool
			isFalse, errs[index] = current.OpenLayer(candidates[index]).IsCommitmentFalse(buffer, isCanceled)
			if isFalse {
				faults[candidates[index].MemberIndex] = &candidates[index]
			}
		}
	})
	return faults, cmp.Or(errs...)
}
