package agent

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/keyfile"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/query"
	"tavora.example/fedledger/internal/testing/memorynet"
	"tavora.example/fedledger/internal/testing/querytest"
	"tavora.example/fedledger/internal/wire"
	"tavora.example/fedledger/workstation"
)

const testTrainingTime = 20 * time.Second

// studyCluster is a testCluster whose study 0 has no agents unless a test starts them.
type studyCluster struct {
	*testCluster
	terms map[string]*membership.Terms
	// addresses holds the trainer's address for the directory of each study.
	addresses map[Directory]string
	sequence  uint64
}

func newStudyCluster(t *testing.T) *studyCluster {
	return wrapStudyCluster(newTestCluster(t, 1, 3*time.Second, 3*time.Second))
}

func wrapStudyCluster(cluster *testCluster) *studyCluster {
	return &studyCluster{testCluster: cluster, terms: map[string]*membership.Terms{}, addresses: map[Directory]string{}}
}

// createStudy makes all hospitals participants and hospital 1 the lead. Those with joinedIndexes join.
func (cluster *studyCluster) createStudy(
	plan membership.Plan, settings map[string]string, archive []byte, joinedIndexes ...int,
) {
	for index := range cluster.firewalls {
		plan.Participants = append(plan.Participants, localcluster.GetHospitalName(index))
	}
	plan.Lead = plan.Participants[1]
	plan.CollusionLimit = 1
	if archive != nil {
		plan.Trainer = wire.HashBytes(archive)
		plan.TrainerSizeBytes = len(archive)
	}
	file := encodeModel("", 0, 0)
	manifest, err := model.InferManifest(file, model.InferOptions{})
	requireNoError(cluster.t, err)
	file, err = manifest.Canonicalize(file)
	requireNoError(cluster.t, err)
	if plan.Query != nil {
		manifest = parseAgeQuery(100).NewManifest()
		file = manifest.NewZeroFile()
	}
	values := map[string]string{"privacy": "exact", "norm_limit": fmt.Sprint(testNormLimit)}
	maps.Copy(values, settings)
	parsed, err := membership.NewStudySettings(new(membership.GetDefaultSettings("exact")), manifest, values)
	requireNoError(cluster.t, err)
	cluster.applyChangeWithFile(governance.NewStudyChange(plan, manifest, file, values, nil), append(file, archive...))
	cluster.terms[plan.Name] = &membership.Terms{
		Study: membership.StudyID(len(cluster.terms) + 1), Version: 1, Plan: plan, Policy: parsed.GetPolicy(),
		Manifest: wire.HashBytes(wire.Encode(manifest)),
	}
	for _, index := range joinedIndexes {
		cluster.submitConsent(plan.Name, index, false)
	}
}

func (cluster *studyCluster) submitConsent(study string, index int, hasLeft bool) {
	genesis, err := cluster.layout.LoadGenesis()
	requireNoError(cluster.t, err)
	key, err := keyfile.LoadIdentity(config.GetKeyDirectory(cluster.layout.GetValidatorDirectory(index)))
	requireNoError(cluster.t, err)
	ledger, terms := genesis.GetCommittee().Ledger, cluster.terms[study]
	cluster.sequence++
	consent := &membership.Consent{
		Study: terms.Study, Terms: terms.ComputeDigest(ledger), HasLeft: hasLeft, Sequence: cluster.sequence,
	}
	consent.Sign(key, ledger)
	cluster.submitAction(index, governance.Action{Consent: consent})
}

func (cluster *studyCluster) submitLeadChange(study string, kind governance.Kind) {
	cluster.submitAction(1, governance.Action{Lead: &governance.Change{Kind: kind, Study: cluster.terms[study].Study}})
}

func (cluster *studyCluster) appendConfig(index int, text string) {
	path := cluster.getDirectory(index).joinPath(config.FileName)
	content, err := os.ReadFile(path)
	requireNoError(cluster.t, errors.Join(err, os.WriteFile(path, append(content, text...), 0o600)))
}

