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
