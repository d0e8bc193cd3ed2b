package node_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

var studyHospitals = []int{0, 1, 2}

// newPausedCluster returns four validators with two workstations each, whose study 0 is paused.
func newPausedCluster(t testing.TB) *nodetest.Cluster {
	cluster := nodetest.NewCluster(t, 4, 2)
	cluster.ApproveChange(governance.Change{Kind: governance.PauseTraining})
	return cluster
}

// startStudy creates and joins a study of studyHospitals. settings alternates names and values.
func startStudy(
	cluster *nodetest.Cluster, name string, parameterCount int, settings ...string,
) []*nodetest.Workstation {
	options := nodetest.StudyOptions{
		Name: name, Hospitals: studyHospitals, ParameterCount: parameterCount, Settings: map[string]string{},
		Trainer: []byte(name),
	}
	for pair := range slices.Chunk(settings, 2) {
		options.Settings[pair[0]] = pair[1]
	}
	return cluster.JoinStudy(cluster.CreateStudy(options), studyHospitals...)
}

func TestStudiesOfDifferentSizesTakeTurnsAndSurviveAWipe(t *testing.T) {
	cluster := newPausedCluster(t)
	small, large := startStudy(cluster, "small", 5), startStudy(cluster, "large", 70_000)
	for range 2 {
		cluster.RunRound(small...)
		cluster.RunRound(large...)
	}
	wiped := cluster.Validators[3]
	wiped.Stop()
	wiped.Disk = memorystore.New()
	wiped.Start()
	cluster.WaitUntil("all artifacts", func() bool {
		status := wiped.Node.GetStatus()
		return status.IsReady && status.Round == cluster.GetSnapshot().Domain.Round && status.MissingArtifactCount == 0
	})
	for _, client := range []*nodetest.Workstation{small[0], large[0]} {
		digests := cluster.GetSnapshot().ListStudyArtifacts(client.Study)
		for _, digest := range digests {
			request := protocol.Request{Operation: protocol.GetArtifact, Study: client.Study, Digest: &digest}
			if response := wiped.Call(client.Key, request); wire.HashBytes(response.Body) != digest {
				t.Errorf("artifact %v of study %d gets %v", digest, client.Study, response.Refusal)
			}
		}
	}
}

func TestIdleStudiesBackOffAndStopNoOther(t *testing.T) {
	cluster := nodetest.NewCluster(t, 4, 2)
	startStudy(cluster, "idle", 7)
	active := startStudy(cluster, "active", 5)
	var roundCount uint64
	firstRound := cluster.GetSnapshot().Domain.Round
	for end := cluster.GetTime().Add(time.Minute); cluster.GetTime().Before(end); roundCount++ {
		cluster.RunRound(active...)
		cluster.RunFor(2 * time.Second)
	}
	// Study 0 is idle too. Each has at most the rounds before a backoff of 8s, 32s and 128s.
	if emptyCount := cluster.GetSnapshot().Domain.Round - firstRound - roundCount; roundCount < 10 || emptyCount > 6 {
		t.Errorf("a minute had %d published and %d empty rounds, expected at least 10 and at most 6",
			roundCount, emptyCount)
	}
}

func TestCheckInEndsItsTimeoutAfterTheDueTime(t *testing.T) {
	const trainingTime, checkInTimeout = 40 * time.Second, 10 * time.Second
	cluster := newPausedCluster(t)
	// The wall clocks of two validators must not matter.
	for index, offset := range []time.Duration{-time.Minute, time.Minute} {
		validator := cluster.Validators[2+index]
		validator.Stop()
		validator.ClockOffset = offset
		validator.Start()
		cluster.WaitUntil("readiness", validator.Node.IsReady)
	}
	joined := startStudy(cluster, "lung", 5, "training_time", trainingTime.String())
	start := cluster.GetTime()
	cluster.RunRound(joined...)
	if elapsed := cluster.GetTime().Sub(start); elapsed > 5*time.Second {
		t.Errorf("a round without a missing workstation took %v, expected no wait for the due time", elapsed)
	}
	start = cluster.GetTime()
	cluster.CheckIn(joined[:3]...)
	cluster.RunFor(trainingTime + checkInTimeout/2)
	cluster.CheckIn(joined[3:5]...)
	cluster.Mask(joined[:5]...)
	if elapsed := cluster.GetTime().Sub(start); (elapsed - trainingTime - checkInTimeout).Abs() > 2*time.Second {
		t.Errorf("the roster took %v, expected %v", elapsed, trainingTime+checkInTimeout)
	}
	cluster.Upload(joined[:5]...)
	cluster.RequirePublished(joined[:5]...)
}

