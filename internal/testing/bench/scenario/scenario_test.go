package scenario

import (
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"tavora.example/fedledger/internal/identity"
)

const validFile = `{"name":"test","seed":4,"hospitals":[10,5,5,5],"parameters":10,"rounds":2,
"check_in_timeout_s":1,"submit_timeout_s":2,"arrival":{"distribution":"burst","spread_s":0},
"workstation_faults":[{"kind":"offline","fraction":0.1},{"kind":"late","fraction":0.1}],
"validator_faults":[{"kind":"kill","validators":"leader","round":1,"phase":"submit","delay_s":0}],
"expect":{"outcomes":["any","published"]},"settings":{"max_batch_size":7}}`

func parseValidFile(t *testing.T) *Scenario {
	t.Helper()
	parsed, err := Parse([]byte(validFile))
	if err != nil {
		t.Fatal(err)
	}
	return parsed
}

func TestRepositoryScenariosLoad(t *testing.T) {
	paths, _ := filepath.Glob("../../../../scenarios/*.json")
	if len(paths) == 0 {
		t.Fatal("found no scenario file")
	}
	for _, path := range paths {
		if _, err := Load(path); err != nil {
			t.Error(err)
		}
	}
	if _, err := Load("missing.json"); !os.IsNotExist(err) {
		t.Errorf("error is %v, expected that the file does not exist", err)
	}
}

func TestParseNamesTheInvalidKey(t *testing.T) {
	for _, testCase := range []struct{ old, new, expected string }{
		{`"seed"`, `"sead"`, `unknown field "sead"`},
		{`[10,5,5,5]`, `[10,5,5]`, "the length of hospitals is 3"},
		{`[10,5,5,5]`, `[10,-5,5,5]`, "hospitals[1] is -5"},
		{`"rounds":2`, `"rounds":3`, "the length of expect.outcomes is 2"},
		{`"submit_timeout_s":2`, `"submit_timeout_s":0`, "submit_timeout is 0s"},
		{`"late"`, `"slow"`, `workstation_faults[1].kind is "slow"`},
		{`"leader"`, `"follower"`, `validators is "follower"`},
		{`"leader"`, `[4]`, "validator_faults[0].validators[0] is 4"},
		{`"leader"`, `[]`, "validator_faults[0].validators is empty"},
		{`"submit",`, `"close",`, `validator_faults[0].phase is "close"`},
		{`"max_batch_size"`, `"batch_size"`, `settings: json: unknown field "batch_size"`},
		{`7}}`, `7}}{}`, "data follows"},
	} {
		_, err := Parse([]byte(strings.Replace(validFile, testCase.old, testCase.new, 1)))
		if err == nil || !strings.Contains(err.Error(), testCase.expected) {
			t.Errorf("with %s the error is %v, expected %q", testCase.new, err, testCase.expected)
		}
	}
}

func TestSettingsOverrideOnlyTheirKeys(t *testing.T) {
	settings, err := parseValidFile(t).GetSettings()
	if err != nil || settings.MaxBatchSize != 7 || settings.RoundPeriod != 0 || settings.OwnBatchLimit != 12 ||
		time.Duration(settings.SubmitTimeout) != 2*time.Second {
		t.Errorf("settings are %+v with error %v", settings, err)
	}
}

// The expected values come from an independent implementation of the workload's definition.
func TestWorkloadMatchesKnownValues(t *testing.T) {
	parsed, update := parseValidFile(t), make([]int32, 20)
	parsed.FillUpdate(update, 2, 17, 0)
	parsed.FillUpdate(update[19:], 2, 17, 4_999_999)
	if actual, expected := []int32{update[0], update[1], update[9], update[19]},
		[]int32{-631, -352, 382, 704}; !slices.Equal(actual, expected) {
		t.Errorf("coordinates are %v, expected %v", actual, expected)
	}
	faults := map[int]WorkstationFaultKind{}
	for _, workstation := range parsed.ListWorkstations() {
		if fault := parsed.GetWorkstationFault(2, workstation); fault != NoFault {
			faults[workstation.Index] = fault
		}
	}
	if expected := map[int]WorkstationFaultKind{
		1: Late, 6: Offline, 8: Offline, 14: Late, 21: Late, 22: Late,
	}; !maps.Equal(faults, expected) {
		t.Errorf("faults are %v, expected %v", faults, expected)
	}
}