// startStudyAgent returns a flag that is set once Run has returned by itself.
func (cluster *studyCluster) startStudyAgent(index int, options Options) (hasExited *atomic.Bool, stop func()) {
	logFile, err := os.Create(cluster.getLogPath(index))
	requireNoError(cluster.t, err)
	options.Directory, options.Stdout, options.Stderr = cluster.getDirectory(index), io.Discard, logFile
	addresses := map[Directory]string{}
	for _, name := range append(slices.Collect(maps.Keys(cluster.terms)), "") {
		directory := options.Directory.GetStudyDirectory(name)
		addresses[directory] = memorynet.NewAddress()
	}
	maps.Copy(cluster.addresses, addresses)
	options.WrapRoundTripper = cluster.firewalls[index].WrapRoundTripper
	options.listen = func(directory Directory) net.Listener { return cluster.listenInMemory(addresses[directory]) }
	hasExited = new(atomic.Bool)
	cluster.t.Cleanup(func() {
		if content, _ := os.ReadFile(cluster.getLogPath(index)); cluster.t.Failed() {
			cluster.t.Logf("agent %d:\n%s", index, content[max(0, len(content)-2000):])
		}
	})
	return hasExited, cluster.startInBackground(func(ctx context.Context) error {
		defer func() { hasExited.Store(ctx.Err() == nil) }()
		return errors.Join(Run(ctx, options), logFile.Close())
	})
}

func (cluster *studyCluster) connectTrainer(index int, study string) *socketClient {
	cluster.trainerAddresses[index] = cluster.addresses[cluster.getDirectory(index).GetStudyDirectory(study)]
	return cluster.newSocketClient(index)
}

// startStudyTrainer calls train for each task, until the agent stops.
func (cluster *studyCluster) startStudyTrainer(index int, study string, train func()) {
	client := cluster.connectTrainer(index, study)
	cluster.startInBackground(func(ctx context.Context) (err error) {
		for number := uint64(0); err == nil; {
			if number, _, err = client.fetchTask(ctx, number); err == nil {
				train()
				_, err = client.sendUpdate(ctx, number, encodeModel("", 1, float64(index)))
			}
		}
		return nil
	})
}

func (cluster *studyCluster) startStudyWorkstations(study string, indexes ...int) {
	for _, index := range indexes {
		cluster.startStudyAgent(index, Options{Study: study})
		cluster.startStudyTrainer(index, study, func() {})
	}
}

func (cluster *studyCluster) listRecords(index int, study string, outcome workstation.Outcome) (records []*Record) {
	for record, err := range cluster.getDirectory(index).GetStudyDirectory(study).IterateRecords(0) {
		requireNoError(cluster.t, err)
		if record.Outcome == outcome {
			records = append(records, record)
		}
	}
	return records
}

func (cluster *studyCluster) waitForCredits(index int, study string, count int) (records []*Record) {
	cluster.t.Helper()
	waitUntil(cluster.t, fmt.Sprintf("workstation %d has %d credits in study %q", index, count, study), func() bool {
		time.Sleep(time.Second)
		records = cluster.listRecords(index, study, workstation.OutcomeFinalized)
		return len(records) >= count
	})
	return records
}

func (cluster *studyCluster) waitForState(index int, study, expected string) {
	cluster.t.Helper()
	waitUntil(cluster.t, fmt.Sprintf("study %q has state %q", study, expected), func() bool {
		state, _ := cluster.getDirectory(index).GetStudyDirectory(study).LoadStudyState()
		return strings.Contains(state, expected)
	})
}

func TestOneAgentServesStudiesWithOneTrainerAtATime(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const roundCount = 3
		cluster := newStudyCluster(t)
		names := []string{"lung", "heart"}
		for _, name := range names {
			settings := map[string]string{"training_time": testTrainingTime.String()}
			cluster.createStudy(membership.Plan{Name: name, RoundLimit: roundCount}, settings, nil, 0, 1, 2)
		}
		var exitFlags []*atomic.Bool
		for index := range 3 {
			cluster.appendConfig(index, "[studies.lung]\ndata_version = 'v7'\n[studies.heart]\n")
			hasExited, _ := cluster.startStudyAgent(index, Options{})
			exitFlags = append(exitFlags, hasExited)
			var runningCount atomic.Int32
			for _, name := range names {
				cluster.startStudyTrainer(index, name, func() {
					if runningCount.Add(1) > 1 {
						t.Errorf("workstation %d runs two trainers at once", index)
					}
					time.Sleep(testTrainingTime / 4)
					runningCount.Add(-1)
				})
			}
		}
		_, stop := cluster.startStudyAgent(3, Options{Study: "lung"})
		cluster.waitForLog(3, "not joined its current terms")
		err := Run(t.Context(), Options{Directory: cluster.getDirectory(3), Study: "heart"})
		if err == nil || !strings.Contains(err.Error(), "[studies.NAME]") {
			t.Errorf("a second agent in one directory has error %v, expected the advice to use one", err)
		}
		stop()
		for index, hasExited := range exitFlags {
			waitUntil(t, "the agent exits after the last round", hasExited.Load)
			for _, name := range names {
				cluster.waitForState(index, name, stateEnded)
				records := cluster.listRecords(index, name, workstation.OutcomeFinalized)
				if len(records) != roundCount {
					t.Fatalf("study %q has %d credits, expected %d", name, len(records), roundCount)
				}
				for _, record := range records {
					hasVersion := strings.Contains(record.Receipt.Entry, `"data_version":"v7"`)
					if record.Result.StudyID != uint32(cluster.terms[name].Study) || hasVersion != (name == "lung") {
						t.Errorf("study %q has the result %+v and the entry %s",
							name, record.Result, record.Receipt.Entry)
					}
				}
			}
		}
		hasExited, _ := cluster.startStudyAgent(3, Options{Study: "lung"})
		waitUntil(t, "an agent outside the ended study exits", hasExited.Load)
	})
}

