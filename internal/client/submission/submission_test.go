package submission

import (
	"bytes"
	"crypto/rand"
	"errors"
	"slices"
	"sync"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/secagg/prg"
	"tavora.example/fedledger/internal/testing/ledgertest"
	"tavora.example/fedledger/internal/wire"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// participant is a participation with its connection to the ledger.
type participant struct {
	*Participation
	t       testing.TB
	gateway *ledgertest.Session
}

func newParticipant(t testing.TB, ledger *ledgertest.Ledger, id int) *participant {
	key := ledgertest.DeriveKey(ledgertest.FormatWorkstation(id))
	trust := NewTrust(ledger.Genesis.GetCommittee(), ledger.Genesis.Membership.Hospitals)
	member := &participant{t: t, gateway: ledger.OpenSession(key.GetPublicKey())}
	response := member.call(protocol.Request{Operation: protocol.GetOpening}, nil)
	member.Participation = requireValue(NewParticipation(trust, key, requireValue(trust.VerifyOpening(response, 1)),
		*response.Enrollment))
	member.call(requireValue(member.MakeCheckIn(rand.Reader, 100)), nil)
	return member
}

func (member *participant) call(request protocol.Request, body []byte) *protocol.Response {
	response := member.gateway.HandleRequest(member.t.Context(), &request, body)
	if response.Refusal != nil {
		member.t.Fatal(response.Refusal)
	}
	return response
}

func (member *participant) callInRound(operation protocol.Operation, body []byte) *protocol.Response {
	return member.call(protocol.Request{Operation: operation, Round: member.opening.Domain.Round}, body)
}

func (member *participant) verifyRoster() *participant {
	if _, _, err := member.VerifyRoster(member.callInRound(protocol.GetRoster, nil)); err != nil {
		member.t.Fatal(err)
	}
	return member
}

func (member *participant) submit(update *Update) *protocol.Response {
	var body bytes.Buffer
	requireValue(update.WriteTo(&body))
	return member.call(requireValue(update.Countersign(member.callInRound(protocol.FinishUpload,
		body.Bytes()).Commitment)), nil)
}

func TestMaskedUpdatesSumToThePlainSum(t *testing.T) {
	const parameterCount, memberCount, dropout = 2*chunkLength + 5, 8, 3
	ledger := ledgertest.New(4, memberCount, parameterCount)
	var members []*participant
	for id := range memberCount {
		members = append(members, newParticipant(t, ledger, id))
	}
	ledger.SealRoster()
	roster := members[0].verifyRoster().roster
	graph := roster.content.NewGraph(roster.digest, members[0].opening.Model)
	expected, sum := make([]int32, parameterCount), make([]uint32, parameterCount)
	isCredited, secrets := make([]bool, memberCount), make([]escrow.Scalar, memberCount)
	for id, member := range members {
		if secrets[id] = member.secrets[escrow.MaskKey]; id == dropout {
			continue
		}
		isCredited[id], secrets[id] = true, member.secrets[escrow.SelfMaskSeed]
		encoded := make([]int32, parameterCount)
		for index := range encoded {
			encoded[index] = int32(index*(id+1)%2001 - 1000)
			expected[index] += encoded[index]
		}
		response := member.submit(requireValue(member.verifyRoster().Mask(encoded)))
		if entry := requireValue(member.trust.VerifyReceipt(response, 1,
			member.key.GetPublicKey())); entry.Workstation != member.enrollment.Name {
			t.Errorf("the receipt credits %q, expected %q", entry.Workstation, member.enrollment.Name)
		}
		field.AddVector(sum, ledger.GetMaskedUpdate(1, uint32(id)))
	}
	terms := requireValue(graph.ListUnmaskingTerms(isCredited, secrets))
	prg.NewMaskSet(terms).AddTo(sum, 0)
	actual := make([]int32, parameterCount)
	if field.LiftSigned(actual, sum); !slices.Equal(actual, expected) {
		t.Error("the unmasked sum differs from the sum of the credited updates")
	}
}

func newMemberOfRoster(t testing.TB, parameterCount int) (*ledgertest.Ledger, *participant) {
	ledger := ledgertest.New(4, 2, parameterCount)
	member := newParticipant(t, ledger, 0)
	newParticipant(t, ledger, 1)
	ledger.SealRoster()
	return ledger, member.verifyRoster()
}

func TestSecretsMaskOneUpdate(t *testing.T) {
	_, member := newMemberOfRoster(t, 2)
	limit := member.GetCoordinateLimit()
	budget := int32(member.GetBudget())
	for _, encoded := range [][]int32{{0}, {0, budget + 1}, {-budget, 1}} {
		if _, err := member.Mask(encoded); err == nil {
			t.Fatalf("update %v is accepted with budget %d", encoded, budget)
		}
	}
	requireValue(member.Mask([]int32{limit, -limit}))
	// Neither a repeated check-in nor a repeated roster may bring the secrets back.
	requireValue(member.MakeCheckIn(rand.Reader, 100))
	if _, err := member.verifyRoster().Mask([]int32{0, 0}); !errors.Is(err, ErrAlreadyMasked) {
		t.Errorf("error is %v, expected ErrAlreadyMasked", err)
	}
}

func TestCheckInIsRepeatable(t *testing.T) {
	member := newParticipant(t, ledgertest.New(4, 1, 1), 0)
	if request := requireValue(member.MakeCheckIn(rand.Reader, 100)); request.CheckIn != member.checkIn.CheckIn {
		t.Error("a second call made another check-in")
	}
	if _, err := member.MakeCheckIn(rand.Reader, 101); err == nil {
		t.Error("a second sample count is accepted")
	}
	fresh := requireValue(NewParticipation(member.trust, member.key, member.opening, member.enrollment))
	for _, sampleCount := range []uint32{0, ledgertest.MaxSampleCount + 1} {
		if _, err := fresh.MakeCheckIn(rand.Reader, sampleCount); err == nil {
			t.Errorf("sample count %d is accepted", sampleCount)
		}
	}
}

func TestConcurrentWritersSendTheSameMaskedBytes(t *testing.T) {
	_, member := newMemberOfRoster(t, 3*chunkLength+1)
	update := requireValue(member.Mask(make([]int32, 3*chunkLength+1)))
	var bodies [3]bytes.Buffer
	var writers sync.WaitGroup
	for index := range bodies {
		writers.Go(func() { requireValue(update.WriteTo(&bodies[index])) })
	}
	writers.Wait()
	for index := range bodies {
		if !bytes.Equal(bodies[index].Bytes(), field.AsBytes(update.GetVector())) ||
			bytes.Contains(bodies[index].Bytes(), make([]byte, 8)) {
			t.Errorf("body %d differs from the masked update or has unmasked zeros", index)
		}
	}
}

func TestInvalidRostersAreRefused(t *testing.T) {
	for name, test := range map[string]struct {
		edit     func(*protocol.Roster)
		isAbsent bool
	}{
		"absent": {func(roster *protocol.Roster) { roster.Members = roster.Members[1:] }, true},
		"other mask key": {
			func(roster *protocol.Roster) { roster.Members[0].MaskPublicKey = roster.Members[1].MaskPublicKey }, true,
		},
		"other hospital":   {func(roster *protocol.Roster) { roster.Members[0].Hospital = 2 }, true},
		"repeated member":  {func(roster *protocol.Roster) { roster.Members[1].Workstation = 0 }, false},
		"unsorted":         {func(roster *protocol.Roster) { slices.Reverse(roster.Members) }, false},
		"unknown hospital": {func(roster *protocol.Roster) { roster.Members[1].Hospital = 4 }, false},
		"two mask layers": {func(roster *protocol.Roster) {
			roster.MaskLayerCount = 2
			roster.LayerKeys = make([]byte, 2*2*escrow.PointLength)
		}, false},
		"no mask layer": {func(roster *protocol.Roster) { roster.MaskLayerCount = 0 }, false},
		"other domain":  {func(roster *protocol.Roster) { roster.Domain.Round++ }, false},
	} {
		ledger := ledgertest.New(4, 2, 1)
		member := newParticipant(t, ledger, 0)
		newParticipant(t, ledger, 1)
		ledger.SealRoster(test.edit)
		if _, _, err := member.VerifyRoster(member.callInRound(protocol.GetRoster, nil)); err == nil ||
			errors.Is(err, ErrNotOnRoster) != test.isAbsent {
			t.Errorf("%s: error is %v", name, err)
		}
		if _, err := member.Mask([]int32{0}); !errors.Is(err, ErrNoRoster) {
			t.Errorf("%s: error of Mask is %v, expected ErrNoRoster", name, err)
		}
	}
}

func TestCountersignRequiresTheOwnUpdate(t *testing.T) {
	_, member := newMemberOfRoster(t, 1)
	update := requireValue(member.Mask([]int32{0}))
	own := protocol.BatchMember{UpdateDigest: update.GetDigest()}
	for name, commitment := range map[string]protocol.BatchCommitment{
		"empty":          {},
		"other digest":   {Members: []protocol.BatchMember{{}}},
		"other ID":       {Members: []protocol.BatchMember{{Workstation: 4, UpdateDigest: own.UpdateDigest}}},
		"repeated":       {Members: []protocol.BatchMember{own, own}},
		"other hospital": {Hospital: 1, Members: []protocol.BatchMember{own}},
	} {
		if _, err := update.Countersign(&commitment); err == nil {
			t.Errorf("%s: the batch is countersigned", name)
		}
	}
}

func TestAnswersAreBoundToTheirRoundAndContent(t *testing.T) {
	ledger, first := newMemberOfRoster(t, 1)
	oldOpening, oldRoster := first.callInRound(protocol.GetOpening, nil), first.callInRound(protocol.GetRoster, nil)
	first.submit(requireValue(first.Mask([]int32{1})))
	ledger.EndEpoch()
	second := newParticipant(t, ledger, 0)
	ledger.SealRoster()
	trust, key := second.trust, second.key.GetPublicKey()
	receipt, result := first.callInRound(protocol.GetReceipt, nil), first.callInRound(protocol.GetResult, nil)
	if trust.GetEpoch() != 2 || trust.GetValidators()[0].Key == ledger.Genesis.Membership.Hospitals[0].Key {
		t.Fatalf("epoch is %d, expected 2 with new validator keys", trust.GetEpoch())
	}
	if requireValue(trust.VerifyReceipt(receipt, 1, key)).Round != 1 ||
		requireValue(trust.VerifyResult(result, 1)).Outcome != auditlog.OutcomePublished {
		t.Error("the receipt or the result of the previous epoch is wrong")
	}
	changedOpening := second.callInRound(protocol.GetOpening, nil)
	changedRoster := second.callInRound(protocol.GetRoster, nil)
	opening := second.opening.Opening
	opening.IsPaused = true
	changedOpening.Opening = wire.Encode(opening)
	roster := requireValue(wire.Decode[protocol.Roster](changedRoster.Roster))
	roster.TotalWeight++
	changedRoster.Roster = wire.Encode(roster)
	getError := func(_ any, err error) error { return err }
	getRosterError := func(_, _ any, err error) error { return err }
	for name, err := range map[string]error{
		"older opening":         getError(trust.VerifyOpening(oldOpening, 0)),
		"opening below minimum": getError(trust.VerifyOpening(second.callInRound(protocol.GetOpening, nil), 3)),
		"changed opening":       getError(trust.VerifyOpening(changedOpening, 0)),
		"no proof":              getError(trust.VerifyOpening(&protocol.Response{}, 0)),
		"older roster":          getRosterError(second.VerifyRoster(oldRoster)),
		"changed roster":        getRosterError(second.VerifyRoster(changedRoster)),
		"older receipt":         getError(trust.VerifyReceipt(receipt, 2, key)),
		"another's receipt": getError(trust.VerifyReceipt(receipt, 1,
			ledger.Genesis.Membership.Workstations[1].Key)),
		"older result":      getError(trust.VerifyResult(result, 2)),
		"receipt as result": getError(trust.VerifyResult(receipt, 1)),
	} {
		if err == nil {
			t.Errorf("%s is accepted", name)
		}
	}
}
