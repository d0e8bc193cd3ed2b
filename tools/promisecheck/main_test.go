package main

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/note"
)

type object = map[string]any

// fixture is a run of two rounds with 5 hospitals of one workstation. Workstation 4 is late, and its hospital is
// removed after round 1. A test changes it before it is signed, as a quorum of faulty validators could.
type fixture struct {
	entries          []object
	scenario, report object
	signerCount      int
	flags            []string
	// isSignedByFounders makes the validators of epoch 1 also sign after its end.
	isSignedByFounders bool
	// files replaces files of the output after they are written. An empty value deletes one.
	files        map[string]string
	alterHistory func([]object) []object
	// alterFinalLog runs after the receipts are issued.
	alterFinalLog func()
}

var (
	testLedger = make([]byte, 32)
	testStart  = time.Unix(1_800_000_000, 0).UTC()
	testPlan   = scenarioFile{Seed: 1, Parameters: 9, Hospitals: []int{1, 1, 1, 1, 1}}
)

func deriveKey(name string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(name))
	return ed25519.NewKeyFromSeed(seed[:])
}

func describeMember(name string, hospital int) object {
	return object{
		"name":             name,
		"hospital":         fmt.Sprint("hospital-", hospital),
		"key":              hex.EncodeToString(deriveKey(name)[32:]),
		"max_sample_count": sampleCount,
	}
}

func listMembers(prefix string, count int) (members []object) {
	for index := range count {
		members = append(members, describeMember(fmt.Sprint(prefix, index), index))
	}
	return members
}

func newContribution(round, workstation int) object {
	name := formatWorkstationName(workstation)
	signature := ed25519.Sign(deriveKey(name),
		hashContribution(testLedger, uint64(round), uint64(round), sampleCount, []byte{1}, []byte{2}))
	return object{
		"type": "contribution", "round": round, "workstation": name, "hospital": fmt.Sprint("hospital-", workstation),
		"sample_count": sampleCount, "declared_update_digest": "01", "batch_binding": "02",
		"signature": hex.EncodeToString(signature),
	}
}

func newRound(round, rosterCount int) []object {
	entries := []object{
		{"type": "round_open", "round": round, "epoch": round}, {
			"type": "roster", "round": round, "workstation_count": rosterCount, "time": testStart,
		},
	}
	for workstation := range 4 {
		entries = append(entries, newContribution(round, workstation))
	}
	digest := sha256.Sum256(testPlan.computeAggregate(round, []int{0, 1, 2, 3}, defaultValueBits))
	return append(entries, object{
		"type":               "round_result",
		"round":              round,
		"outcome":            "published",
		"model_applied":      true,
		"contribution_count": 4,
		"dropout_count":      rosterCount - 4,
		"sample_count":       4 * sampleCount,
		"aggregate_digest":   hex.EncodeToString(digest[:]),
		"time":               testStart.Add(time.Minute),
	})
}

// Indexes in fixture.entries.
const firstCreditIndex, firstResultIndex, decisionIndex, secondCreditIndex = 3, 7, 8, 13

func newFixture() *fixture {
	return &fixture{
		entries: slices.Concat([]object{
			{"type": "genesis", "ledger": hex.EncodeToString(testLedger)},
		}, newRound(1, 5), []object{
			{
				"type":      "decision",
				"round":     1,
				"outcome":   "applied",
				"approvers": []string{"hospital-0", "hospital-1", "hospital-2", "hospital-3"},
			},
			{"type": "hospital", "round": 1, "hospital": "hospital-4", "removed": true},
			{"type": "epoch", "round": 1, "epoch": 2, "validators": listMembers("hospital-", 4)},
		}, newRound(2, 4)),
		scenario: object{
			"seed": testPlan.Seed, "parameters": testPlan.Parameters, "rounds": 2, "hospitals": []int{1, 1, 1, 1, 1},
			"workstation_faults": []object{{"kind": "late", "fraction": 1, "hospitals": []int{4}, "rounds": []int{1}}},
			"expect":             object{"outcomes": []string{"published", "published"}},
		},
		report: object{"rounds": []object{{}, {}}}, signerCount: 4, files: map[string]string{},
		alterHistory: func(history []object) []object { return history }, alterFinalLog: func() {},
	}
}

