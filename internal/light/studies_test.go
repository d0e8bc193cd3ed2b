package light_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http/httptest"
	"regexp"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/core/artifact"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/knownissue"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/validator/dashboard"
	"tavora.example/fedledger/internal/wire"
)

var trainerArchive = bytes.Repeat([]byte("archive"), 100_000)

// newStudyFixture returns a running member in a consortium whose study 0 is paused.
func newStudyFixture(t *testing.T) *fixture {
	fixture := newFixture(t).startMember()
	fixture.ApproveChange(governance.Change{Kind: governance.PauseTraining})
	return fixture
}

func (fixture *fixture) startStudy(
	name string, parameterCount int, hospitals ...int,
) (membership.StudyID, []*nodetest.Workstation) {
	id := fixture.CreateStudy(nodetest.StudyOptions{
		Name: name, Hospitals: hospitals, ParameterCount: parameterCount, Trainer: trainerArchive,
	})
	return id, fixture.JoinStudy(id, hospitals...)
}

func (fixture *fixture) getModel(id membership.StudyID) wire.Digest {
	view, _ := fixture.GetSnapshot().GetStudy(id)
	return view.Model
}

// countArtifactBytes returns what validators have sent the member of the artifact with digest.
func (fixture *fixture) countArtifactBytes(digest wire.Digest) (sizeBytes int) {
	for _, envelope := range fixture.Delivered {
		if message := envelope.Message; envelope.To == memberIndex && message.Kind == wire.KindArtifact &&
			nodetest.Decode[artifact.Answer](message.Header).Request.Digest == digest {
			sizeBytes += len(message.Body)
		}
	}
	return sizeBytes
}

func (fixture *fixture) listStudyRequests(id membership.StudyID, digests ...wire.Digest) []protocol.Request {
	requests := []protocol.Request{
		{Operation: protocol.GetTask, Study: id},
		{Operation: protocol.GetOpening, Study: id},
		{Operation: protocol.ListModels, Study: id},
	}
	for _, digest := range digests {
		requests = append(requests, protocol.Request{Operation: protocol.GetArtifact, Study: id, Digest: &digest})
	}
	return requests
}

// requireNoAccess tries each read of study id at gateway, and also its artifacts through study 0.
func (fixture *fixture) requireNoAccess(
	t *testing.T, gateway *nodetest.Validator, client *nodetest.Workstation, id membership.StudyID,
	digests ...wire.Digest,
) {
	t.Helper()
	requests := fixture.listStudyRequests(id, digests...)
	if snapshot := fixture.GetSnapshot(); snapshot.OpenStudy == id {
		requests = append(requests, protocol.Request{Operation: protocol.GetRoster, Round: snapshot.Domain.Round})
	}
	for _, request := range requests {
		if refusal := gateway.Call(client.Key, request).Refusal; refusal == nil ||
			refusal.Code != protocol.RefusalNotJoined {
			t.Errorf("gateway %d answers operation %d of workstation %d with %v, expected not_joined",
				gateway.Index, request.Operation, client.ID, refusal)
		}
	}
	for _, digest := range digests {
		response := gateway.Call(client.Key, protocol.Request{Operation: protocol.GetArtifact, Digest: &digest})
		if response.Refusal == nil {
			t.Errorf("gateway %d serves artifact %v of study %d as one of study 0", gateway.Index, digest, id)
		}
	}
	response := gateway.Call(client.Key, protocol.Request{Operation: protocol.GetOpening})
	if opening := nodetest.Decode[protocol.Opening](response.Opening); opening.Terms != nil {
		t.Errorf("gateway %d serves the opening of study %q as that of study 0", gateway.Index, opening.Terms.Name)
	}
}

func (fixture *fixture) requireAccess(
	t *testing.T, client *nodetest.Workstation, id membership.StudyID, digests ...wire.Digest,
) {
	t.Helper()
	for _, request := range fixture.listStudyRequests(id, digests...) {
		response := client.Home.Call(client.Key, request)
		if response.Refusal != nil || request.Digest != nil && wire.HashBytes(response.Body) != *request.Digest {
			t.Errorf("operation %d of workstation %d gets %v and %d bytes, expected its answer",
				request.Operation, client.ID, response.Refusal, len(response.Body))
		}
	}
}

