package light_test

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/ledger"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// The member's first source is validator 0.
const (
	validatorCount, memberIndex = 4, 4
	hospitalSize                = 3
)

type fixture struct {
	*nodetest.Cluster
	member *nodetest.Validator
	// own holds the member's workstations, and others those of the validators' hospitals.
	own, others []*nodetest.Workstation
}

// newFixture returns four validators and a member whose gateway has not started.
func newFixture(t *testing.T, adjustments ...func(*membership.Settings)) *fixture {
	cluster := nodetest.NewClusterWithMembers(t, validatorCount, 1, hospitalSize, nodetest.ParameterCount,
		adjustments...)
	const firstOwn = memberIndex * hospitalSize
	return &fixture{
		Cluster: cluster, member: cluster.Validators[memberIndex],
		own: cluster.Workstations[firstOwn:], others: cluster.Workstations[:firstOwn],
	}
}

func (fixture *fixture) startMember() *fixture {
	fixture.member.Start()
	fixture.WaitUntil("the member's readiness", fixture.member.Core.IsReady)
	return fixture
}

func (fixture *fixture) countReceived(kind wire.Kind) (count int) {
	for _, envelope := range fixture.Delivered {
		if envelope.To == memberIndex && envelope.Message.Kind == kind {
			count++
		}
	}
	return count
}

func (fixture *fixture) requireModel(t *testing.T, digest wire.Digest) {
	t.Helper()
	for _, workstation := range fixture.own {
		request := protocol.Request{Operation: protocol.GetArtifact, Digest: &digest}
		if actual := wire.HashBytes(fixture.member.Call(workstation.Key, request).Body); actual != digest {
			t.Fatalf("the model has digest %v, expected %v", actual, digest)
		}
	}
}

func TestMemberIsCreditedAndFetchesEachModelOnce(t *testing.T) {
	for _, layerCount := range []int{1, 2} {
		fixture := newFixture(t, func(settings *membership.Settings) { settings.MaskLayerCount = layerCount })
		fixture.startMember()
		const roundCount = 2
		for range roundCount {
			fixture.requireModel(t, fixture.RunRound(fixture.Workstations...).ModelDigest)
		}
		if count := fixture.countReceived(wire.KindArtifact); count > roundCount+1 {
			t.Errorf("%d layers: %d models are downloaded, expected at most %d", layerCount, count, roundCount+1)
		}
		// A round needs its opening, its roster, the receipts of one batch and its result.
		if count := fixture.countReceived(wire.KindQueryAnswer); count > 4*roundCount+1 {
			t.Errorf("%d layers: %d queries are answered, expected at most %d", layerCount, count, 4*roundCount+1)
		}
	}
}

func TestBlocksOfOtherHospitalsCostALightGatewayNoMessage(t *testing.T) {
	fixture := newFixture(t).startMember()
	fixture.CheckIn(fixture.others[0])
	fixture.RunFor(time.Second)
	fixture.Delivered = nil
	start := fixture.Elapsed
	for _, workstation := range fixture.others[1:5] {
		fixture.CheckIn(workstation)
	}
	limit := validatorCount * int(1+(fixture.Elapsed-start)/peers.IdleInterval)
	if count := fixture.countReceived(wire.KindPeerStatus); count > limit {
		t.Errorf("the gateway gets %d heartbeats, expected at most the %d periodic ones", count, limit)
	}
}

func TestWipedGatewayExtendsItsChain(t *testing.T) {
	for _, layerCount := range []int{1, 2} {
		fixture := newFixture(t, func(settings *membership.Settings) { settings.MaskLayerCount = layerCount })
		fixture.startMember()
		fixture.CheckIn(fixture.Workstations...)
		fixture.Mask(fixture.Workstations...)
		fixture.Upload(fixture.own[0])
		fixture.member.Stop()
		fixture.member.Disk = memorystore.New()
		fixture.startMember()
		fixture.Upload(fixture.Workstations...)
		fixture.RequirePublished(fixture.Workstations...)
		if fixture.countReceived(wire.KindShardResponse) == 0 {
			t.Errorf("%d layers: the gateway has fetched no shard of its head", layerCount)
		}
	}
}

