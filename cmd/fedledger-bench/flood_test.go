package main

import (
	"testing"

	"tavora.example/fedledger/internal/testing/bench/scenario"
)

func TestUploadFloodCostsNoCredit(t *testing.T) {
	t.Parallel()
	figures, _ := runScenario(t, `"hospitals":[4,4,4,4],"rounds":1,"submit_timeout_s":10,
		"expect":{"outcomes":["published"],"max_uncredited":0},
		"workstation_faults":[{"kind":"drop_after_masking","fraction":1,"hospitals":[3]}],
		"validator_faults":[{"kind":"upload_flood","validators":[3],"round":1,"phase":"check_in","delay_s":0}]`)
	if actions := figures.Faults[0].Actions[scenario.UploadFlood]; actions["uploads"] == 0 {
		t.Errorf("the flooder's actions are %v, expected uploads", actions)
	}
}