func TestResultOutlastsAPostponedRoundButNotAPause(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newStudyCluster(t)
		cluster.createStudy(membership.Plan{Name: "lung"}, map[string]string{"training_time": "60s"}, nil, 0, 1, 2)
		cluster.startStudyWorkstations("lung", 1, 2)
		cluster.startStudyAgent(0, Options{Study: "lung"})
		client := cluster.connectTrainer(0, "lung")
		number, header, err := client.fetchTask(t.Context(), 0)
		requireNoError(t, err)
		if study := header.Get("Fedledger-Study"); study != "lung" {
			t.Errorf("the task is of study %q, expected lung", study)
		}
		// The change ends the round during the training.
		cluster.applyChange(governance.Change{Kind: governance.PauseTraining})
		outcome := make(chan Record)
		go func() {
			record, _ := client.sendUpdate(t.Context(), number, encodeModel("", 1, 1))
			outcome <- record
		}()
		if record := <-outcome; record.Outcome != workstation.OutcomeFinalized || record.TaskNumber != number {
			t.Fatalf("the record is %+v, expected a credit for task %d in a later round", record, number)
		}

		withdrawn, _, err := client.fetchTask(t.Context(), number)
		requireNoError(t, err)
		cluster.submitLeadChange("lung", governance.PauseTraining)
		cluster.waitForState(0, "lung", statePaused)
		cluster.submitLeadChange("lung", governance.ResumeTraining)
		cluster.waitForState(0, "lung", stateActive)
		if record, err := client.sendUpdate(t.Context(), withdrawn, encodeModel("", 1, 1)); record.Receipt != nil {
			t.Fatalf("the withdrawn task has the record %+v and error %v, expected no credit", record, err)
		}
		number, _, err = client.fetchTask(t.Context(), withdrawn)
		requireNoError(t, err)
		client.requireOutcome(t, number, encodeModel("", 1, 1), workstation.OutcomeFinalized)
		if count := len(cluster.listRecords(0, "lung", workstation.OutcomeFinalized)); count != 2 {
			t.Errorf("the workstation has %d credits, expected 2, and none for the withdrawn task", count)
		}
	})
}

func TestRestartedAgentSubmitsAResultInOneRoundOnly(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newStudyCluster(t)
		cluster.createStudy(membership.Plan{Name: "lung"}, map[string]string{"training_time": "30s"}, nil, 0, 1, 2, 3)
		cluster.startStudyWorkstations("lung", 1, 2, 3)
		stop := func() {}
		restartAgent := func() *socketClient {
			stop()
			_, stop = cluster.startStudyAgent(0, Options{Study: "lung"})
			return cluster.connectTrainer(0, "lung")
		}
		first, _, err := restartAgent().fetchTask(t.Context(), 0)
		requireNoError(t, err)
		client := restartAgent()
		client.requireTask(t, first)
		credit := client.requireOutcome(t, first, encodeModel("", 1, 1), workstation.OutcomeFinalized)

		client = restartAgent()
		second, _, err := client.fetchTask(t.Context(), 0)
		repeated := client.requireOutcome(t, first, encodeModel("", 1, 1), workstation.OutcomeFinalized)
		if err != nil || second <= first || repeated.Round != credit.Round {
			t.Fatalf("task %d (error %v) follows %d, whose repeated result has round %d, expected round %d",
				second, err, first, repeated.Round, credit.Round)
		}
		cluster.waitForCredits(1, "lung", len(cluster.waitForCredits(1, "lung", 0))+2)
		client.requireOutcome(t, second, encodeModel("", 1, 1), workstation.OutcomeLate)
		if count := len(cluster.listRecords(0, "lung", workstation.OutcomeFinalized)); count != 1 {
			t.Errorf("the workstation has %d credits, expected 1", count)
		}
	})
}

