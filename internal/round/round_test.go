package round_test

import (
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/wire"
)

// fixture is round 1 of hospitals with one workstation each, whose ID is the hospital's index.
type fixture struct {
	*round.State
	keys []*identity.PrivateKey
	// next is set once the round has ended.
	next *round.Snapshot
}

func newFixture(hospitalCount int) *fixture {
	manifest, _ := model.NewFlatModel(5)
	genesis, created := &membership.Genesis{}, &fixture{}
	genesis.Version = membership.GenesisVersion
	members := &genesis.Membership
	members.Settings, members.Manifest = membership.GetDefaultSettings(membership.PrivacyExact), *manifest
	for index := range hospitalCount {
		key, name := identity.NewKeyFromSeed([32]byte{byte(index)}), string(rune('A'+index))
		created.keys = append(created.keys, key)
		members.Hospitals = append(members.Hospitals, membership.Hospital{Name: name, Key: key.GetPublicKey()})
		members.Workstations = append(members.Workstations, membership.Workstation{Name: name, Hospital: name})
	}
	snapshot, _ := round.NewGenesisSnapshot(genesis)
	created.State, _ = round.Open(snapshot)
	return created
}

func newPayload(author int, kind protocol.PayloadKind, body any) *protocol.Payload {
	return &protocol.Payload{
		Epoch: 1, Round: 1, Author: identity.ValidatorIndex(author), Kind: kind, Body: wire.Encode(body),
	}
}

func (fixture *fixture) execute(payloads ...*protocol.Payload) {
	_, fixture.next = fixture.ExecuteBlock(&protocol.FinalizedBlock{Height: fixture.Height + 1, Payloads: payloads})
}

func (fixture *fixture) executeQuorum(kind protocol.PayloadKind, body any) {
	for author := range fixture.Committee.GetQuorum() {
		fixture.execute(newPayload(author, kind, body))
	}
}

func (fixture *fixture) acknowledge(subject wire.Digest, signers ...int) (acknowledgements []protocol.Acknowledgement) {
	for _, signer := range signers {
		signature := fixture.keys[signer].Sign(protocol.ComputeAcknowledgementDigest(fixture.Domain, subject,
			protocol.Bitmap{1}))
		acknowledgements = append(acknowledgements, protocol.Acknowledgement{
			Attestation: identity.Attestation{Signer: identity.ValidatorIndex(signer), Signature: signature},
			Accepted:    protocol.Bitmap{1},
		})
	}
	return acknowledgements
}

func (fixture *fixture) newGroup(workstation int, signers ...int) *protocol.Payload {
	scheme := escrow.Scheme{Threshold: fixture.Committee.GetThreshold(), MaskLayerCount: 1}
	checkIn := protocol.CheckIn{
		Workstation: uint32(workstation),
		SampleCount: 1,
		Commitments: make([]byte, scheme.GetCommitmentsLength()),
	}
	group := protocol.CheckInGroup{Hospital: identity.HospitalIndex(workstation), CheckIns: []protocol.CheckIn{checkIn}}
	return newPayload(0, protocol.PayloadCheckIns, protocol.CheckInCertificate{
		Group: group, Acknowledgements: fixture.acknowledge(group.ComputeDigest(fixture.Domain), signers...),
	})
}

func (fixture *fixture) newBatch(workstation int, signers ...int) *protocol.Payload {
	manifest := protocol.BatchManifest{
		Commitment: protocol.BatchCommitment{
			Hospital: identity.HospitalIndex(workstation),
			Members:  []protocol.BatchMember{{Workstation: uint32(workstation)}},
		},
		Countersignatures: []protocol.Countersignature{{Fingerprint: []byte{1, 2, 3, 4}}},
	}
	return newPayload(0, protocol.PayloadBatch, protocol.BatchCertificate{
		Manifest: manifest, Acknowledgements: fixture.acknowledge(manifest.ComputeDigest(fixture.Domain), signers...),
	})
}