func TestMemberFetchesOnlyTheModelsOfItsStudies(t *testing.T) {
	const largeParameterCount = 100_000
	fixture := newStudyFixture(t)
	ownID, own := fixture.startStudy("own", largeParameterCount, 0, 1, memberIndex)
	otherID, others := fixture.startStudy("other", 31, 1, 2, 3)
	firstModel := fixture.getModel(ownID)
	var otherDigests []wire.Digest
	for range 3 {
		result := fixture.RunRound(others...)
		otherDigests = append(otherDigests, result.ModelDigest, result.AggregateDigest)
		result = fixture.RunRound(own...)
		fixture.requireAccess(t, fixture.own[0], ownID, result.ModelDigest, wire.HashBytes(trainerArchive))
		if sizeBytes := fixture.countArtifactBytes(result.ModelDigest); sizeBytes > 0 || !result.IsModelApplied {
			t.Errorf("the member got %d bytes of the model of %+v, expected only its aggregate", sizeBytes, result)
		}
	}
	if sizeBytes := fixture.countArtifactBytes(firstModel); sizeBytes > 5*largeParameterCount {
		t.Errorf("the member got %d bytes of the first model, expected one copy", sizeBytes)
	}
	if sizeBytes := fixture.countArtifactBytes(wire.HashBytes(trainerArchive)); sizeBytes > len(trainerArchive)*5/4 {
		t.Errorf("the member got %d bytes of the archive, expected one copy", sizeBytes)
	}
	fixture.requireNoAccess(t, fixture.member, fixture.own[0], otherID, otherDigests...)
	for _, digest := range otherDigests {
		request := artifact.Request{Digest: digest, Number: artifact.IndexNumber}
		fixture.Inject(memberIndex, 1, wire.NewMessage(wire.KindArtifactRequest, request))
		fixture.RunFor(10 * nodetest.Latency)
		if sizeBytes := fixture.countArtifactBytes(digest); sizeBytes > 0 {
			t.Errorf("the member got %d bytes of artifact %v of the other study, expected none", sizeBytes, digest)
		}
	}
}

// Nobody checks in, so the rounds of the member's two studies and of a foreign one abort in turn.
func TestMemberExportsEachStudyInEveryRound(t *testing.T) {
	fixture := newStudyFixture(t)
	hospitalLists := [][]int{{0, 1, memberIndex}, {1, 2, 3}, {0, 2, memberIndex}}
	for index, name := range []string{"aborting", "foreign", "second"} {
		fixture.JoinStudy(fixture.CreateStudy(nodetest.StudyOptions{
			Name: name, Hospitals: hospitalLists[index], ParameterCount: 31,
			Settings: map[string]string{"check_in_timeout": "2s", "training_time": "1s"},
		}), hospitalLists[index]...)
	}
	fixture.RunFor(time.Minute) // Each study aborts at least twice.
	handler := dashboard.NewHandler(dashboard.Config{
		Inspect: func(visit func(*core.Inspection)) { visit(fixture.member.Core.Inspect()) },
	})
	checkMetrics := func() error {
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), "GET", "http://127.0.0.1/metrics", nil))
		for _, expected := range []string{
			`study_info{participation="joined",state="active",study="aborting"} 1`,
			`study_info{participation="joined",state="active",study="second"} 1`,
			`study_unpublished_rounds{study="aborting"} [2-9]`, "consecutive_unpublished_rounds 0",
		} {
			if !regexp.MustCompile("\nfedledger_" + expected).Match(response.Body.Bytes()) {
				return fmt.Errorf("the metrics lack %s in a round of study %d",
					expected, fixture.GetSnapshot().OpenStudy)
			}
		}
		return nil
	}
	knownissue.ExpectFailure(t, "a member fetches the studies' records only after a request", checkMetrics)
	openStudies := map[membership.StudyID]bool{}
	for len(openStudies) < len(hospitalLists) {
		fixture.RunFor(time.Second)
		openStudies[fixture.GetSnapshot().OpenStudy] = true
		fixture.RequireNoError(checkMetrics())
	}
}