func TestChangeDoesNotWaitForTheTrainingTime(t *testing.T) {
	cluster := newPausedCluster(t)
	joined := startStudy(cluster, "lung", 5, "training_time", "1h")
	cluster.CheckIn(joined[0])
	task := joined[0].Opening.Task
	other := startStudy(cluster, "other", 7)
	cluster.RunRound(other...)
	cluster.ApproveChange(governance.Change{Kind: governance.EndStudy, Study: other[0].Study})
	cluster.RunRound(joined...)
	if actual := joined[0].Opening.Task; actual != task {
		t.Errorf("the task is %d, expected %d as before the other study's rounds", actual, task)
	}
}

func TestPauseFailsAStuckRoundThatBlocksAnotherStudy(t *testing.T) {
	cluster := newPausedCluster(t)
	stuck, other := startStudy(cluster, "stuck", 5), startStudy(cluster, "other", 7)
	cluster.CheckIn(stuck...)
	cluster.Mask(stuck...)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		envelope.IsDropped = slices.Contains([]wire.Kind{wire.KindShardSum, wire.KindStripe}, envelope.Message.Kind)
	}
	cluster.Upload(stuck...)
	cluster.ApproveChange(governance.Change{Kind: governance.PauseTraining, Study: stuck[0].Study})
	if result := cluster.WaitForResult(stuck[0]); result.Outcome != auditlog.OutcomeFailed {
		t.Fatalf("the outcome is %q, expected a failure", result.Outcome)
	}
	cluster.Intercept = nil
	cluster.RunRound(other...)
}

func TestProposalOfAStudyNeedsItsTrainer(t *testing.T) {
	cluster := newPausedCluster(t)
	change, body := nodetest.NewStudyChange(nodetest.StudyOptions{
		Name: "lung", Hospitals: studyHospitals, ParameterCount: 5, Trainer: []byte("archive"),
	})
	wrongBody := bytes.Replace(body, []byte("archive"), []byte("another"), 1)
	refusal := cluster.Validators[0].UploadProposal(change, wrongBody).Refusal
	if refusal == nil || !strings.Contains(refusal.Reason, "the trainer's archive has digest") {
		t.Fatalf("the refusal is %v, expected one of the archive", refusal)
	}
	proposal := cluster.Validators[0].UploadProposal(change, body).Outcome.Proposal
	cluster.RunFor(time.Second)
	approver := cluster.Validators[3]
	response := approver.Call(approver.Key, protocol.Request{Operation: protocol.GetProposedModel, Proposal: proposal})
	if !bytes.Equal(response.Body, body) {
		t.Errorf("an approver gets %v and %d bytes, expected the model and the archive", response.Refusal,
			len(response.Body))
	}
}

// runUntilBackoff lets each study that has a task abort until its backoff exceeds 8 minutes.
func runUntilBackoff(t *testing.T, cluster *nodetest.Cluster, studies ...[]*nodetest.Workstation) {
	t.Helper()
	cluster.RunFor(4 * time.Minute)
	for _, joined := range studies {
		view, _ := cluster.GetSnapshot().GetStudy(joined[0].Study)
		if time.Duration(view.Schedule.Backoff) < 8*time.Minute {
			t.Fatalf("the schedule is %+v, expected a backoff of 8m or more", view.Schedule)
		}
	}
}

