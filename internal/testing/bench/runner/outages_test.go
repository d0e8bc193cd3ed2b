package runner

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/testing/bench/record"
	"tavora.example/fedledger/internal/testing/bench/scenario"
)

func TestBriefOutageOfAnExternalValidatorIsNoFault(t *testing.T) {
	var fault scenario.ValidatorFault
	fault.Validators.Indexes = []int{1}
	source := &plan{scenario: &scenario.Scenario{ValidatorFaults: []scenario.ValidatorFault{fault}}}
	ended := []record.Fault{{Kind: scenario.Kill, StartedAt: time.Unix(1, 0), EndedAt: time.Unix(2, 0)}}
	part := &record.Part{Validators: []*record.Validator{
		{Index: 0, Faults: ended},
		{Index: 1, Faults: ended},
		{Index: 2, Faults: []record.Fault{{Kind: scenario.Kill, StartedAt: time.Unix(1, 0)}}},
	}}
	source.separateOutages(part)
	for index, expected := range []int{0, 1, 1} {
		if process := part.Validators[index]; len(process.Faults) != expected || len(process.Outages) != 1-expected {
			t.Errorf("validator %d is %+v, expected %d faults", index, process, expected)
		}
	}
}
