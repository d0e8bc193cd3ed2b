package cli

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/model/safetensors"
)

// writeFlatModel writes a model of 4 parameters whose last one is lastValue, without the file's last missingByteCount
// bytes.
func writeFlatModel(t *testing.T, lastValue float32, missingByteCount int) string {
	return writeSizedModel(t, 4, lastValue, missingByteCount)
}

func writeSizedModel(t *testing.T, parameterCount int, lastValue float32, missingByteCount int) string {
	_, file := model.NewFlatModel(parameterCount)
	binary.LittleEndian.PutUint32(file[len(file)-4:], math.Float32bits(lastValue))
	path := filepath.Join(t.TempDir(), "model.safetensors")
	if err := os.WriteFile(path, file[:len(file)-missingByteCount], 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func runModelCommand(arguments ...string) (string, error) {
	var output bytes.Buffer
	command := NewRootCommand()
	command.SetOut(&output)
	command.SetArgs(append([]string{"model"}, arguments...))
	err := command.Execute()
	return output.String(), err
}

func TestModelInspectListsTensors(t *testing.T) {
	path := writeFlatModel(t, 1, 0)
	if output, err := runModelCommand("inspect", path); err != nil ||
		!strings.Contains(output, "F32    [4]    4         averaged") {
		t.Errorf("output is %q with error %v, expected one averaged F32 tensor", output, err)
	}
	output, err := runModelCommand("inspect", "--json", path)
	var description modelDescription
	if err != nil || json.Unmarshal([]byte(output), &description) != nil || description.ParameterCount != 4 ||
		len(description.Tensors) != 1 {
		t.Errorf("output is %q with error %v, expected 1 tensor and 4 parameters", output, err)
	}
}

// The limit is twice the level, and each of 4 workstations errs by less than one of 2²⁶ units, which a stop at zero can
// double. F32 adds 2⁻²³ at 2.
func TestModelInspectPrintsErrorBounds(t *testing.T) {
	path := writeFlatModel(t, 1, 0)
	if output, err := runModelCommand("inspect", path); err != nil || !strings.Contains(output, "averaged  3.59e-07 ") {
		t.Errorf("output is %q with error %v, expected the bound 3.59e-07", output, err)
	}
	output, err := runModelCommand("inspect", "--json", "--workstations=2400", "--update-norm=0.001", path)
	var description modelDescription
	if err != nil || json.Unmarshal([]byte(output), &description) != nil {
		t.Fatalf("output is %q with error %v, expected a description", output, err)
	}
	if bound := description.Precision.ErrorBounds["parameters"]; math.Abs(bound.Settled/2.335e-7-1) > 0.001 ||
		math.Abs(bound.Initial/8.911e-5-1) > 0.001 {
		t.Errorf("bound is %+v, expected 2.335e-7 and 8.911e-5", bound)
	}
}

func TestModelCheckReportsRangeAndNorm(t *testing.T) {
	output, err := runModelCommand("check", "--json", writeFlatModel(t, 1, 0), writeFlatModel(t, 1.375, 0))
	var report updateReport
	if err != nil || json.Unmarshal([]byte(output), &report) != nil || len(report.Tensors) != 1 {
		t.Fatalf("output is %q with error %v, expected 1 tensor", output, err)
	}
	tensor := report.Tensors[0]
	if tensor.MaxDifference != 0.375 || tensor.IsUnchanged || report.NormLimit != 1 || tensor.NormLimit != 1 {
		t.Errorf("report is %+v, expected the difference 0.375 and the limit 1", report)
	}
}

func TestModelCheckNamesAnF64TensorWithoutResolution(t *testing.T) {
	writeTable := func(values ...float64) string {
		tensor := safetensors.Tensor{Name: "table", DType: safetensors.F64, Shape: []int{2}, Data: make([]byte, 16)}
		tensor.DType.EncodeFloats(tensor.Data, values)
		file, _ := safetensors.Encode(&safetensors.File{Tensors: []safetensors.Tensor{tensor}})
		return filepath.Join(writeCheckpoint(t, map[string]string{"model": string(file)}), "model")
	}
	for smallValue, isExpected := range map[float64]bool{1e-20: false, 1e-200: true} {
		output, err := runModelCommand("check", writeTable(0, 0), writeTable(1, smallValue))
		if err != nil || strings.Contains(output, `"table" is not resolved`) != isExpected {
			t.Errorf("smallValue=%g: output is %q with error %v, expected a warning: %t",
				smallValue, output, err, isExpected)
		}
	}
}

// A difference of 1 in one of 4,096 elements spreads to ±1/64. At 2,400 workstations that is 1.44 units, whose
// rounding has the variance 0.44·0.56, or 12% of their square.
func TestModelCheckPredictsTheErrorOfPacking(t *testing.T) {
	globalPath, trainedPath := writeSizedModel(t, 4096, -0.5, 0), writeSizedModel(t, 4096, 0.5, 0)
	arguments := []string{"check", "--set=update_bits=15", globalPath, trainedPath}
	output, err := runModelCommand(append(arguments, "--json")...)
	var report updateReport
	if err != nil || json.Unmarshal([]byte(output), &report) != nil || report.Packing == nil ||
		report.Packing.SizeRatio != 0.5 || math.Abs(report.Packing.RoundingError-0.119) > 0.002 {
		t.Errorf("output is %q with error %v, expected half the size and a rounding error of 0.119", output, err)
	}
	if output, _ := runModelCommand(arguments...); !strings.Contains(output, "has 1/2400 of that squared error") {
		t.Errorf("output is %q, expected the error of the mean", output)
	}
	_, err = runModelCommand(append(arguments, "--samples=1", "--total-samples=9000")...)
	if expected := "9000 workstations, expected at most 8000"; err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected %q", err, expected)
	}
}

func TestModelInspectGivesNoBoundForAPackedTensor(t *testing.T) {
	manifest, file := model.NewFlatModel(4096)
	description := modelDescription{Manifest: manifest, Precision: &modelPrecision{
		UpdateNorm: 1, ErrorBounds: map[string]model.ErrorBound{"parameters": {Settled: 1, Initial: 1}},
	}}
	err := description.Precision.includePacking(manifest, file, model.Encoding{MemberCount: 4})
	var output strings.Builder
	description.writeTable(&output)
	if err != nil || !strings.Contains(output.String(), "averaged\tpacked") ||
		!strings.Contains(output.String(), "model check") {
		t.Errorf("output is %q with error %v, expected a packed tensor and the advice", &output, err)
	}
}

func TestModelCheckNamesUnchangedTensors(t *testing.T) {
	path := writeFlatModel(t, 1, 0)
	output, err := runModelCommand("check", path, path)
	if err != nil || !strings.Contains(output, `"parameters" is unchanged`) {
		t.Errorf("output is %q with error %v, expected the name of the tensor", output, err)
	}
}

func TestModelCommandsNameTheDefect(t *testing.T) {
	validPath := writeFlatModel(t, 0, 0)
	truncatedPath := writeFlatModel(t, 0, 1)
	nanPath := writeFlatModel(t, float32(math.NaN()), 0)
	for expected, arguments := range map[string][]string{
		"truncated":                        {"inspect", truncatedPath},
		"NaN":                              {"inspect", nanPath},
		"--workstations is 0":              {"inspect", "--workstations=0", validPath},
		"--update-norm is NaN":             {"inspect", "--update-norm=nan", validPath},
		"no such file":                     {"inspect", validPath + ".missing"},
		truncatedPath:                      {"check", validPath, truncatedPath},
		"index 3: value NaN is not finite": {"check", validPath, nanPath},
	} {
		if _, err := runModelCommand(arguments...); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("model %v: error is %v, expected %q in it", arguments, err, expected)
		}
	}
}

func TestModelCheckAppliesThePrivacyPolicy(t *testing.T) {
	const patientSettings = "privacy=differential,privacy_unit=patient,clip_norm=1,epsilon=1,rounds=10"
	globalPath, trainedPath := writeFlatModel(t, 1, 0), writeFlatModel(t, 3, 0)
	for settings, expected := range map[string]string{
		"privacy=exact,norm_limit=1":                   "",
		"privacy=cohort,norm_limit=4":                  "",
		"privacy=cohort,norm_limit=1":                  "allows no clipping",
		"privacy=cohort,norm_limit=4,metrics=loss:0:1": "needs each metric",
		patientSettings:                                "send_patient_steps",
	} {
		_, err := runModelCommand("check", "--set", settings, globalPath, trainedPath)
		if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error is %v, expected %q", settings, err, expected)
		}
	}
}