// falsifyMessage returns what a faulty validator sends in place of message.
func falsifyMessage(message wire.Message) wire.Message {
	switch message.Kind {
	case wire.KindPeerStatus:
		status := nodetest.Decode[peers.Status](message.Header)
		status.IsDue = true
		status.Remaining = -time.Second
		return wire.NewMessage(message.Kind, status)
	case wire.KindEvents:
		report := nodetest.Decode[round.EventReport](message.Header)
		for index := range report.Events {
			report.Events[index] = round.Event{Enrollment: &round.Enrollment{}, Phase: protocol.PhaseRecovery}
		}
		return wire.NewMessage(message.Kind, report)
	case wire.KindQueryAnswer:
		answer := nodetest.Decode[protocol.QueryAnswer](message.Header)
		slices.Reverse(answer.Response.Proofs)
		body := slices.Clone(message.Body)
		slices.Reverse(body)
		return wire.NewMessage(message.Kind, answer).WithBody(body)
	case wire.KindArtifact:
		return message.WithBody([]byte("fake"))
	default:
		return message
	}
}

func TestFaultyValidatorsCannotMisleadTheGateway(t *testing.T) {
	fixture := newFixture(t)
	fixture.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.From == 0 && envelope.To == memberIndex {
			envelope.Delay = 0
			envelope.Message = falsifyMessage(envelope.Message)
		}
	}
	fixture.startMember()
	fixture.requireModel(t, fixture.RunRound(fixture.Workstations...).ModelDigest)
}

func TestValidatorThatWithholdsAnswersIsNotAskedFirstAgain(t *testing.T) {
	fixture := newFixture(t)
	queryCount := 0
	fixture.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.To == 0 && envelope.Message.Kind == wire.KindQuery {
			envelope.IsDropped = true
			queryCount++
		}
	}
	fixture.startMember()
	fixture.CheckIn(fixture.Workstations...)
	fixture.Mask(fixture.own...)
	fixture.Upload(fixture.own...)
	if queryCount != 1 {
		t.Errorf("the validator gets %d queries, expected 1", queryCount)
	}
}

func TestLostCertificateIsOrderedThroughAnyOneValidator(t *testing.T) {
	for relay := range validatorCount {
		fixture := newFixture(t).startMember()
		isFirstCopySent := map[string]bool{}
		fixture.Intercept = func(envelope *nodetest.Envelope) {
			if envelope.From != memberIndex || !envelope.Message.Kind.IsLedger() {
				return
			}
			envelope.IsDropped = envelope.To != relay
			if envelope.To == relay && envelope.Message.Kind == ledger.KindPayloads {
				envelope.IsDropped = !isFirstCopySent[string(envelope.Message.Header)]
				isFirstCopySent[string(envelope.Message.Header)] = true
			}
		}
		fixture.RunRound(fixture.Workstations...)
	}
}

func TestPunctualCheckInAtADistantMemberIsAdmitted(t *testing.T) {
	fixture := newFixture(t).startMember()
	fixture.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.From == memberIndex {
			envelope.Delay = 500 * time.Millisecond
		}
	}
	workstation := fixture.own[0]
	workstation.Prepare(fixture.member)
	fixture.CheckIn(fixture.others...)
	deadline := fixture.Validators[0].Node.Inspect().Deadline
	fixture.RunFor(deadline.Sub(fixture.GetTime()) - 100*time.Millisecond)
	workstation.StartCheckIn(fixture.member)
	fixture.RequireSuccess(workstation)
}

func TestGatewayThatMissesEventsIsNotReady(t *testing.T) {
	fixture := newFixture(t).startMember()
	fixture.Intercept = func(envelope *nodetest.Envelope) {
		envelope.IsDropped = envelope.Message.Kind == wire.KindEvents
	}
	fixture.CheckIn(fixture.others...)
	fixture.Mask(fixture.others...)
	fixture.RunFor(peers.ContactTimeout + time.Second)
	if fixture.member.Core.IsReady() {
		t.Fatal("the gateway is ready in a phase that has ended")
	}
	fixture.Intercept = nil
	fixture.WaitUntil("the member's readiness", fixture.member.Core.IsReady)
}

func TestGatewayThatStallsWithinAPhaseIsNotReady(t *testing.T) {
	fixture := newFixture(t, func(settings *membership.Settings) {
		settings.CheckInTimeout = membership.Duration(time.Minute)
	}).startMember()
	fixture.Intercept = func(envelope *nodetest.Envelope) {
		envelope.IsDropped = envelope.Message.Kind == wire.KindEvents
	}
	fixture.own[0].Prepare(fixture.member)
	fixture.own[0].StartCheckIn(fixture.member)
	for elapsed := time.Second; elapsed < 2*peers.ContactTimeout; elapsed += time.Second {
		fixture.RunFor(time.Second)
		if expected := elapsed <= peers.ContactTimeout; fixture.member.Core.IsReady() != expected {
			t.Fatalf("IsReady() is %t after %v, expected %t", !expected, elapsed, expected)
		}
	}
	if response := fixture.own[0].Response; response == nil || response.Refusal == nil {
		t.Errorf("the waiting workstation has response %+v, expected a refusal that starts its failover", response)
	}
	fixture.Intercept = nil
	fixture.WaitUntil("the member's readiness", fixture.member.Core.IsReady)
}

