package main

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// The IDs of the studies in studyFixture, and the first round of each.
const (
	exactID, privateID, cohortID, offlineID             = 1, 2, 3, 4
	exactRound, privateRound, cohortRound, offlineRound = 3, 4, 5, 6
	departureRound                                      = 7

	privateLength = 4000
)

var testStudyNames = []string{foundingStudyName, "exact", "private", "cohort", "offline"}

// studyFixture is a run of 4 validators and a member, with one workstation each. The fields before artifacts are what
// a faulty ledger does, and the remaining ones are the output.
type studyFixture struct {
	*fixture
	// schedule holds the study of each round from exactRound on, and credited its workstations by round.
	schedule []int
	credited map[int][]int
	// noiseFactor multiplies the noise's deviation, and summed replaces the credited workstations in a round's sum.
	noiseFactor float64
	summed      map[int][]int

	artifacts   map[string]string
	models      map[int]string
	probes      []object
	memberFiles []string
}

func hashText(text string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(text))) }

func newStudyFixture(changes ...func(*studyFixture)) *studyFixture {
	run := &studyFixture{
		fixture: newFixture(), schedule: []int{exactID, privateID, cohortID, offlineID, exactID},
		credited: map[int][]int{
			exactRound: {0, 1, 2, 3}, privateRound: {0, 1, 4}, cohortRound: {0, 1, 2, 3}, departureRound: {0, 1, 2},
		},
		noiseFactor: 1, summed: map[int][]int{}, artifacts: map[string]string{}, models: map[int]string{},
	}
	for _, change := range changes {
		change(run)
	}
	plans := []object{
		{"hospitals": []int{0, 1, 2, 3}, "departure": object{"hospital": 3, "release": 2, "phase": "check_in"}},
		{"hospitals": []int{0, 1, 4}, "parameters": privateLength, "settings": object{
			"privacy": "differential", "clip_norm": "1", "round_rho": "200", "max_rho": "300",
		}},
		{"hospitals": []int{0, 1, 2, 3}, "settings": object{"privacy": "cohort"}},
		{"hospitals": []int{0, 1, 2}, "offline": true},
	}
	run.entries = run.entries[:1]
	run.addIdleRound(1, 0)
	run.entries = append(run.entries, object{
		"type": "decision", "round": 1, "outcome": "applied",
		"approvers": []string{"hospital-0", "hospital-1", "hospital-2"},
	})
	var consents []object
	for index, plan := range plans {
		id := index + 1
		maps.Copy(plan, object{
			"name": testStudyNames[id], "rounds": 2, "collusion_limit": 1,
			"expect": object{"published": []int{2, 1, 1, 0}[index]},
		})
		var participants []string
		for _, hospital := range plan["hospitals"].([]int) {
			participants = append(participants, formatHospitalName(hospital))
			consents = append(consents, newConsent(2, hospital, consent{Study: id, Sequence: 1}))
		}
		run.models[id] = hashText(testStudyNames[id])
		run.entries = append(run.entries, object{
			"type": "study", "round": 1, "study": id, "terms_digest": fmt.Sprintf("%02x", id),
			"terms": object{"name": plan["name"], "participants": participants}, "model_digest": run.models[id],
		})
	}
	run.addIdleRound(2, 0, consents...)
	for offset, id := range run.schedule {
		run.addStudyRound(exactRound+offset, id)
	}
	run.addProbes(plans)
	run.memberFiles = []string{"blobs/" + run.models[privateID]}
	run.scenario = object{"seed": testPlan.Seed, "parameters": 9, "hospitals": testPlan.Hospitals, "studies": plans}
	run.report = object{
		"first_round": exactRound, "rounds": slices.Repeat([]object{{}}, 2+len(run.schedule)),
		"studies": slices.Repeat([]object{{"value_bits": defaultValueBits}}, len(plans)),
	}
	return run
}

func newConsent(round, hospital int, signed consent) object {
	signed.TermsDigest = []byte{byte(signed.Study)}
	name := formatHospitalName(hospital)
	return object{"type": "consent", "round": round, "hospital": name, "consent": object{
		"study": signed.Study, "terms_digest": hex.EncodeToString(signed.TermsDigest), "left": signed.HasLeft,
		"workstations": signed.Workstations, "sequence": signed.Sequence,
		"signature": hex.EncodeToString(ed25519.Sign(deriveKey(name), hashConsent(testLedger, signed))),
	}}
}