// awaitRound has each of workstations wait for the next round of its study, and again after each answer.
func awaitRound(cluster *nodetest.Cluster, workstations ...*nodetest.Workstation) {
	for _, workstation := range workstations {
		request := protocol.Request{
			Operation: protocol.GetOpening, Study: workstation.Study, Round: cluster.GetSnapshot().Domain.Round + 1,
		}
		session := nodetest.OpenSession(workstation.Home.Core, workstation.Key.GetPublicKey())
		session.HandleRequest(&request, func(*protocol.Response) {
			cluster.RunAfter(time.Second, func() { awaitRound(cluster, workstation) })
		})
	}
}

func TestReturningWorkstationsEndTheBackoffOnAnIdleLedger(t *testing.T) {
	cluster := newPausedCluster(t)
	returning, off := startStudy(cluster, "first", 5), startStudy(cluster, "second", 7)
	runUntilBackoff(t, cluster, returning, off)
	if cluster.GetSnapshot().OpenStudy == returning[0].Study {
		returning = off
	}
	idleRound := cluster.GetSnapshot().Domain.Round
	awaitRound(cluster, returning[:4]...)
	cluster.RunFor(20 * time.Second)
	if actual := cluster.GetSnapshot().Domain.Round; actual != idleRound {
		t.Fatalf("the round is %d, expected %d, because two hospitals cannot finish a round", actual, idleRound)
	}
	awaitRound(cluster, returning[4:]...)
	cluster.RunRound(returning...)
}

func TestWaitingWorkstationsEndTheBackoffOnceOnABusyLedger(t *testing.T) {
	cluster := newPausedCluster(t)
	broken, active := startStudy(cluster, "broken", 5), startStudy(cluster, "active", 7)
	runUntilBackoff(t, cluster, broken, active)
	awaitRound(cluster, active...)
	cluster.RunRound(active...)
	awaitRound(cluster, broken...)
	firstRound := cluster.GetSnapshot().Domain.Round
	const roundCount = 10
	for range roundCount {
		cluster.RunFor(2 * time.Second)
		cluster.RunRound(active...)
	}
	if emptyCount := cluster.GetSnapshot().Domain.Round - firstRound - roundCount; emptyCount != 1 {
		t.Errorf("the study whose workstations never check in had %d rounds, expected 1", emptyCount)
	}
	firstRound = cluster.GetSnapshot().Domain.Round
	for end := cluster.GetTime().Add(5 * time.Minute); cluster.GetTime().Before(end); firstRound++ {
		cluster.RunFor(2 * time.Second)
		cluster.RunRound(active...)
	}
	if emptyCount := cluster.GetSnapshot().Domain.Round - firstRound; emptyCount != 1 {
		t.Errorf("that study had %d rounds in the next 5 minutes, expected 1", emptyCount)
	}
}

func TestRoundIsInvestigatedDuringOneOfAStudyWithAnotherLayout(t *testing.T) {
	cluster := newPausedCluster(t)
	investigated := startStudy(cluster, "layers", 40, "mask_layer_count", "2", "investigation_interval", "1")
	other := startStudy(cluster, "plain", 7, "mask_layer_count", "1")
	// The studies take turns once the backoffs of the setup have ended.
	awaitRound(cluster, slices.Concat(investigated, other)...)
	for range 4 {
		cluster.RunFor(2 * time.Second)
		cluster.RunRound([][]*nodetest.Workstation{investigated, other}[cluster.GetSnapshot().OpenStudy-1]...)
	}
	if cluster.GetSnapshot().OpenStudy == other[0].Study {
		cluster.RunRound(other...)
	}
	result := cluster.RunRound(investigated...)
	next := cluster.RunRound(other...)
	if outcome := cluster.WaitForInvestigation(result.Round); outcome == auditlog.OutcomeFailed ||
		next.Round != result.Round+1 {
		t.Errorf("round %d has an investigation %q and the other study round %d, expected no failure and the next",
			result.Round, outcome, next.Round)
	}
}