func TestSocketServesTheEvaluatedModelOfItsTaskOnly(t *testing.T) {
	trainer := &socketTrainer{assignment: &assignment{task: task{round: 7, evaluatedModel: []byte("model")}}}
	for number, expected := range map[int]string{7: "model", 8: "that task is not on offer\n"} {
		response := httptest.NewRecorder()
		target := fmt.Sprintf("/v1/rounds/%d/evaluated-model", number)
		trainer.newHandler().ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), "GET", target, nil))
		if actual := response.Body.String(); actual != expected {
			t.Errorf("task %d has the answer %q, expected %q", number, actual, expected)
		}
	}
}

func TestRecordsSkipOtherStudiesAcrossLeavingAndARestart(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newStudyCluster(t)
		cluster.createStudy(membership.Plan{Name: "lung"}, nil, nil, 0, 1, 2, 3)
		var stop func()
		startWorkstation := func(index int) {
			_, stop = cluster.startStudyAgent(index, Options{})
			for _, name := range []string{"lung", ""} {
				cluster.startStudyTrainer(index, name, func() { time.Sleep(time.Second) })
			}
		}
		for index := range hospitalCount {
			cluster.appendConfig(index, "[studies.lung]\n[studies.default]\n")
			startWorkstation(index)
		}
		cluster.waitForCredits(3, "", 2)
		cluster.submitConsent("lung", 3, true)
		cluster.waitForState(3, "lung", "has left")
		cluster.waitForCredits(3, "", len(cluster.waitForCredits(3, "", 0))+2)
		stop()
		cluster.submitConsent("lung", 3, false)
		cluster.waitForCredits(0, "lung", len(cluster.waitForCredits(0, "lung", 0))+3)
		startWorkstation(3)
		for _, name := range []string{"lung", ""} {
			cluster.waitForCredits(3, name, len(cluster.waitForCredits(3, name, 0))+2)
			firstRound := cluster.waitForCredits(3, name, 0)[0].Round
			firstRound = max(firstRound, cluster.waitForCredits(0, name, 0)[0].Round)
			listRounds := func(index int, lastRound uint64) (rounds []uint64) {
				for record, err := range cluster.getDirectory(index).GetStudyDirectory(name).IterateRecords(0) {
					requireNoError(t, err)
					if record.Round >= firstRound && record.Round <= lastRound && record.Result != nil {
						rounds = append(rounds, record.Round)
					}
				}
				return rounds
			}
			lastRound := slices.Max(listRounds(3, ^uint64(0)))
			waitUntil(t, "the returned workstation has a record of each round of the study, and no other", func() bool {
				time.Sleep(time.Second)
				return slices.Equal(listRounds(3, lastRound), listRounds(0, lastRound))
			})
		}
	})
}

func TestStudyIsServedByAMemberAndByAStandby(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		member := newChangingHospital(t, true, true)
		cluster := wrapStudyCluster(member.testCluster)
		standby := &changingHospital{testCluster: member.testCluster}
		standby.enrollStandby(standbyIndex, cluster.allowNewAddress(0))
		settings := map[string]string{"training_time": testTrainingTime.String()}
		cluster.createStudy(membership.Plan{Name: "lung"}, settings, nil, 0, 1, joiningIndex)
		cluster.startStudyWorkstations("lung", 0, 1, joiningIndex)
		creditCount := len(cluster.waitForCredits(joiningIndex, "lung", 1))
		cluster.stopValidators[0]()
		cluster.waitForCredits(0, "lung", creditCount+3)
		cluster.submitConsent("lung", joiningIndex, true)
		cluster.waitForState(joiningIndex, "lung", "has left")
		cluster.waitForState(0, "lung", stateWaiting)
	})
}