func newStudyContribution(round, study, workstation int) object {
	contribution := newContribution(round, workstation)
	digest := hashContribution(testLedger, 1, uint64(round), sampleCount, []byte{1}, []byte{2})
	digest = hashDeclarations(testLedger, 1, digest, &entry{Round: round, Study: study})
	maps.Copy(contribution, object{
		"study": study, "hospital_roster_count": 1,
		"signature": hex.EncodeToString(ed25519.Sign(deriveKey(formatWorkstationName(workstation)), digest)),
	})
	return contribution
}

func (run *studyFixture) newEntry(entryType string, round, study int) object {
	return object{
		"type": entryType, "round": round, "study": study, "epoch": 1, "model_digest": run.models[study],
		"time": testStart.Add(time.Duration(round) * time.Second),
	}
}

func (run *studyFixture) addIdleRound(round, study int, actions ...object) {
	result := run.newEntry("round_result", round, study)
	result["outcome"] = "aborted"
	run.entries = slices.Concat(run.entries, []object{run.newEntry("round_open", round, study)}, actions,
		[]object{result})
}

func (run *studyFixture) addStudyRound(round, study int) {
	credited := run.credited[round]
	if credited == nil {
		run.addIdleRound(round, study)
		return
	}
	opening, roster := run.newEntry("round_open", round, study), run.newEntry("roster", round, study)
	maps.Copy(roster, object{"workstation_count": len(credited), "noise_coverage": "1.7"})
	run.entries = append(run.entries, opening)
	if round == 2+len(run.schedule) {
		run.entries = append(run.entries, newConsent(round, 3, consent{Study: study, Sequence: 2, HasLeft: true}))
	}
	run.entries = append(run.entries, roster)
	for _, workstation := range credited {
		run.entries = append(run.entries, newStudyContribution(round, study, workstation))
	}
	summed, isReplaced := run.summed[round]
	if !isReplaced {
		summed = credited
	}
	aggregate, model := string(testPlan.computeAggregate(round, summed, defaultValueBits)), fmt.Sprint("model ", round)
	result := run.newEntry("round_result", round, study)
	if study == privateID {
		aggregate, model = run.computePrivateRelease(round, summed)
		opening["privacy_budget"] = object{"round_rho": "200", "max_rho": "300", "spent_rho": "0"}
		result["privacy_budget"] = object{"round_rho": "200", "max_rho": "300", "spent_rho": "200"}
	}
	run.models[study] = hashText(model)
	run.artifacts[fmt.Sprintf("aggregate-%d.bin", round)] = aggregate
	run.artifacts[fmt.Sprintf("model-%d.safetensors", round)] = model
	maps.Copy(result, object{
		"outcome": "published", "model_applied": true, "contribution_count": len(credited),
		"sample_count": len(credited) * sampleCount, "aggregate_digest": hashText(aggregate),
		"model_digest": run.models[study],
	})
	run.entries = append(run.entries, result)
}

// computePrivateRelease adds the noise of three hospitals, each with the variance 1/(2·200·1.7).
func (run *studyFixture) computePrivateRelease(round int, workstations []int) (aggregate, model string) {
	const scale = 1e5
	workload, random := testPlan, rand.New(rand.NewPCG(1, 2))
	workload.Parameters = privateLength
	sum := make([]float64, privateLength)
	for _, workstation := range workstations {
		for index, sign := range workload.computeSigns(round, workstation) {
			sum[index] += sign * relativeStepNorm / math.Sqrt(privateLength)
		}
	}
	var integers, values []byte
	for _, value := range sum {
		integer := int32(scale * (value + run.noiseFactor*random.NormFloat64()*math.Sqrt(3/680.0)))
		integers = binary.LittleEndian.AppendUint32(integers, uint32(integer))
		values = binary.LittleEndian.AppendUint32(values, math.Float32bits(float32(integer)/scale/3))
	}
	return string(integers), "header" + string(values)
}

func (run *studyFixture) addProbes(plans []object) {
	for index := range plans {
		id := index + 1
		result := run.findEntry("round_result", exactRound+slices.Index(run.schedule, id))
		for _, item := range []string{"task", "model", "aggregate"} {
			if item != "task" && result["outcome"] != "published" {
				continue
			}
			served := object{"study": testStudyNames[id], "item": item, "named_study": id, "round": result["round"]}
			refused := maps.Clone(served)
			maps.Copy(served, object{"client": "workstation-0", "body_digest": result[item+"_digest"]})
			maps.Copy(refused, object{"client": "auditor", "refusal": "not_joined"})
			run.probes = append(run.probes, served, refused)
		}
	}
}