func TestValidatorsBuildTheModelOfALeadsQuery(t *testing.T) {
	cluster := newPausedCluster(t)
	id := cluster.CreateStudy(nodetest.StudyOptions{
		Name: "lung", Hospitals: studyHospitals, ParameterCount: 5, QueryLimit: 1,
	})
	cluster.JoinStudy(id, studyHospitals...)
	manifest := &model.Manifest{MaxRowCount: 1000, Tensors: []model.TensorSpec{
		{Name: "count", DType: safetensors.I64, Shape: []int{4}, Rule: model.Summed, Bound: 1},
	}}
	plan := cluster.GetSnapshot().Membership.GetStudy(id).Terms.Plan
	plan.Name = "ages"
	plan.RoundLimit = 1
	plan.QueryLimit = 0
	plan.Query = &membership.Query{
		Definition: []byte("{}"), Workstations: []string{"workstation-0", "workstation-2", "workstation-4"},
	}
	settings := map[string]string{"privacy": "exact"}
	query := governance.NewStudyChange(plan, manifest, manifest.NewZeroFile(), settings, nil)
	query.Study = id
	cluster.Validators[0].SubmitAction(&governance.Action{Lead: &query})
	cluster.WaitUntil("the query", func() bool { return cluster.GetSnapshot().Membership.GetStudy(id+1) != nil })
	client := cluster.JoinStudy(id+1, 1)[0]
	request := protocol.Request{Operation: protocol.GetArtifact, Study: client.Study, Digest: &query.Model}
	if response := client.Home.Call(client.Key, request); !bytes.Equal(response.Body, manifest.NewZeroFile()) {
		t.Errorf("the model gets %v and %d bytes, expected the file of zeros", response.Refusal, len(response.Body))
	}
}

// startBusyStudies gives each study a full history of artifacts, and has each workstation wait for the tasks of all.
func startBusyStudies(b *testing.B, studyCount int) (runNextRound func()) {
	cluster := newPausedCluster(b)
	var studies [][]*nodetest.Workstation
	for index := range studyCount {
		studies = append(studies, startStudy(cluster, fmt.Sprint("study-", index), 1000))
	}
	var awaitTask func(*nodetest.Workstation)
	awaitTask = func(client *nodetest.Workstation) {
		view, _ := cluster.GetSnapshot().GetStudy(client.Study)
		request := protocol.Request{Operation: protocol.GetTask, Study: client.Study, Start: view.Task.EntryIndex + 1}
		nodetest.OpenSession(client.Home.Core, client.Key.GetPublicKey()).HandleRequest(&request,
			func(*protocol.Response) { cluster.RunAfter(10*nodetest.Latency, func() { awaitTask(client) }) })
	}
	for _, client := range slices.Concat(studies...) {
		awaitTask(client)
	}
	runNextRound = func() {
		cluster.RunRound(studies[cluster.GetSnapshot().OpenStudy-1]...)
		cluster.Delivered = nil
	}
	for range studyCount * cluster.GetSnapshot().Membership.Settings.RetainedRounds {
		runNextRound()
	}
	return runNextRound
}

// BenchmarkRoundAmongStudies alternates a round of a single study with one among 32, each with four validators and six
// workstations on one core, and reports the medians.
func BenchmarkRoundAmongStudies(b *testing.B) {
	studyCounts := []int{1, 32}
	runRounds := []func(){startBusyStudies(b, studyCounts[0]), startBusyStudies(b, studyCounts[1])}
	durations := make([][]float64, len(runRounds))
	for b.Loop() {
		for index, runNextRound := range runRounds {
			start := time.Now()
			runNextRound()
			durations[index] = append(durations[index], 1000*time.Since(start).Seconds())
		}
	}
	for index, samples := range durations {
		slices.Sort(samples)
		b.ReportMetric(samples[len(samples)/2], fmt.Sprintf("ms/round-of-%d", studyCounts[index]))
	}
}