// newFixtureInPhase returns a round of 4 hospitals in which each workstation has completed the phases before phase.
func newFixtureInPhase(phase protocol.Phase) *fixture {
	created := newFixture(4)
	if phase > protocol.PhaseCheckIn {
		for workstation := range 4 {
			created.execute(created.newGroup(workstation, 0, 1, 2))
		}
		created.executeQuorum(protocol.PayloadRosterNotice, protocol.Notice{})
	}
	if phase > protocol.PhaseSubmit {
		for workstation := range 3 {
			created.execute(created.newBatch(workstation, 0, 1, 2))
		}
		created.executeQuorum(protocol.PayloadDropoutNotice, protocol.Notice{})
	}
	return created
}

func TestCertificatesNeedAQuorumOfDistinctSigners(t *testing.T) {
	state := newFixture(4)
	for _, newCertificate := range []func(int, ...int) *protocol.Payload{state.newGroup, state.newBatch} {
		if err := round.ValidatePayload(state.Committee, newCertificate(0, 0, 1, 3)); err != nil {
			t.Fatal(err)
		}
		for _, signers := range [][]int{nil, {0, 1}, {0, 1, 1}, {0, 1, 0}, {2, 2, 2, 2}} {
			if payload := newCertificate(0, signers...); round.ValidatePayload(state.Committee, payload) == nil {
				t.Errorf("a certificate of kind %d with signers %v is valid", payload.Kind, signers)
			}
		}
	}
}

func TestNoticesAndVotesCountOncePerAuthor(t *testing.T) {
	for phase, kind := range map[protocol.Phase]protocol.PayloadKind{
		protocol.PhaseCheckIn:  protocol.PayloadRosterNotice,
		protocol.PhaseSubmit:   protocol.PayloadDropoutNotice,
		protocol.PhaseRecovery: protocol.PayloadResult,
	} {
		state := newFixtureInPhase(phase)
		for index, author := range []int{0, 1, 1, 0, 1, 2} {
			if state.Phase != phase || state.Result != nil {
				t.Fatalf("phase %v ended after %d payloads of 2 authors", phase, index)
			}
			if kind == protocol.PayloadResult {
				state.execute(newPayload(author, kind, protocol.Result{}))
			} else {
				state.execute(newPayload(author, kind, protocol.Notice{UnixMillis: int64(index)}))
			}
		}
		if state.Phase == phase && state.Result == nil {
			t.Errorf("phase %v goes on after 3 authors", phase)
		}
	}
}

func TestResultNeedsMatchingVotesAndALateBatchIsVoid(t *testing.T) {
	state := newFixtureInPhase(protocol.PhaseRecovery)
	state.execute(state.newBatch(3, 0, 1, 2),
		newPayload(3, protocol.PayloadResult, protocol.Result{IsModelApplied: true}))
	for author := range 3 {
		if state.Result != nil {
			t.Fatalf("the round ended with %d matching votes", author)
		}
		state.execute(newPayload(author, protocol.PayloadResult, protocol.Result{}))
	}
	if result := state.Result; result == nil || result.IsModelApplied || result.ContributionCount != 3 ||
		result.DropoutCount != 1 {
		t.Fatalf("result is %+v, expected the majority's, with 3 contributions and 1 dropout", result)
	}
}

func TestFalseClocksKeepTheAgreedTimeInTheHonestRange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const earliest, latest = 1000, 2000
		hospitalCount := rapid.IntRange(4, 60).Draw(t, "hospitalCount")
		state, times := newFixture(hospitalCount), make([]int64, identity.GetQuorum(hospitalCount))
		falseTime := rapid.SampledFrom([]int64{0, math.MaxInt32}).Draw(t, "falseTime")
		for index := range times {
			if times[index] = falseTime; index >= identity.GetFaultLimit(hospitalCount) {
				times[index] = rapid.Int64Range(earliest, latest).Draw(t, "time")
			}
		}
		for author, unixMillis := range rapid.Permutation(times).Draw(t, "order") {
			state.execute(newPayload(author, protocol.PayloadRosterNotice, protocol.Notice{UnixMillis: unixMillis}))
		}
		if state.UnixMillis < earliest || state.UnixMillis > latest {
			t.Fatalf("the agreed time is %d, expected %d to %d", state.UnixMillis, earliest, latest)
		}
	})
}

