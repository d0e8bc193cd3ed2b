package membership

import (
	"maps"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/differential"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/model/safetensors"
)

// applyTypedValues does what a command and then the ledger do with NAME=VALUE words.
func applyTypedValues(settings *Settings, text string, spentRho differential.Decimal) error {
	values := map[string]string{}
	for word := range strings.FieldsSeq(text) {
		name, value, _ := strings.Cut(word, "=")
		values[name] = value
	}
	maps.DeleteFunc(values, func(_, value string) bool { return value == "omitted" })
	values, err := settings.ExpandBudget(values, spentRho)
	if err == nil {
		err = settings.UpdateExplicitly(values)
	}
	if err == nil {
		err = settings.Validate(4)
	}
	return err
}

const typedDifferential = "privacy=differential privacy_unit=patient clip_norm=1 epsilon=1 rounds=100 "

func newDifferentialSettings(t *testing.T) Settings {
	settings := GetDefaultSettings(PrivacyExact)
	if err := applyTypedValues(&settings, typedDifferential, 0); err != nil {
		t.Fatal(err)
	}
	return settings
}

func TestDifferentialSettingsAreRefusedWithTheirCause(t *testing.T) {
	for text, expected := range map[string]string{
		"privacy_unit=omitted": "must be set together", "privacy_unit=hospital": "expected patient or workstation",
		"epsilon=omitted": "rounds needs", "rounds=omitted": "requires rounds",
		"clip_norm=omitted": "requires clip_norm",
		"privacy=exact":     "must be set together", "epsilon=0": "positive number", "epsilon=NaN": "positive number",
		"max_rho=1": "without max_rho", "round_rho=0.001": "without round_rho", "rounds=0": "positive integer",
		"rounds=100000000": "leaves nothing", "delta=0.5": "delta is 0.5", "clip_norm=-1": "clip_norm is -1",
		"rounds=omitted round_rho=1": "max_rho is 0.030556595", "rounds=omitted round_rho=1e-3": "a value like 0.25",
		"noise_survivor_fraction=1.1": "0.1 to 1", "noise_survivor_fraction=0": "outside its range",
		"update_bits=15": "does not fit 15 bits", "norm_limit=4": "clip_norm replaces it",
		"metrics=accuracy:0:1": "does not cover them",
	} {
		settings := GetDefaultSettings(PrivacyExact)
		err := applyTypedValues(&settings, typedDifferential+text, 0)
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s has the error %v, expected %q", text, err, expected)
		}
	}
}

func TestEpsilonIncludesWhatIsSpent(t *testing.T) {
	settings := newDifferentialSettings(t)
	spentRho := 100 * settings.RoundRho
	if !settings.IsBudgetExhaustedAt(spentRho) || settings.IsBudgetExhaustedAt(spentRho-settings.RoundRho) {
		t.Fatalf("the budget is %+v, expected exactly 100 rounds", settings.GetBudget(0))
	}
	err := applyTypedValues(&settings, "epsilon=2 rounds=10", spentRho)
	const expected = "epsilon 1 of 2 is spent for each patient, at delta 1e-05, not counting any round without " +
		"noise; 10 rounds remain"
	if actual := settings.GetBudget(spentRho).Describe(settings.GetDelta()); err != nil || actual != expected {
		t.Errorf("the budget is %q with err=%v, expected %q", actual, err, expected)
	}
}

func TestPrivacyUnitOutlastsThePolicy(t *testing.T) {
	settings := newDifferentialSettings(t)
	if err := applyTypedValues(&settings, "privacy=exact", 0); err != nil {
		t.Fatal(err)
	}
	err := applyTypedValues(&settings, typedDifferential+"privacy_unit=workstation", 0)
	if err == nil || !strings.Contains(err.Error(), "do not add up") {
		t.Errorf("another unit has the error %v, expected a refusal", err)
	}
}

func TestAcceptanceCoversOnlyASmallerBudgetOfItsUnit(t *testing.T) {
	accepted := Policy{Privacy: PrivacyDifferential, Unit: differential.Patient, MaxRho: 100}
	for other, expected := range map[Policy]bool{
		accepted: true,
		{Privacy: PrivacyDifferential, Unit: differential.Patient, MaxRho: 99}:     true,
		{Privacy: PrivacyDifferential, Unit: differential.Patient, MaxRho: 101}:    false,
		{Privacy: PrivacyDifferential, Unit: differential.Workstation, MaxRho: 99}: false,
		{Privacy: PrivacyExact}:  false,
		{Privacy: PrivacyCohort}: false,
	} {
		if accepted.Covers(other) != expected {
			t.Errorf("Covers(%+v)=%t, expected %t", other, !expected, expected)
		}
	}
}

func TestModelsThatCannotWorkAreRefused(t *testing.T) {
	members := Membership{Study: Study{Settings: newDifferentialSettings(t)}}
	members.Manifest.Tensors = []model.TensorSpec{{
		Name: "norm.running_var", DType: safetensors.F32, Shape: []int{model.MaxParameterCount}, Rule: model.Averaged,
		RoundsTowardZero: true,
	}}
	if err := members.checkPatientTensors(); err == nil || !strings.Contains(err.Error(), "norm.running_var") {
		t.Errorf("BatchNorm has the error %v, expected one that names its tensor", err)
	}
	for _, name := range []string{"a", "b", "c", "d"} {
		members.Hospitals = append(members.Hospitals, Hospital{Name: name})
		members.Workstations = append(members.Workstations, Workstation{Hospital: name})
	}
	if err := members.checkNoiseFits(nil); err != nil {
		t.Fatal(err)
	}
	members.Settings.RoundRho = 10
	if err := members.CheckPrecision(nil); err == nil || !strings.Contains(err.Error(), "raise round_rho") {
		t.Errorf("round_rho=%v has the error %v, expected a refusal", members.Settings.RoundRho, err)
	}
}