func (run *studyFixture) findEntry(entryType string, round int) object {
	return run.entries[run.findIndex(entryType, round)]
}

func (run *studyFixture) findIndex(entryType string, round int) int {
	return slices.IndexFunc(run.entries, func(each object) bool {
		return each["type"] == entryType &&
			each["round"] == round
	})
}

// buildClientFiles returns the history and the statements that match the log's contributions.
func (run *studyFixture) buildClientFiles() map[string]string {
	var history []object
	counts := map[[2]any]int{}
	for index, each := range run.entries {
		if each["type"] != "contribution" {
			continue
		}
		hashes, checkpoint := run.signPrefix(index + 1)
		opening := run.findEntry("round_open", each["round"].(int))
		study := testStudyNames[opening["study"].(int)]
		history = append(history, object{
			"round": each["round"], "workstation": each["workstation"].(string)[len("workstation-")] - '0',
			"study": study, "model_digest": opening["model_digest"], "outcome": "finalized",
			"entry": strings.TrimSpace(formatJSON(each)),
			"proof": requireValue(hashes.formatProof(int64(index), int64(index+1), checkpoint)),
		})
		counts[[2]any{study, each["workstation"]}]++
	}
	files := map[string]string{"history.jsonl": formatJSON(run.alterHistory(history)...)}
	for _, study := range testStudyNames[1:] {
		for _, column := range []string{"hospital", "workstation"} {
			text := column + ",published_contributions,published_samples,aborted_contributions,aborted_samples," +
				"failed_contributions,failed_samples,study\n"
			for index := range 5 {
				count := counts[[2]any{study, formatWorkstationName(index)}]
				text += fmt.Sprintf("%s-%d,%d,%d,0,0,0,0,%s\n", column, index, count, count*sampleCount, study)
			}
			files[fmt.Sprintf("statements/%s.%ss.csv", study, column)] = text
		}
	}
	return files
}

func (run *studyFixture) runChecker(t *testing.T) (exitCode int, output string) {
	hospitals := listMembers("hospital-", 5)
	hospitals[4]["member"] = true
	files := run.buildClientFiles()
	maps.Copy(files, map[string]string{
		"scenario.json": formatJSON(run.scenario), "report.json": formatJSON(run.report),
		"probes.jsonl": formatJSON(run.probes...), "member_files.json": formatJSON(object{"4": run.memberFiles}),
		"genesis.json": formatJSON(object{"membership": object{
			"hospitals": hospitals, "workstations": listMembers("workstation-", 5),
			"settings": object{"check_in_timeout": "10s", "submit_timeout": "10s"},
		}}),
	})
	_, checkpoint := run.signPrefix(len(run.entries))
	for validator := range 4 {
		prefix := fmt.Sprintf("validators/%d/", validator)
		files[prefix+"checkpoint"], files[prefix+"entries.jsonl"] = checkpoint, formatJSON(run.entries...)
		for name, content := range run.artifacts {
			files[prefix+name] = content
		}
	}
	directory := run.writeFiles(t, files)
	var text strings.Builder
	return runCommand([]string{filepath.Join(directory, "scenario.json"), directory}, &text), text.String()
}

func TestHonestStudiesPass(t *testing.T) {
	for _, promise := range []string{
		promiseConsent, promiseJoined, promiseLineage, promiseCohort, promiseDeparture, promiseTurn, promiseNoise,
		promiseBudget, promiseOutsider, promiseInsider, promiseFiles, promiseStudyStatement,
	} {
		requireKept(t, newStudyFixture(), promise)
	}
}

type studyFault struct {
	promise string
	apply   func(*studyFixture)
}