func TestOnlyJoinedWorkstationsReadAStudyUntilTheyLeave(t *testing.T) {
	fixture := newStudyFixture(t)
	id, joined := fixture.startStudy("lung", 31, 0, 1, 2, memberIndex)
	firstModel := fixture.getModel(id)
	result := fixture.RunRound(joined...)
	digests := []wire.Digest{firstModel, result.ModelDigest, result.AggregateDigest, wire.HashBytes(trainerArchive)}
	outsider := fixture.others[3*hospitalSize]
	fixture.requireNoAccess(t, outsider.Home, outsider, id, digests...)
	fixture.requireNoAccess(t, fixture.Validators[0], outsider, id, digests...)
	for _, group := range [][]*nodetest.Workstation{fixture.own, fixture.others[:hospitalSize]} {
		remaining, removed := group[0], group[1]
		gateway := remaining.Home
		fixture.requireAccess(t, removed, id, digests...)
		name := fixture.Genesis.Membership.Workstations[remaining.ID].Name
		fixture.SubmitConsent(gateway.Index, membership.Consent{Study: id, Workstations: []string{name}})
		fixture.requireAccess(t, remaining, id, digests...)
		fixture.requireNoAccess(t, gateway, removed, id, digests...)

		task := gateway.Call(remaining.Key, protocol.Request{Operation: protocol.GetTask, Study: id}).Task
		var polled *protocol.Response
		nodetest.OpenSession(gateway.Core, remaining.Key.GetPublicKey()).HandleRequest(
			&protocol.Request{Operation: protocol.GetTask, Study: id, Digest: new(wire.HashBytes(task))},
			func(response *protocol.Response) { polled = response })
		fixture.SubmitConsent(gateway.Index, membership.Consent{Study: id, HasLeft: true})
		fixture.requireNoAccess(t, gateway, remaining, id, digests...)
		if polled == nil || polled.Refusal == nil || polled.Refusal.Code != protocol.RefusalNotJoined {
			t.Errorf("the pending request has the response %+v after the hospital left, expected not_joined", polled)
		}
	}
}

func TestMemberServesAnEndedStudyAfterARestart(t *testing.T) {
	fixture := newStudyFixture(t)
	id, joined := fixture.startStudy("lung", 31, 0, 1, memberIndex)
	result := fixture.RunRound(joined...)
	fixture.ApproveChange(governance.Change{Kind: governance.EndStudy, Study: id})
	fixture.member.Stop()
	fixture.RunFor(5 * time.Second)
	fixture.startMember()
	fixture.requireAccess(t, fixture.own[0], id, result.ModelDigest)
	listed := fixture.member.Call(fixture.own[0].Key, protocol.Request{Operation: protocol.ListStudies}).Studies
	expected := protocol.StudyStatus{ID: id, Name: "lung", IsJoined: true, IsPaused: true, IsEnded: true}
	if len(listed) != 2 || listed[1] != expected {
		t.Errorf("the studies are %+v, expected study 0 and %+v", listed, expected)
	}
}

func TestMemberStatesTheTrainingTimeThatRemains(t *testing.T) {
	fixture := newStudyFixture(t)
	hospitals := []int{0, 1, memberIndex}
	id := fixture.CreateStudy(nodetest.StudyOptions{
		Name: "lung", Hospitals: hospitals, ParameterCount: 31, Settings: map[string]string{"training_time": "40s"},
	})
	fixture.RunRound(fixture.JoinStudy(id, hospitals...)...)
	fixture.RunFor(10 * time.Second)
	for _, client := range []*nodetest.Workstation{fixture.others[0], fixture.own[0]} {
		remaining := client.Home.Call(client.Key, protocol.Request{Operation: protocol.GetTask, Study: id}).Remaining
		if (remaining - 30*time.Second).Abs() > time.Second/2 {
			t.Errorf("gateway %d states %v, expected 30s", client.Home.Index, remaining)
		}
	}
}