func TestReturningGatewayWaitsForLaterEpochs(t *testing.T) {
	fixture := newFixture(t)
	fixture.member.ClockOffset = 2 * auditlog.TrustPeriod
	fixture.Validators[3].Stop()
	fixture.member.Start()
	fixture.RunFor(peers.ContactTimeout - time.Second)
	if status := fixture.member.Core.GetStatus(); status.IsReady || status.ConfirmedEpoch != 0 {
		t.Fatalf("the status is %+v before the last validator could answer, expected no confirmed epoch", status)
	}
	fixture.WaitUntil("the member's readiness", fixture.member.Core.IsReady)
}

func TestOneValidatorSufficesToProveALaterEpoch(t *testing.T) {
	fixture := newFixture(t)
	fixture.AddHospital()
	fixture.Intercept = func(envelope *nodetest.Envelope) {
		envelope.IsDropped = envelope.To == memberIndex && envelope.From != 3
	}
	fixture.member.Start()
	fixture.WaitUntil("the saved epoch", func() bool { return len(fixture.member.TrustStore.Epochs) == 1 })
	fixture.Intercept = nil
	fixture.WaitUntil("the member's readiness", fixture.member.Core.IsReady)
	fixture.RunRound(fixture.Workstations...)
}

func TestGatewayServesEndedRoundsAfterARestart(t *testing.T) {
	fixture := newFixture(t).startMember()
	fixture.RunRound(fixture.Workstations...)
	fixture.member.Stop()
	fixture.startMember()
	workstation := fixture.own[0]
	response := fixture.member.Call(workstation.Key, protocol.Request{Operation: protocol.GetReceipt, Round: 1})
	_, err := workstation.Trust.VerifyReceipt(response, 1, workstation.Key.GetPublicKey())
	fixture.RequireNoError(err)
	listRequest := protocol.Request{Operation: protocol.ListModels}
	expected := fixture.Validators[0].Call(workstation.Key, listRequest).Models
	if actual := fixture.member.Call(workstation.Key, listRequest).Models; !reflect.DeepEqual(actual, expected) {
		t.Errorf("the models are %+v, expected %+v", actual, expected)
	}
	unknownRequest := protocol.Request{Operation: protocol.GetArtifact, Digest: &wire.Digest{1}}
	if fixture.member.Call(workstation.Key, unknownRequest).Refusal == nil {
		t.Error("an unknown artifact is not refused")
	}
}

func TestValidatorAnswersOnlyReadsForTheGatewaysOwnHospital(t *testing.T) {
	fixture := newFixture(t)
	for expectedCount, queries := range [][]protocol.Query{
		{
			{Client: fixture.others[0].Key.GetPublicKey(), Request: protocol.Request{Operation: protocol.GetOpening}},
			{Client: fixture.own[0].Key.GetPublicKey(), Request: protocol.Request{Operation: protocol.SubmitCheckIn}},
		},
		{{Client: fixture.own[0].Key.GetPublicKey(), Request: protocol.Request{Operation: protocol.GetOpening}}},
	} {
		for _, query := range queries {
			fixture.Inject(memberIndex, 0, wire.NewMessage(wire.KindQuery, query))
			fixture.RunFor(time.Second)
		}
		if count := fixture.countReceived(wire.KindQueryAnswer); count != expectedCount {
			t.Errorf("%d queries are answered, expected %d", count, expectedCount)
		}
	}
}

func TestPaddedCheckpointIsNotCopiedIntoEachReceipt(t *testing.T) {
	fixture := newFixture(t).startMember()
	padding := "— witness " + strings.Repeat("A", 1<<16) + "\n"
	fixture.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.Message.Kind == wire.KindQueryAnswer {
			answer := nodetest.Decode[protocol.QueryAnswer](envelope.Message.Header)
			answer.Response.Checkpoint += padding
			envelope.Message = wire.NewMessage(wire.KindQueryAnswer, answer).WithBody(envelope.Message.Body)
		}
	}
	fixture.RunRound(fixture.Workstations...)
	if sizeBytes := len(fixture.own[0].Response.Proof.Text); sizeBytes > len(padding) {
		t.Errorf("the receipt has %d bytes, expected it without the padding", sizeBytes)
	}
}