func TestFaultyScheduleOrSumOfAStudyFails(t *testing.T) {
	setCredited := func(round int, workstations ...int) func(*studyFixture) {
		return func(run *studyFixture) { run.credited[round] = workstations }
	}
	setSummed := func(round int, workstations ...int) func(*studyFixture) {
		return func(run *studyFixture) { run.summed[round] = workstations }
	}
	for name, fault := range map[string]studyFault{
		"credit to an outsider":         {promiseJoined, setCredited(exactRound, 0, 1, 2, 3, 4)},
		"credit after leaving":          {promiseJoined, setCredited(departureRound, 0, 1, 2, 3)},
		"two credits":                   {promiseOnce, setCredited(exactRound, 0, 1, 2, 3, 3)},
		"joined without a receipt":      {promiseCredit, setCredited(exactRound, 0, 1, 2)},
		"t+1 hospitals":                 {promiseAbort, setCredited(departureRound, 0, 1)},
		"incomplete cohort":             {promiseCohort, setCredited(cohortRound, 0, 1, 2)},
		"missing release":               {promiseOutcome, setCredited(cohortRound)},
		"exact sum lacks an update":     {promiseSum, setSummed(exactRound, 0, 1, 2)},
		"exact sum has an outsider's":   {promiseSum, setSummed(exactRound, 0, 1, 2, 3, 4)},
		"private sum lacks an update":   {promiseNoise, setSummed(privateRound, 0, 1)},
		"private sum doubles an update": {promiseNoise, setSummed(privateRound, 0, 1, 4, 4)},
		"too little noise":              {promiseNoise, func(run *studyFixture) { run.noiseFactor = 0.9 }},
		"too much noise":                {promiseNoise, func(run *studyFixture) { run.noiseFactor = 1.1 }},
		"two turns of an offline study": {promiseTurn, func(run *studyFixture) {
			run.schedule = slices.Insert(run.schedule, 3, offlineID)
			run.credited[departureRound+1] = run.credited[departureRound]
			delete(run.credited, departureRound)
		}},
	} {
		t.Run(name, func(t *testing.T) { requireBroken(t, newStudyFixture(fault.apply), fault.promise) })
	}
}

func TestFalsifiedEntryOfAStudyFails(t *testing.T) {
	setField := func(entryType string, round int, key string, value any) func(*studyFixture) {
		return func(run *studyFixture) { run.findEntry(entryType, round)[key] = value }
	}
	replaceEntry := func(entryType string, round int, replacement object) func(*studyFixture) {
		return func(run *studyFixture) { run.entries[run.findIndex(entryType, round)] = replacement }
	}
	setBudget := func(spent string) func(*studyFixture) {
		return setField("round_result", privateRound, "privacy_budget",
			object{"round_rho": "200", "max_rho": "300", "spent_rho": spent})
	}
	for name, fault := range map[string]studyFault{
		"consent by another key": {promiseConsent, setField("consent", 2, "hospital", "hospital-1")},
		"consent by an outsider": {promiseConsent, replaceEntry("consent", 2, newConsent(2, 4, consent{
			Study: exactID, Sequence: 1,
		}))},
		"consent to other terms": {promiseConsent, setField("study", 1, "terms_digest", "ff")},
		"replayed consent": {promiseConsent, replaceEntry("consent", departureRound,
			newConsent(departureRound, 3, consent{
				Study: exactID, Sequence: 1,
			}))},
		"study without a decision": {promiseGovernance, setField("decision", 1, "outcome", "rejected")},
		"workstation outside the consent": {promiseJoined, replaceEntry("consent", 2, newConsent(2, 0, consent{
			Study: exactID, Sequence: 1, Workstations: []string{"other"},
		}))},
		"contribution of another study": {
			promiseJoined, replaceEntry("contribution", exactRound, newStudyContribution(exactRound, cohortID, 0)),
		},
		"unsigned study":          {promiseSignature, setField("contribution", exactRound, "study", cohortID)},
		"unsigned data version":   {promiseSignature, setField("contribution", exactRound, "data_version", "2")},
		"result of another study": {promiseOrder, setField("round_result", exactRound, "study", cohortID)},
		"model of another study": {
			promiseLineage, setField("round_open", departureRound, "model_digest", hashText("model 5")),
		},
		"release without a charge": {promiseBudget, setBudget("0")},
		"two charges":              {promiseBudget, setBudget("400")},
		"charge to another study": {
			promiseBudget, setField("round_result", cohortRound, "privacy_budget", object{"spent_rho": "200"}),
		},
		"coverage counts a colluder": {promiseNoise, setField("roster", privateRound, "noise_coverage", "2.001")},
		"long idle round": {promiseTurn,
			setField("round_result", offlineRound, "time", testStart.Add(time.Minute))},
		"departure after the roster": {promiseDeparture, func(run *studyFixture) {
			index := run.findIndex("consent", departureRound)
			slices.Reverse(run.entries[index : index+2])
		}},
	} {
		t.Run(name, func(t *testing.T) {
			run := newStudyFixture()
			fault.apply(run)
			requireBroken(t, run, fault.promise)
		})
	}
}