func TestWorkstationMayKeepConnectionsForEachStudy(t *testing.T) {
	fixture := newStudyFixture(t)
	countStudies := func(gateway *nodetest.Validator, client *nodetest.Workstation) int {
		return gateway.Access.CountStudies(client.Key.GetPublicKey())
	}
	actual := []int{countStudies(fixture.member, fixture.own[0])}
	_, joined := fixture.startStudy("lung", 31, 0, 1, 2)
	actual = append(actual, countStudies(fixture.member, fixture.own[0]), countStudies(joined[0].Home, joined[0]),
		countStudies(fixture.Validators[1], joined[0]), countStudies(fixture.Validators[1], fixture.own[0]))
	expected := []int{0, membership.MaxActiveStudies, membership.MaxActiveStudies, 1, 0}
	if !slices.Equal(actual, expected) {
		t.Errorf("the counts are %v, expected %v", actual, expected)
	}
}

func TestValidatorCannotGiveAMemberAPublicOpeningOrAnOldTask(t *testing.T) {
	fixture := newStudyFixture(t)
	id, joined := fixture.startStudy("lung", 31, 0, 1, memberIndex)
	taskRequest := protocol.Request{Operation: protocol.GetTask, Study: id}
	oldTask := joined[0].Home.Call(joined[0].Key, taskRequest)
	falsifiedCounts := map[string]int{}
	fixture.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.Message.Kind != wire.KindQueryAnswer {
			return
		}
		answer := nodetest.Decode[protocol.QueryAnswer](envelope.Message.Header)
		if answer.Response.Proof == nil {
			return
		}
		var header auditlog.Header
		fixture.RequireNoError(json.Unmarshal([]byte(answer.Response.Proof.Entry), &header))
		entryType := header.Type
		switch {
		case falsifiedCounts[entryType] > 0:
			return
		case entryType == auditlog.TypeRoundOpen && bytes.Contains(envelope.Message.Body, []byte("lung")):
			context := fixture.Validators[envelope.From].Access.Context
			envelope.Message = envelope.Message.WithBody(context.PublicOpeningBytes)
		case entryType == auditlog.TypeTask:
			answer.Response.Proof = oldTask.Proof
			envelope.Message = wire.NewMessage(wire.KindQueryAnswer, answer).WithBody(oldTask.Task)
		default:
			return
		}
		falsifiedCounts[entryType]++
	}
	fixture.RunRound(joined...)
	fixture.RunRound(joined...)
	actual := fixture.member.Call(fixture.own[0].Key, taskRequest).Task
	if !bytes.Equal(actual, fixture.GetSnapshot().EncodeTask(id)) || len(falsifiedCounts) != 2 {
		t.Errorf("the member has task %d after the false answers %v, expected the latest after one of each",
			nodetest.Decode[protocol.Opening](actual).Task, falsifiedCounts)
	}
}

func TestShortRoundsDoNotRestartTheDownloadOfALargeModel(t *testing.T) {
	const largeParameterCount = 2_000_000
	fixture := newStudyFixture(t)
	hospitals := []int{0, 1, memberIndex}
	_, small := fixture.startStudy("small", 31, hospitals...)
	id := fixture.CreateStudy(nodetest.StudyOptions{
		Name: "large", Hospitals: hospitals, ParameterCount: largeParameterCount,
		Settings: map[string]string{"training_time": "1h"},
	})
	fixture.Intercept = func(envelope *nodetest.Envelope) {
		if envelope.To == memberIndex && envelope.Message.Kind == wire.KindArtifact {
			envelope.Delay = 300 * time.Millisecond
		}
	}
	fixture.JoinStudy(id, hospitals...)
	const fileBytes = 4 * largeParameterCount
	roundCount := 0
	for ; fixture.countArtifactBytes(fixture.getModel(id)) < fileBytes; roundCount++ {
		fixture.RunRound(small...)
	}
	fixture.requireAccess(t, fixture.own[0], id, fixture.getModel(id))
	if sizeBytes := fixture.countArtifactBytes(fixture.getModel(id)); roundCount < 3 || sizeBytes > fileBytes*11/10 {
		t.Errorf("the member got %d bytes in %d rounds, expected about %d in several", sizeBytes, roundCount, fileBytes)
	}
}