type testSigner struct {
	note.Verifier
	key ed25519.PrivateKey
}

func (signer testSigner) Sign(text []byte) ([]byte, error) {
	return ed25519.Sign(signer.key, text), nil
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func formatJSON(values ...object) (text string) {
	for _, value := range values {
		text += string(requireValue(json.Marshal(value))) + "\n"
	}
	return text
}

// signPrefix returns the checkpoint of the first size entries.
func (run *fixture) signPrefix(size int) (hashes hashStore, checkpoint string) {
	epoch := 1
	for index, entry := range run.entries[:size] {
		if hashes.appendEntry(index, requireValue(json.Marshal(entry))); entry["type"] == "epoch" {
			epoch++
		}
	}
	if run.isSignedByFounders {
		epoch = 1
	}
	var signers []note.Signer
	for index := range run.signerCount {
		key := deriveKey(fmt.Sprint("hospital-", index))
		signers = append(signers, testSigner{
			requireValue(note.NewVerifier(requireValue(note.NewEd25519VerifierKey(formatKeyName(key[32:]),
				[]byte(key[32:]))))), key,
		})
	}
	text := fmt.Sprintf(checkpointForm, testLedger, size, hashes.computeRoot(int64(size)), epoch)
	return hashes, string(requireValue(note.Sign(&note.Note{Text: text}, signers...)))
}

func (run *fixture) buildHistory() (history []object) {
	for round := 1; round <= 2; round++ {
		for workstation := range 5 {
			line := object{"round": round, "workstation": workstation, "outcome": "unknown"}
			if index := slices.IndexFunc(run.entries, func(entry object) bool {
				return entry["round"] == round && entry["workstation"] == formatWorkstationName(workstation)
			}); index >= 0 {
				hashes, checkpoint := run.signPrefix(index + 1)
				line["outcome"], line["entry"] = "finalized", strings.TrimSpace(formatJSON(run.entries[index]))
				line["proof"] = requireValue(hashes.formatProof(int64(index), int64(index+1), checkpoint))
				line["ready_at"], line["verified_at"] = testStart.Unix()+10, testStart.Unix()+11
			}
			history = append(history, line)
		}
	}
	return run.alterHistory(history)
}

func (run *fixture) runChecker(t *testing.T) (exitCode int, output string) {
	files := map[string]string{
		"history.jsonl": formatJSON(run.buildHistory()...),
		"scenario.json": formatJSON(run.scenario),
		"report.json":   formatJSON(run.report),
		"genesis.json": formatJSON(object{"membership": object{
			"hospitals": listMembers("hospital-", 5), "workstations": listMembers("workstation-", 5),
			"settings": object{"round_period": "1m", "submit_timeout": "10s", "min_survivor_fraction": 0.25},
		}}),
	}
	run.alterFinalLog()
	_, checkpoint := run.signPrefix(len(run.entries))
	for validator := range 5 {
		prefix := fmt.Sprintf("validators/%d/", validator)
		files[prefix+"checkpoint"], files[prefix+"entries.jsonl"] = checkpoint, formatJSON(run.entries...)
		for round := 1; round <= 2; round++ {
			files[fmt.Sprintf("%saggregate-%d.bin", prefix, round)] = string(testPlan.computeAggregate(round,
				[]int{0, 1, 2, 3}, defaultValueBits))
		}
	}
	directory := run.writeFiles(t, files)
	var text strings.Builder
	return runCommand(append(run.flags, filepath.Join(directory, "scenario.json"), directory), &text), text.String()
}

func (run *fixture) writeFiles(t *testing.T, files map[string]string) (directory string) {
	maps.Copy(files, run.files)
	maps.DeleteFunc(files, func(_, content string) bool { return content == "" })
	directory = t.TempDir()
	for name, content := range files {
		path := filepath.Join(directory, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o755),
			os.WriteFile(path, []byte(content), 0o644)); err != nil {
			t.Fatal(err)
		}
	}
	return directory
}

func (run *fixture) insertEntry(index int, entry object) {
	run.entries = slices.Insert(run.entries, index, entry)
}

