package main

import (
	"os/exec"
	"slices"
	"testing"
)

// Four validators tolerate one fault, and here five members are faulty besides.
func TestFaultyMembersCostNoOtherHospitalItsCredit(t *testing.T) {
	t.Parallel()
	path := writeScenario(t, `"hospitals":[3,3,3,3,5,1,2,2,3,2,2,4],"validator_count":4,"rounds":2,
		"submit_timeout_s":12,"settings":{"grace_period":"5s"},"arrival":{"distribution":"uniform","spread_s":1},
		"expect":{"outcomes":["published","published"]},
		"workstation_faults":[{"kind":"double_submit","fraction":0.2}],
		"validator_faults":[
		{"kind":"kill","validators":[5,6],"round":1,"phase":"submit","delay_s":0.3,"duration_s":1},
		{"kind":"wipe_disk","validators":[7],"round":1,"phase":"submit","delay_s":0.3,"duration_s":1},
		{"kind":"censor","validators":[0],"round":1,"phase":"recovery","delay_s":0},
		{"kind":"corrupt_data","validators":[8],"round":1,"phase":"recovery","delay_s":0},
		{"kind":"withhold_data","validators":[9],"round":1,"phase":"recovery","delay_s":0}]`)
	directory := t.TempDir()
	requireSuccess(t, "run", path, "--output", directory, "--processes", "2")
	figures := readReport(t, directory)
	if faulty := figures.Rounds[1].FaultyValidators; !slices.Contains(faulty, 9) || slices.Contains(faulty, 4) {
		t.Errorf("the faulty hospitals of round 2 are %v, expected 9 and not 4", faulty)
	}
	output, err := exec.CommandContext(t.Context(), "go", "run", "../../tools/promisecheck", path, directory).
		CombinedOutput()
	if err != nil {
		t.Errorf("promisecheck: %v\n%s", err, output)
	}
}
