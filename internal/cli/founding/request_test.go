package founding

import (
	"testing"

	"tavora.example/fedledger/internal/governance"
)

func TestRequestOfVersion1CanBeProposed(t *testing.T) {
	request, err := LoadRequest("testdata/version-1-request.json")
	if err != nil {
		t.Fatal(err)
	}
	for _, kind := range []governance.Kind{governance.AddHospital, governance.ReplaceKey} {
		change := governance.NewValidatorChange(kind, request.Hospital, request.Signature)
		action := governance.Action{Propose: &governance.Motion{Change: change}}
		if err := action.Validate(); err != nil {
			t.Errorf("%s: %v", kind, err)
		}
	}
}
