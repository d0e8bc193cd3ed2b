package round_test

import (
	"testing"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
)

func TestResultCountsCreditedWeightsThatDifferFromTheirSamples(t *testing.T) {
	for _, test := range []struct {
		sampleCounts                   [][]uint32
		expectedCapped, expectedRaised int
	}{
		{[][]uint32{{400}, {100}, {100}, {100}}, 0, 0},
		{[][]uint32{{2000}, {100}, {100}, {100}}, 1, 0},
		{[][]uint32{{4000}, {2000}, {1000}, {1}}, 0, 1},
	} {
		state := newSizedFixture(repeatValue(1, 4))
		state.Snapshot.Version = round.SnapshotVersion
		state.sealRoster(test.sampleCounts)
		state.closeUploads(selectAll)
		state.executeQuorum(protocol.PayloadResult, protocol.Result{})
		if result := state.Result; result.WeightCappedCount != test.expectedCapped ||
			result.WeightRaisedCount != test.expectedRaised {
			t.Errorf("%v: the result is %+v, expected %d capped and %d raised weights",
				test.sampleCounts, result, test.expectedCapped, test.expectedRaised)
		}
	}
}

// Hospital 0 reports with its own batch. A second report, and so f+1, needs a gateway of hospital 1.
func TestOnlyItsOwnGatewaysReportForAHospital(t *testing.T) {
	for _, test := range []struct {
		gateway       identity.GatewayIndex
		expectedLevel model.NormLevel
	}{{2, 0}, {1, 50}, {identity.HospitalIndex(1).GetStandby(), 50}} {
		state := newSizedFixture(repeatValue(1, 4))
		state.Snapshot.Version = round.SnapshotVersion
		state.sealRoster(listEqualCheckIns(4, 1, 100))
		for hospital, gateway := range []identity.GatewayIndex{0, test.gateway} {
			manifest := protocol.BatchManifest{
				Commitment: protocol.BatchCommitment{
					Gateway: gateway, Hospital: gateway.GetBundleHospital(identity.HospitalIndex(hospital)),
					Members: []protocol.BatchMember{{Workstation: uint32(hospital)}},
				},
				Countersignatures: make([]protocol.Countersignature, 1), NormLevels: model.NormLevels{50},
			}
			state.execute(newPayload(0, protocol.PayloadBatch, protocol.BatchCertificate{Manifest: manifest}))
		}
		state.closeUploads(func(position int) bool { return position >= 2 })
		state.executeQuorum(protocol.PayloadResult, protocol.Result{IsModelApplied: true})
		if actual := state.next.NormLevels.GetLevel(0); actual != test.expectedLevel {
			t.Errorf("gateway %d: the next level is %d, expected %d", test.gateway, actual, test.expectedLevel)
		}
	}
}