func TestFillSequenceEqualsPortableVersion(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		length := rapid.IntRange(0, 100).Draw(t, "length")
		word := rapid.Uint32().Draw(t, "word")
		step := rapid.Uint32().Draw(t, "step")
		actual, expected := make([]int32, length), make([]int32, length)
		droppedBits := rapid.Uint8Range(2, 30).Draw(t, "droppedBits")
		fillSequence(actual, word, step, droppedBits)
		if fillSequencePortable(expected, word, step, droppedBits); !slices.Equal(actual, expected) {
			t.Fatalf("sequence is %v, expected %v", actual, expected)
		}
	})
}

func TestArrivalDistributions(t *testing.T) {
	for distribution, expectedMedian := range map[string]time.Duration{
		ArrivalBurst: 0, ArrivalUniform: 4 * time.Second, ArrivalLognormal: 2 * time.Second,
	} {
		parsed, delays := Scenario{Arrival: Arrival{distribution, 8}}, []time.Duration{}
		for workstation := range 10_000 {
			delays = append(delays, parsed.GetArrivalDelay(1, workstation))
		}
		slices.Sort(delays)
		if median := delays[len(delays)/2]; (median-expectedMedian).Abs() > 150*time.Millisecond || delays[0] < 0 ||
			slices.Max(delays) > 8*time.Second {
			t.Errorf("%s: delays are %v to %v with median %v, expected 0s to 8s with median %v",
				distribution, delays[0], slices.Max(delays), median, expectedMedian)
		}
	}
}

func TestGeneratedScenariosStayWithinTheFaultLimit(t *testing.T) {
	kinds, outcomes := map[ValidatorFaultKind]bool{}, map[string]int{}
	for seed := range uint64(200) {
		generated, err := Generate(seed, 60)
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		targetCount := 0
		for _, fault := range generated.ValidatorFaults {
			targetCount, kinds[fault.Kind] = targetCount+max(1, len(fault.Validators.Indexes)), true
		}
		if limit := identity.GetFaultLimit(len(generated.Hospitals)); targetCount > limit {
			t.Errorf("seed %d: %d validators are faulty, expected at most %d", seed, targetCount, limit)
		}
		for _, outcome := range generated.Expect.Outcomes {
			outcomes[outcome]++
		}
		content, _ := generated.Format()
		if parsed, err := Parse(content); err != nil || !reflect.DeepEqual(parsed, generated) {
			t.Errorf("seed %d: the file parses as %+v with error %v, expected %+v", seed, parsed, err, generated)
		}
	}
	if len(kinds) != len(validatorFaultKinds) || outcomes["aborted"] == 0 ||
		outcomes["published"] < 2*outcomes[OutcomeAny] {
		t.Errorf("fault kinds are %v and outcomes %v, expected all kinds, some aborts and mostly published rounds",
			kinds, outcomes)
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(validFile))
	f.Fuzz(func(t *testing.T, data []byte) {
		if parsed, err := Parse(data); err == nil {
			content, _ := parsed.Format()
			if _, err := Parse(content); err != nil {
				t.Errorf("an accepted scenario does not parse again: %v", err)
			}
		}
	})
}

func BenchmarkFillUpdate(b *testing.B) {
	update := make([]int32, 5_000_000)
	b.SetBytes(int64(4 * len(update)))
	for b.Loop() {
		(&Scenario{}).FillUpdate(update, 1, 1, 0)
	}
}
