package round_test

import (
	"slices"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

// Hospital B has a standby and the workstations 1 and 4, which workstations of other hospitals separate.
func TestHospitalViewSeesOnlyItsPartOfMixedBundles(t *testing.T) {
	const hospital = 1
	fixture := newFixture(4)
	snapshot := *fixture.Snapshot
	members := &snapshot.Membership
	members.Hospitals[hospital].Standby.Key = identity.PublicKey{1}
	members.Workstations = append(members.Workstations, membership.Workstation{Name: "B2", Hospital: "B"})
	fixture.State, _ = round.Open(&snapshot)

	group := protocol.CheckInGroup{Hospital: identity.RemoteHospitals}
	manifest := protocol.BatchManifest{Commitment: protocol.BatchCommitment{Hospital: identity.RemoteHospitals}}
	for workstation := uint32(1); workstation <= 4; workstation++ {
		commitments := make([]byte, fixture.Scheme.GetCommitmentsLength())
		group.CheckIns = append(group.CheckIns,
			protocol.CheckIn{Workstation: workstation, SampleCount: 1, Commitments: commitments})
		member := protocol.BatchMember{Workstation: workstation}
		manifest.Commitment.Members = append(manifest.Commitment.Members, member)
		manifest.Countersignatures = append(manifest.Countersignatures, protocol.Countersignature{})
	}
	acceptances := slices.Repeat([]protocol.Acknowledgement{{Accepted: protocol.Bitmap{0b1111}}}, 3)
	fixture.execute(fixture.newGroup(0, 0, 1, 2), newPayload(0, protocol.PayloadCheckIns,
		protocol.CheckInCertificate{Group: group, Acknowledgements: acceptances}))
	fixture.executeQuorum(protocol.PayloadRosterNotice, protocol.Notice{})
	firstIndex := fixture.Frontier.Size
	payloads := []*protocol.Payload{newPayload(0, protocol.PayloadBatch, protocol.BatchCertificate{Manifest: manifest})}
	entries, _ := fixture.ExecuteBlock(&protocol.FinalizedBlock{Height: fixture.Height + 1, Payloads: payloads})

	events := fixture.ListEvents(hospital)
	opening, err := wire.Decode[protocol.Opening](fixture.OpeningBytes)
	if err != nil {
		t.Fatal(err)
	}
	view := round.NewHospitalView(opening, hospital, events[0].Enrollment)
	for _, event := range events[1:] {
		view.ApplyEvent(event)
	}
	if view.CountExpected(hospital) != 2 || view.CountMissing(hospital) != 0 || fixture.CountMissing(hospital) != 0 {
		t.Errorf("the view expects %d workstations and misses %d, and the ledger misses %d; expected 2, 0 and 0",
			view.CountExpected(hospital), view.CountMissing(hospital), fixture.CountMissing(hospital))
	}
	for workstation, name := range map[uint32]string{1: "B", 4: "B2"} {
		credit := view.FindCredit(workstation)
		index := credit.FirstCreditIndex + int64(slices.Index(credit.Credited, workstation))
		entry, err := auditlog.ParseEntry[auditlog.Contribution](entries[index-firstIndex], auditlog.TypeContribution)
		if err != nil || entry.Workstation != name {
			t.Errorf("the credit of workstation %q names entry %+v (error %v)", name, entry, err)
		}
	}
}