// A workstation rejects an oversized response, and the gateway would give it the same one at each retry.
func TestPaddedAnswersAreNotPassedToWorkstations(t *testing.T) {
	padding := strings.Repeat("A", 1<<16)
	addExtraLine := func(proof *auditlog.Proof) {
		proof.Text = strings.Replace(proof.Text, "\n", "\nextra "+padding+"\n", 1)
	}
	for name, addPadding := range map[string]func(*protocol.Response){
		"signature": func(response *protocol.Response) {
			if response.Proof != nil {
				response.Proof.Text += "— witness " + padding + "\n"
			}
		},
		"extra line": func(response *protocol.Response) {
			if response.Proof != nil {
				addExtraLine(response.Proof)
			}
		},
		"extra line of a receipt": func(response *protocol.Response) {
			for index := range response.Proofs {
				addExtraLine(&response.Proofs[index])
			}
		},
		"prefix": func(response *protocol.Response) {
			response.Prefix = &auditlog.Prefix{Path: make([]wire.Digest, len(padding)/len(wire.Digest{}))}
			response.Prefixes = []auditlog.Prefix{*response.Prefix}
		},
	} {
		fixture := newFixture(t)
		fixture.falsifyAnswers(addPadding)
		fixture.startMember().CheckIn(fixture.Workstations...)
		fixture.Mask(fixture.own...)
		fixture.Upload(fixture.own...)
		for _, request := range []protocol.Request{
			{Operation: protocol.GetOpening, Round: 1},
			{Operation: protocol.GetOpening, Round: 1, KnownSizes: []int64{1}},
			{Operation: protocol.GetRoster, Round: 1}, {Operation: protocol.GetReceipt, Round: 1},
		} {
			response := fixture.member.Call(fixture.own[0].Key, request)
			if sizeBytes := len(wire.Encode(response)); response.Proof == nil || sizeBytes > len(padding) {
				t.Errorf("%s: operation %d gets %d bytes, expected a proof without the padding",
					name, request.Operation, sizeBytes)
			}
			if len(response.Prefixes) != len(request.KnownSizes) {
				t.Errorf("%s: the opening has no prefix, expected that of an honest validator", name)
			}
		}
	}
}

func TestReadsOfFutureEntriesBlockNoOtherQuery(t *testing.T) {
	fixture := newFixture(t).startMember()
	for offset := range int64(validatorCount) {
		request := &protocol.Request{Operation: protocol.GetEntries, Start: 1<<40 + offset, End: 1 << 41}
		session := nodetest.OpenSession(fixture.member.Core, fixture.own[0].Key.GetPublicKey())
		session.HandleRequest(request, func(*protocol.Response) {})
	}
	fixture.RunRound(fixture.Workstations...)
}

func TestReceiptDoesNotWaitForADeferredCheckpoint(t *testing.T) {
	fixture := newFixture(t).startMember()
	fixture.CheckIn(fixture.Workstations...)
	fixture.Mask(fixture.Workstations...)
	validator := fixture.Validators[0].Node
	for _, workstation := range fixture.own {
		logSize := validator.GetStatus().LogSize
		workstation.StartUpload(fixture.member)
		fixture.WaitUntil("the credit", func() bool { return validator.GetStatus().LogSize > logSize })
		// The event, the query and its answer take one delay each, and validators differ by another.
		fixture.RunFor(6 * nodetest.Latency)
		if workstation.Response == nil {
			t.Fatalf("workstation %d has no receipt six message delays after its credit", workstation.ID)
		}
	}
}

func TestValidatorThatHasJustFailedIsNotAskedForReceipts(t *testing.T) {
	fixture := newFixture(t).startMember()
	fixture.CheckIn(fixture.Workstations...)
	fixture.Mask(fixture.own...)
	fixture.Intercept = func(envelope *nodetest.Envelope) {
		envelope.IsDropped = envelope.From == 0 && envelope.To == memberIndex
		if envelope.To == 0 && envelope.Message.Kind == wire.KindQuery {
			t.Error("the validator gets a query, although it has not reported the credit")
		}
	}
	fixture.Upload(fixture.own...)
}
