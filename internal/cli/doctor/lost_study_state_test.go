package doctor

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/protocol"
)

// Only a pause of the round's own study ends that round, and 'governance propose pause' selects study 0 by default.
func TestFindingOfALostOptimizerStateNamesItsStudy(t *testing.T) {
	checkFinding := func(study string) error {
		status := &protocol.Status{IsReady: true, Study: study, IsOptimizerStateMissing: true}
		findings := checkLostModel(slices.Repeat([]probe{{status: status}}, 4))
		if len(findings) != 1 || !strings.Contains(findings[0].Detail, "the optimizer's state") {
			t.Fatalf("the findings are %+v, expected one about the optimizer's state", findings)
		}
		if !strings.Contains(findings[0].Detail+findings[0].Fix, study) {
			return fmt.Errorf("the finding is %+v, expected the name of study %q", findings[0], study)
		}
		return nil
	}
	for _, study := range []string{"", "lung"} {
		if err := checkFinding(study); err != nil {
			t.Error(err)
		}
	}
}

// A study without its model backs off, so it has the round for only seconds of each hour.
func TestLossInAStudyIsFoundDuringTheRoundOfAnother(t *testing.T) {
	losing := probe{status: &protocol.Status{
		IsReady: true, Study: "heart", StudiesWithoutModel: []string{"default", "lung"},
		StudiesWithoutOptimizerState: []string{"liver"},
	}}
	ahead := probe{status: &protocol.Status{
		IsReady: true, Study: "lung", IsModelMissing: true, StudiesWithoutOptimizerState: []string{"liver", "heart"},
	}}
	var details []string
	for _, finding := range checkLostModel([]probe{losing, losing, losing, ahead}) {
		details = append(details, finding.Detail)
	}
	expected := []string{
		`3 ready validators lack the current model, and those of [""] have not supplied it`,
		`none of the 4 ready validators has the current model of study "lung", so no round is published`,
		`none of the 4 ready validators has the optimizer's state of study "liver", so no round is published`,
	}
	if !slices.Equal(details, expected) {
		t.Errorf("the findings are %q, expected %q", details, expected)
	}
}