// addFault gives validators a fault for the first 20 s.
func (run *fixture) addFault(kind string, scenarioIndex int, validators ...int) {
	var faults []object
	for _, validator := range validators {
		faults = append(faults, object{"validator": validator, "periods": []object{
			{
				"kind":           kind,
				"scenario_index": scenarioIndex,
				"started_at":     testStart,
				"ended_at":       testStart.Add(20 * time.Second),
			},
		}})
	}
	run.report["validator_faults"] = faults
}

// setCommits writes a log with one block in the recovery phase at each of offsets, in seconds.
func (run *fixture) setCommits(offsets ...int) {
	for height, offset := range offsets {
		run.files["logs/validator-0.log"] += fmt.Sprintf("time=%s level=DEBUG msg=\"block executed\" height=%d "+
			"round=1 phase=recovery has_result=false digest=block%d\n",
			testStart.Add(time.Duration(offset)*time.Second).Format(time.RFC3339), height, height)
	}
}

func TestHonestRecordPasses(t *testing.T) {
	run := newFixture()
	run.addFault("kill", -1, 0, 1, 2, 3, 4)
	if exitCode, output := run.runChecker(t); exitCode != 0 {
		t.Errorf("exit code is %d, expected 0:\n%s", exitCode, output)
	}
}

func TestUnreadableRecordHasNoVerdict(t *testing.T) {
	run := newFixture()
	run.files["history.jsonl"] = "{"
	if exitCode, output := run.runChecker(t); exitCode != 2 {
		t.Errorf("exit code is %d, expected 2:\n%s", exitCode, output)
	}
}

func TestFalsifiedRecordFails(t *testing.T) {
	setOutcome := func(outcome string) func(*fixture) {
		return func(run *fixture) {
			run.alterHistory = func(history []object) []object { history[0]["outcome"] = outcome; return history }
		}
	}
	for name, test := range map[string]struct {
		promise string
		doctor  func(*fixture)
	}{
		"double credit": {
			promiseOnce, func(run *fixture) { run.insertEntry(firstResultIndex, newContribution(1, 0)) },
		},
		"late update credited": {
			promiseUncounted, func(run *fixture) { run.insertEntry(firstResultIndex, newContribution(1, 4)) },
		},
		"credit after result": {
			promiseOrder, func(run *fixture) { run.insertEntry(firstResultIndex+1, newContribution(1, 4)) },
		},
		"removed hospital": {
			promiseSignature, func(run *fixture) { run.insertEntry(secondCreditIndex, newContribution(2, 4)) },
		},
		"replayed signature": {promiseSignature, func(run *fixture) {
			run.entries[secondCreditIndex]["signature"] = run.entries[firstCreditIndex]["signature"]
		}},
		"credit to another hospital": {
			promiseSignature, func(run *fixture) { run.entries[firstCreditIndex]["hospital"] = "hospital-1" },
		},
		"lost receipt": {promiseReceipt, func(run *fixture) {
			run.alterFinalLog = func() {
				run.entries = slices.Delete(run.entries, firstCreditIndex, firstCreditIndex+1)
			}
		}},
		"rewritten history": {
			promiseReceipt, func(run *fixture) { run.alterFinalLog = func() { run.entries[1]["note"] = "changed" } },
		},
		"swapped proof": {promiseReceipt, func(run *fixture) {
			run.alterHistory = func(history []object) []object {
				history[0]["proof"] = history[1]["proof"]
				return history
			}
		}},
		"truncated history": {
			promiseReceipt, func(run *fixture) {
				run.alterHistory = func(history []object) []object { return history[:9] }
			},
		},
		"ended epoch signs":    {promiseReceipt, func(run *fixture) { run.isSignedByFounders = true }},
		"2f+1 signers":         {promiseReceipt, func(run *fixture) { run.signerCount = 3 }},
		"no receipt":           {promiseCredit, setOutcome("unknown")},
		"credit after refusal": {promiseRefusal, setOutcome("round 1: late: closed")},
		"fork": {
			promiseOneLog, func(run *fixture) { run.files["validators/2/entries.jsonl"] = "{}\n" },
		},
		"absent validator": {promiseOneLog, func(run *fixture) { run.files["validators/2/checkpoint"] = "" }},
		"wrong served sum": {
			promiseSum, func(run *fixture) { run.files["validators/2/aggregate-2.bin"] = string(make([]byte, 36)) },
		},
		"wrong certified sum": {
			promiseSum, func(run *fixture) { run.entries[firstResultIndex]["aggregate_digest"] = "00" },
		},
		"too few survivors": {
			promiseAbort, func(run *fixture) {
				run.entries = slices.Delete(run.entries, firstCreditIndex, firstCreditIndex+2)
			},
		},
		"shares after an abort": {promiseAbort, func(run *fixture) {
			run.entries[firstResultIndex]["outcome"], run.entries[firstResultIndex]["aggregate_digest"] = "aborted", ""
			run.report["rounds"] = []object{{"recovery_message_count": 1}, {}}
		}},
		"unexpected abort": {
			promiseOutcome, func(run *fixture) { run.entries[firstResultIndex]["outcome"] = "aborted" },
		},
		"repeated approver": {promiseGovernance, func(run *fixture) {
			run.entries[decisionIndex]["approvers"] = slices.Repeat([]string{"hospital-0"}, 4)
		}},
		"false accusation": {promiseAccusation, func(run *fixture) {
			run.insertEntry(firstResultIndex, object{"type": "equivocation", "round": 1, "hospital": "hospital-1"})
		}},
		"close before the period": {
			promisePeriod, func(run *fixture) {
				run.entries[firstResultIndex]["time"] = testStart.Add(30 * time.Second)
			},
		},
		"slow close": {
			promiseClose, func(run *fixture) { run.report["rounds"] = []object{{"close_s": 14}, {}} },
		},
	} {
		t.Run(name, func(t *testing.T) {
			run := newFixture()
			test.doctor(run)
			requireBroken(t, run, test.promise)
		})
	}
}

