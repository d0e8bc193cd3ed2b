package ledger

import (
	"slices"
	"testing"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/dispersal"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/secagg/layerproof"
	"tavora.example/fedledger/internal/wire"
)

func TestPayloadsOfTheLargestHospitalFitTheQuotaOfEachGateway(t *testing.T) {
	for validatorCount := membership.MinValidators; validatorCount <= membership.MaxValidators; validatorCount++ {
		layout := dispersal.NewLayout(1000, validatorCount)
		scheme := escrow.Scheme{Threshold: layout.RowCount, MaskLayerCount: 2}
		checkIn := protocol.CheckIn{
			Workstation: membership.MaxWorkstations, SampleCount: membership.MaxSampleCount,
			Commitments: make([]byte, scheme.GetCommitmentsLength()),
		}
		workstationCount := membership.ComputeMaxQuota(validatorCount)
		requiredBytes := workstationCount * len(wire.Encode([]any{
			checkIn, checkIn, protocol.BatchMember{Workstation: checkIn.Workstation}, layerproof.Statement{},
			protocol.Countersignature{Fingerprint: make([]byte, 4*layout.GetFingerprintLength())},
		}))
		hospitals := slices.Repeat([]membership.Hospital{{Quota: workstationCount}}, validatorCount+1)
		tested := &instance{
			ledger:    &Ledger{config: Config{GetHospitals: func() []membership.Hospital { return hospitals }}},
			committee: &identity.Committee{Keys: make([]identity.PublicKey, validatorCount)},
		}
		for _, author := range []int{0, validatorCount, int(identity.FirstStandby)} {
			payload := &protocol.Payload{Author: identity.ValidatorIndex(author), Kind: protocol.PayloadBatch}
			if actual := tested.getQuota(payload).BodyBytes; actual < requiredBytes {
				t.Fatalf("validatorCount=%d: gateway %d may order %d bytes, expected at least %d",
					validatorCount, author, actual, requiredBytes)
			}
		}
	}
}