func TestEarlyNoticesSealOnlyACompleteRoster(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const unixMillis = 1000
		state := newFixture(4)
		var payloads []*protocol.Payload
		for index := range 4 {
			payloads = append(payloads, state.newGroup(index, 0, 1, 2))
		}
		for author := range state.Committee.GetQuorum() {
			notice := protocol.Notice{UnixMillis: unixMillis}
			payloads = append(payloads, newPayload(author, protocol.PayloadEarlyNotice, notice))
		}
		for index, payload := range rapid.Permutation(payloads).Draw(t, "order") {
			if state.Roster != nil {
				t.Fatalf("the roster is sealed after %d payloads, expected %d", index, len(payloads))
			}
			state.execute(payload)
		}
		if state.Roster == nil || state.UnixMillis != unixMillis {
			t.Fatalf("phase=%v and UnixMillis=%d, expected a roster at %d", state.Phase, state.UnixMillis, unixMillis)
		}
	})
}

// FuzzExecutePayload requires that one author's valid payload never panics, ends a phase, or credits anyone twice.
func FuzzExecutePayload(f *testing.F) {
	state := newFixture(4)
	for _, payload := range []*protocol.Payload{
		state.newGroup(0, 0, 1, 2), state.newBatch(0, 0, 1, 2),
		newPayload(0, protocol.PayloadDropoutNotice, protocol.Notice{UnixMillis: math.MaxInt64}),
		newPayload(0, protocol.PayloadRecovery, protocol.Recovery{Shares: make([]byte, 33)}),
		newPayload(0, protocol.PayloadResult, protocol.Result{}),
		newPayload(0, protocol.PayloadEquivocation, protocol.Equivocation{Offender: 3}),
		newPayload(0, protocol.PayloadEquivocation, protocol.Equivocation{Offender: 4}),
		newPayload(0, protocol.PayloadGovernance, governance.Submission{
			Action: newProposal(newStudyChange("lung", []int{0, 1, 2}, newExactSettings())),
		}),
		newPayload(0, protocol.PayloadGovernance, governance.Submission{
			Action: governance.Action{Lead: new(newLeadQuery("ages", true))},
		}),
		newPayload(0, protocol.PayloadRosterNotice, nil), newPayload(0, protocol.PayloadGovernance, nil),
	} {
		f.Add(uint8(payload.Kind), payload.Body)
	}
	f.Fuzz(func(t *testing.T, kind uint8, body []byte) {
		payload := &protocol.Payload{Epoch: 1, Round: 1, Kind: protocol.PayloadKind(kind), Body: body}
		if round.ValidatePayload(state.Committee, payload) != nil {
			return
		}
		for phase := protocol.PhaseCheckIn; phase <= protocol.PhaseRecovery; phase++ {
			target := newFixtureInPhase(phase)
			if target.execute(slices.Repeat([]*protocol.Payload{payload}, 4)...); target.Phase != phase ||
				target.Result != nil || len(target.Batches) != target.CountCredits() {
				t.Fatalf("phase %v became %v, with result %+v, %d batches and %d credits",
					phase, target.Phase, target.Result, len(target.Batches), target.CountCredits())
			}
		}
	})
}

func FuzzDecodeSnapshot(f *testing.F) {
	f.Add(newFixture(4).EncodedSnapshot.Join())
	f.Fuzz(func(t *testing.T, data []byte) {
		if snapshot, err := round.DecodeSnapshot(data); err == nil && snapshot.Version > round.SnapshotVersion {
			t.Fatalf("version %d is accepted", snapshot.Version)
		}
	})
}
