package protocol_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

func repeatValue[T any](value T, count int) []T { return slices.Repeat([]T{value}, count) }

// newDensestManifest returns the manifest of about sizeBytes that has the most items.
func newDensestManifest(sizeBytes int) *model.Manifest {
	spec := model.TensorSpec{Shape: repeatValue(1, 32)}
	return &model.Manifest{Tensors: repeatValue(spec, sizeBytes/len(wire.Encode(spec)))}
}

func newLargestOverview() *governance.Overview {
	const closedCount, settingCount = 32, 300
	name := strings.Repeat("n", membership.MaxNameBytes)
	address := strings.Repeat("a", membership.MaxAddressBytes)
	hospital := membership.Hospital{
		Name: name, Address: address, SampleQuota: 1, IsSuspended: true, IsMember: true,
		Standby: membership.Standby{Address: address, LocalAddress: address},
	}
	proposal := governance.Proposal{Proposer: name, Approvers: repeatValue(name, membership.MaxValidators)}
	proposal.Change.Settings = map[string]string{}
	for index := range settingCount {
		proposal.Change.Settings[fmt.Sprint(index)] = "1"
	}
	overview := &governance.Overview{
		Hospitals:    repeatValue(hospital, membership.MaxTotalHospitals),
		Auditors:     repeatValue(membership.Auditor{Name: name, IsLogOnly: true}, membership.MaxAuditors),
		Manifest:     newDensestManifest(model.MaxManifestSize),
		Proposals:    repeatValue(proposal, closedCount+governance.MaxOpenProposals*membership.MaxValidators),
		Workstations: repeatValue(membership.Workstation{Name: name, Hospital: name}, membership.MaxWorkstations),
	}
	overview.Proposals[0].Change.Manifest = newDensestManifest(governance.MaxManifestBytes)
	return overview
}

func TestLargestHonestResponsesAreWithinTheLimits(t *testing.T) {
	const epochCount, statusRoundCount = 5000, 32
	peer := protocol.PeerHealth{Standby: &protocol.StandbyHealth{}}
	statistics := protocol.RoundStatistics{Waits: make([]protocol.Wait, len(protocol.Steps))}
	statistics.Waits[0].SilentHospitals = make([]string, membership.MaxValidators)
	statistics.Waits[1].OtherHospitals = make([]string, protocol.MaxOtherHospitalCount)
	statistics.Waits[2].OtherHospitals = statistics.Waits[1].OtherHospitals
	for operation, response := range map[protocol.Operation]protocol.Response{
		protocol.GetGovernance: {Overview: newLargestOverview()},
		protocol.GetEntries:    {Entries: make([][]byte, protocol.MaxEntriesPerResponse)},
		protocol.FinishUpload: {
			Commitment: &protocol.BatchCommitment{Members: make([]protocol.BatchMember, membership.MaxBatchSize)},
		},
		protocol.GetStatus: {Status: &protocol.Status{
			Peers: repeatValue(peer, membership.MaxValidators), Rounds: repeatValue(statistics, statusRoundCount),
		}},
	} {
		response.Epochs = make([]auditlog.Proof, epochCount)
		_, err := operation.GetResponseLimits().Check(wire.Encode(response))
		if err != nil {
			t.Errorf("operation %d: %v", operation, err)
		}
	}
}