func TestReleaseBeyondTheBudgetFails(t *testing.T) {
	run := newStudyFixture()
	run.scenario["studies"].([]object)[privateID-1]["settings"].(object)["max_rho"] = "100"
	for _, entryType := range []string{"round_open", "round_result"} {
		run.findEntry(entryType, privateRound)["privacy_budget"].(object)["max_rho"] = "100"
	}
	requireBroken(t, run, promiseBudget)
}

func TestFalsifiedAnswerOfAStudyFails(t *testing.T) {
	addProbe := func(item, client string, namedStudy int) func(*studyFixture) {
		return func(run *studyFixture) {
			run.probes = append(run.probes, object{"study": "exact", "item": item, "client": client,
				"named_study": namedStudy})
		}
	}
	editHistory := func(edit func(history []object) []object) func(*studyFixture) {
		return func(run *studyFixture) { run.alterHistory = edit }
	}
	editStatement := func(name, old, replacement string) func(*studyFixture) {
		return func(run *studyFixture) {
			run.files[name] = strings.Replace(run.buildClientFiles()[name], old, replacement, 1)
		}
	}
	for name, fault := range map[string]studyFault{
		"task for an outsider":    {promiseOutsider, addProbe("task", "workstation-4", exactID)},
		"model for a member":      {promiseOutsider, addProbe("model", "hospital-4", exactID)},
		"aggregate after leaving": {promiseOutsider, addProbe("aggregate", "workstation-3", exactID)},
		"model through study 0":   {promiseOutsider, addProbe("model", "workstation-4", 0)},
		"outsider gets no answer": {promiseOutsider, func(run *studyFixture) { run.probes[1]["refusal"] = "" }},
		"no probes":               {promiseOutsider, func(run *studyFixture) { run.probes = run.probes[:1] }},
		"reader is refused": {promiseInsider,
			func(run *studyFixture) { run.probes[0]["refusal"] = "not_joined" }},
		"reader gets another model": {promiseInsider, func(run *studyFixture) { run.probes[2]["body_digest"] = "00" }},
		"member stores a model": {promiseFiles, func(run *studyFixture) {
			run.memberFiles = append(run.memberFiles, "blobs/"+run.models[cohortID])
		}},
		"files that show no model": {promiseFiles, func(run *studyFixture) { run.memberFiles = []string{"FORMAT"} }},
		"workstation gets another model": {promiseLineage, editHistory(func(history []object) []object {
			history[0]["model_digest"] = history[4]["model_digest"]
			return history
		})},
		"swapped proof": {promiseReceipt, editHistory(func(history []object) []object {
			history[0]["proof"] = history[1]["proof"]
			return history
		})},
		"credit after a refusal": {promiseRefusal, editHistory(func(history []object) []object {
			history[0]["outcome"] = "round 3: late: closed"
			return history
		})},
		"credit without a receipt": {
			promiseStudyStatement, editHistory(func(history []object) []object { return history[1:] }),
		},
		"statement counts another study": {
			promiseStudyStatement, editStatement("statements/exact.hospitals.csv", "hospital-4,0,", "hospital-4,1,"),
		},
		"statement has other samples": {
			promiseStudyStatement, editStatement("statements/cohort.workstations.csv", ",1250,", ",1251,"),
		},
		"no statement": {
			promiseStudyStatement, func(run *studyFixture) { run.files["statements/offline.hospitals.csv"] = "" },
		},
		"one validator serves another model": {
			promiseSum, func(run *studyFixture) { run.files["validators/2/model-4.safetensors"] = "other" },
		},
		"model does not follow the aggregate": {promiseNoise, func(run *studyFixture) {
			aggregate := strings.Repeat("1234", privateLength)
			run.artifacts["aggregate-4.bin"] = aggregate
			run.findEntry("round_result", privateRound)["aggregate_digest"] = hashText(aggregate)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			run := newStudyFixture()
			fault.apply(run)
			requireBroken(t, run, fault.promise)
		})
	}
}