func TestFalsifiedTimesFail(t *testing.T) {
	for promise, doctor := range map[string]func(*fixture){
		promiseStall:  func(run *fixture) { run.addFault("partition", 0, 3, 4) },
		promiseResume: func(run *fixture) { run.addFault("partition", 0, 3, 4); run.setCommits(0, 26) },
		promiseGap:    func(run *fixture) { run.setCommits(0, 11) },
	} {
		run := newFixture()
		doctor(run)
		requireBroken(t, run, promise)
	}
}

func TestFlagsAddASplitAndSetTheCloseBound(t *testing.T) {
	run := newFixture()
	run.flags = []string{"--split", fmt.Sprint(testStart.Unix(), ",", testStart.Unix()+20)}
	requireBroken(t, run, promiseStall)
	run.report["rounds"] = []object{{"close_s": 20}, {}}
	run.flags = []string{"--max-close", "20s"}
	requireKept(t, run, promiseClose)
	run.flags = []string{"--max-close", "19s"}
	requireBroken(t, run, promiseClose)
}

func TestGrowingResourceUseFails(t *testing.T) {
	for _, field := range []string{
		"max_validator_rss_bytes", "max_validator_descriptor_count", "max_validator_disk_bytes",
	} {
		run, rounds := newFixture(), []object{}
		for round := range minSoakRounds {
			rounds = append(rounds, object{field: round << 20})
		}
		run.report["rounds"], run.scenario["rounds"] = rounds, minSoakRounds
		run.scenario["expect"] = object{"outcomes": slices.Repeat([]string{"any"}, minSoakRounds)}
		requireBroken(t, run, promiseFlat)
	}
}

type checkedRun interface {
	runChecker(t *testing.T) (exitCode int, output string)
}

func requireKept(t *testing.T, run checkedRun, promise string) {
	t.Helper()
	if exitCode, output := run.runChecker(t); exitCode != 0 || !strings.Contains(output, "kept    "+promise) {
		t.Errorf("exit code is %d, expected 0 and a check of %q:\n%s", exitCode, promise, output)
	}
}

func requireBroken(t *testing.T, run checkedRun, promise string) {
	t.Helper()
	if exitCode, output := run.runChecker(t); exitCode != 1 || !strings.Contains(output, "BROKEN  "+promise) {
		t.Errorf("exit code is %d, expected 1 and a violation of %q:\n%s", exitCode, promise, output)
	}
}