func TestFoundingStudyTakesAndDropsATrainingTime(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newStudyCluster(t)
		setTrainingTime := func(text string) uint64 {
			settings := map[string]string{"training_time": text}
			return cluster.applyChange(governance.Change{Kind: governance.SetSettings, Settings: settings})
		}
		setTrainingTime(testTrainingTime.String())
		var duration atomic.Int64
		duration.Store(int64(testTrainingTime / 2)) // It exceeds all timeouts of a round.
		for index := range hospitalCount {
			cluster.startStudyAgent(index, Options{})
			cluster.startStudyTrainer(index, "", func() { time.Sleep(time.Duration(duration.Load())) })
		}
		cluster.waitForCredits(0, "", 2)
		duration.Store(int64(time.Second))
		round := setTrainingTime("0s")
		cluster.waitForRecord(0, round+2, workstation.OutcomeFinalized, "")
	})
}

func TestDeliveredCodeRunsOnlyWithItsAllowedDigest(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		var archive bytes.Buffer
		writer := tar.NewWriter(&archive)
		script := "#!/bin/sh\nset -e; test ! -e marker; : > marker; cp \"$FEDLEDGER_INPUT\" \"$FEDLEDGER_OUTPUT\"\n"
		requireNoError(t, writer.WriteHeader(&tar.Header{Name: "train.sh", Mode: 0o755, Size: int64(len(script))}))
		_, err := io.WriteString(writer, script)
		requireNoError(t, errors.Join(err, writer.Close()))
		digest := wire.HashBytes(archive.Bytes()).String()
		cluster := newStudyCluster(t)
		cluster.createStudy(membership.Plan{Name: "lung", RoundLimit: 2}, nil, archive.Bytes(), 0, 1, 2, 3)
		delivered := []string{"./train.sh"}
		for index, study := range []StudyConfig{
			{Command: delivered, AllowedTrainer: digest},
			{Command: delivered, AllowedTrainer: strings.ToUpper(digest)},
			{Command: []string{"sh", "-c", `test ! -e train.sh && cp "$FEDLEDGER_INPUT" "$FEDLEDGER_OUTPUT"`}},
			{Command: delivered, AllowedTrainer: wire.Digest{1}.String()},
		} {
			cluster.startStudyAgent(index, Options{Study: "lung", StudyConfig: study})
		}
		cluster.waitForState(3, "lung", "but allowed_trainer is")
		for index, isDelivered := range []bool{true, true, false} {
			for _, record := range cluster.waitForCredits(index, "lung", 2) {
				if strings.Contains(record.Receipt.Entry, digest) != isDelivered {
					t.Errorf("workstation %d has the entry %s, expected the digest: %t",
						index, record.Receipt.Entry, isDelivered)
				}
			}
		}
		if records := cluster.listRecords(3, "lung", workstation.OutcomeRefused); len(records) == 0 {
			t.Error("the workstation that allows another digest has no refused round")
		}
	})
}

func TestSecondDirectoryWithTheSameKeyHasNoNewBudget(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newStudyCluster(t)
		settings := map[string]string{
			"privacy": "differential", "privacy_unit": "workstation", "clip_norm": "1", "round_rho": "0.01",
			"max_rho": "0.02", "norm_limit": "0", "noise_survivor_fraction": "0.5",
		}
		for _, name := range []string{"lung", "heart"} {
			cluster.createStudy(membership.Plan{Name: name}, settings, nil, 0, 1, 2, 3)
		}
		path := cluster.getDirectory(0).joinPath(config.FileName)
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		content = bytes.Replace(content, []byte("max_epsilon = 0.0"), []byte("max_epsilon = 1.0"), 1) // 3 rounds
		requireNoError(t, os.WriteFile(path, content, 0o600))
		runStudy := func(name string) {
			var stopFunctions []func()
			for index := range hospitalCount {
				_, stop := cluster.startStudyAgent(index, Options{Study: name})
				stopFunctions = append(stopFunctions, stop)
				cluster.startStudyTrainer(index, name, func() {})
			}
			cluster.waitForState(1, name, "has no room")
			for _, stop := range stopFunctions {
				stop()
			}
		}
		runStudy("lung")
		requireNoError(t, os.Remove(cluster.getDirectory(0).joinPath("privacy-budget.json")))
		runStudy("heart")
		for name, expected := range map[string]int{"lung": 2, "heart": 1} {
			if actual := len(cluster.listRecords(0, name, workstation.OutcomeFinalized)); actual != expected {
				t.Errorf("study %q has %d credits, expected %d", name, actual, expected)
			}
		}
	})
}

