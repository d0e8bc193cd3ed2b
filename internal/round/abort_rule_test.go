package round_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
)

// newSizedFixture returns round 1 of hospitals with enrolledCounts workstations, under the default settings.
func newSizedFixture(enrolledCounts []int) *fixture {
	manifest, _ := model.NewFlatModel(1)
	members := membership.Membership{Study: membership.NewStudy(manifest)}
	for hospital, count := range enrolledCounts {
		name := fmt.Sprint("hospital-", hospital)
		members.Hospitals = append(members.Hospitals, membership.Hospital{Name: name, Quota: count})
		for range count {
			members.Workstations = append(members.Workstations, membership.Workstation{Hospital: name})
		}
	}
	charter := membership.Charter{Version: membership.GenesisVersion, Membership: members}
	snapshot, _ := round.NewGenesisSnapshot(&membership.Genesis{Charter: charter})
	state, _ := round.Open(snapshot)
	return &fixture{State: state}
}

// sealRoster checks in the first workstations of each hospital with its sampleCounts, and ends the phase.
func (fixture *fixture) sealRoster(sampleCounts [][]uint32) {
	firstID := 0
	for hospital, counts := range sampleCounts {
		acknowledgement := protocol.Acknowledgement{Accepted: slices.Repeat([]byte{0xff}, len(counts)/8+1)}
		certificate := protocol.CheckInCertificate{
			Group:            protocol.CheckInGroup{Hospital: identity.HospitalIndex(hospital)},
			Acknowledgements: repeatValue(acknowledgement, fixture.Committee.GetQuorum()),
		}
		for offset, count := range counts {
			checkIn := protocol.CheckIn{Workstation: uint32(firstID + offset), SampleCount: count}
			checkIn.Commitments = make([]byte, fixture.Scheme.GetCommitmentsLength())
			certificate.Group.CheckIns = append(certificate.Group.CheckIns, checkIn)
		}
		firstID += fixture.Directory.GetEligibleCounts()[hospital]
		fixture.execute(newPayload(0, protocol.PayloadCheckIns, certificate))
	}
	fixture.executeQuorum(protocol.PayloadRosterNotice, protocol.Notice{})
}

// closeUploads credits the roster positions that isCredited selects, and returns the abort reason or "".
func (fixture *fixture) closeUploads(isCredited func(position int) bool) string {
	if fixture.Result != nil {
		return fixture.Result.AbortReason
	}
	for position, member := range fixture.Roster.Members {
		if !isCredited(position) {
			continue
		}
		members := []protocol.BatchMember{{Workstation: member.Workstation}}
		manifest := protocol.BatchManifest{
			Commitment: protocol.BatchCommitment{
				Gateway: member.Hospital.GetValidator().GetGateway(), Hospital: member.Hospital, Members: members,
			},
			Countersignatures: make([]protocol.Countersignature, 1),
		}
		if head := fixture.GetHead(member.Hospital.GetValidator().GetGateway(), member.Hospital); head != nil {
			manifest.Commitment.Parent = head.Digest
		}
		fixture.execute(newPayload(0, protocol.PayloadBatch, protocol.BatchCertificate{Manifest: manifest}))
	}
	fixture.executeQuorum(protocol.PayloadDropoutNotice, protocol.Notice{})
	if fixture.GetClosure() != nil {
		return ""
	}
	return fixture.Result.AbortReason
}

func selectAll(int) bool { return true }

func repeatValue[T any](value T, count int) []T { return slices.Repeat([]T{value}, count) }

// listEqualCheckIns returns the sample counts of hospitalCount hospitals with workstationCount check-ins each.
func listEqualCheckIns(hospitalCount, workstationCount int, sampleCount uint32) [][]uint32 {
	return repeatValue(repeatValue(sampleCount, workstationCount), hospitalCount)
}

// The 760 workstations of 19 faulty hospitals exceed the minimum of 410, and only 6 honest ones get through.
func TestFaultyWorkstationsDoNotCountAsSurvivors(t *testing.T) {
	atRoster := newSizedFixture(repeatValue(40, 60))
	atRoster.sealRoster(append(listEqualCheckIns(19, 40, 1250), listEqualCheckIns(6, 1, 1250)...))
	if reason := atRoster.closeUploads(selectAll); !strings.HasPrefix(reason, "6 workstations") {
		t.Errorf("abort reason with 6 honest check-ins is %q, expected a count of 6", reason)
	}
	atClose := newSizedFixture(repeatValue(40, 60))
	atClose.sealRoster(listEqualCheckIns(60, 40, 1250))
	reason := atClose.closeUploads(func(position int) bool { return position < 29*40 })
	if !strings.HasPrefix(reason, "400 workstations") {
		t.Errorf("abort reason with 400 honest credits is %q, expected a count of 400", reason)
	}
}

// The faulty hospitals delay the upload of each large honest workstation except the victim's.
func TestSurvivorsOfNegligibleWeightDoNotCoverAnUpdate(t *testing.T) {
	const victimPosition = 19 * 40
	mixed := append(repeatValue[uint32](5000, 10), repeatValue[uint32](20, 30)...)
	state := newSizedFixture(repeatValue(40, 60))
	state.sealRoster(append(listEqualCheckIns(19, 40, 100_000), repeatValue(mixed, 41)...))
	reason := state.closeUploads(func(position int) bool {
		return position == victimPosition || state.Roster.CheckIns[position].SampleCount != 5000
	})
	if !strings.Contains(reason, "weight") {
		t.Errorf("abort reason is %q, expected one that names the weight", reason)
	}
}

// Only the victim's honest neighbors drop out, so the survivors suffice, but f hospitals know all of its pair masks.
func TestIsolatedWorkstationAbortsARoundWithEnoughSurvivors(t *testing.T) {
	const victimPosition = 19 * 40
	state := newSizedFixture(repeatValue(40, 60))
	state.sealRoster(listEqualCheckIns(60, 40, 1250))
	neighbors := state.Roster.Graph.ListNeighbors(victimPosition)
	reason := state.closeUploads(func(position int) bool {
		return position <= victimPosition || !slices.Contains(neighbors, position)
	})
	if !strings.Contains(reason, "in 19 other hospitals") {
		t.Errorf("abort reason is %q, expected neighbors in 19 other hospitals", reason)
	}
}

func TestAbsentHospitalsCannotForceAnAbort(t *testing.T) {
	for _, enrolledCounts := range [][]int{
		{1, 1, 1, 1}, {100, 100, 1, 1}, {900, 5, 4, 4}, append(repeatValue(100, 38), repeatValue(2, 22)...),
	} {
		var sampleCounts [][]uint32
		for _, count := range enrolledCounts {
			sampleCounts = append(sampleCounts, repeatValue[uint32](1250, count))
		}
		clear(sampleCounts[:(len(enrolledCounts)-1)/3])
		state := newSizedFixture(enrolledCounts)
		state.sealRoster(sampleCounts)
		if reason := state.closeUploads(selectAll); reason != "" {
			t.Errorf("hospitals of sizes %v abort without the f largest: %s", enrolledCounts, reason)
		}
	}
}