func parseAgeQuery(maxAge int) *query.Definition {
	return querytest.Parse(fmt.Sprintf("%squestions = [{kind = 'summary', columns = ['age']}]\n"+
		"columns.age = {min = 0, max = %d, decimals = 0}", querytest.Exact, maxAge))
}

// createAgeQuery pairs definition with the manifest of parseAgeQuery(100).
func (cluster *studyCluster) createAgeQuery(definition []byte, joinedIndexes ...int) {
	genesis, err := cluster.layout.LoadGenesis()
	requireNoError(cluster.t, err)
	terms := &membership.Query{Definition: definition}
	for _, enrolled := range genesis.Membership.Workstations {
		terms.Workstations = append(terms.Workstations, enrolled.Name)
	}
	cluster.createStudy(membership.Plan{Name: "ages", RoundLimit: 1, Query: terms},
		map[string]string{"training_time": testTrainingTime.String()}, nil, joinedIndexes...)
}

// writeAgeTrainer returns the configuration of a command that sends the sums of one row.
func writeAgeTrainer(t *testing.T) string {
	definition := parseAgeQuery(100)
	sums := querytest.ComputeSums(definition, []querytest.Row{{"age": "70"}})
	path := filepath.Join(t.TempDir(), "sums")
	requireNoError(t, os.WriteFile(path, querytest.EncodeSums(definition, sums), 0o600))
	return fmt.Sprintf("[studies.ages]\ncommand = ['sh', '-c', 'cp %q \"$FEDLEDGER_OUTPUT\"']", path)
}

// The hospitals sign their consents without the check of 'study join'.
func TestAgentRefusesAQueryWhoseManifestIsNotThatOfItsDefinition(t *testing.T) {
	otherTables := parseAgeQuery(100)
	otherTables.Tables[0].Terms[1] = []int{0}
	for expected, definition := range map[string]*query.Definition{
		"manifest is not that of its definition": parseAgeQuery(120),
		"tables are not those of its questions":  otherTables,
	} {
		t.Run(expected, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				cluster := newStudyCluster(t)
				cluster.createAgeQuery(definition.Encode(), 0, 1, 2, 3)
				for index := range hospitalCount {
					cluster.appendConfig(index, writeAgeTrainer(t))
					cluster.startStudyAgent(index, Options{})
				}
				time.Sleep(3 * testTrainingTime)
				if records := cluster.listRecords(0, "ages", workstation.OutcomeFinalized); len(records) > 0 {
					t.Fatalf("round %d has credited the workstation, expected no contribution", records[0].Round)
				}
				cluster.waitForState(0, "ages", expected)
			})
		})
	}
}

func TestQueryDoesNotWaitForTheTrainerOfAnotherStudy(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newStudyCluster(t)
		cluster.createStudy(membership.Plan{Name: "lung"}, map[string]string{"training_time": "1h"}, nil, 0, 1, 2, 3)
		cluster.createAgeQuery(parseAgeQuery(100).Encode(), 0, 1, 2)
		for index := range hospitalCount {
			cluster.appendConfig(index, "[studies.lung]\n"+writeAgeTrainer(t))
			cluster.startStudyAgent(index, Options{})
			_, _, err := cluster.connectTrainer(index, "lung").fetchTask(t.Context(), 0)
			requireNoError(t, err)
		}
		cluster.submitConsent("ages", 3, false)
		cluster.waitForCredits(0, "ages", 1)
	})
}

func TestAgentThatWasRefusedIsCreditedInTheFirstRoundAfterItsJoin(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newStudyCluster(t)
		cluster.applyChange(governance.Change{Kind: governance.PauseTraining})
		cluster.createStudy(membership.Plan{Name: "lung", RoundLimit: 1}, nil, nil, 0, 1)
		cluster.startStudyWorkstations("lung", 0, 1)
		cluster.waitForState(0, "lung", stateWaiting)
		cluster.waitForState(1, "lung", stateWaiting)
		cluster.startStudyWorkstations("lung", 2)
		cluster.waitForState(2, "lung", "not joined")
		cluster.submitConsent("lung", 2, false)
		cluster.waitForCredits(0, "lung", 1)
		if records := cluster.listRecords(0, "lung", workstation.OutcomeRoundAborted); len(records) > 0 {
			t.Errorf("round %d has aborted: %s", records[0].Round, records[0].Reason)
		}
	})
}
