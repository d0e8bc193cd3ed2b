package governance

import (
	"fmt"
	"slices"
)

// MaxRetainedModels bounds the retained models of all studies that votes can accumulate. Those of recent rounds, hours
// and days are at most 100,352 more, so a study stays below the decoder's 262,144 elements, and a snapshot below 2 GB.
const MaxRetainedModels = 150_000

// checkRetainedModels refuses a change that adds a permanently retained model at the limit.
func (executor *Executor) checkRetainedModels(change *Change) error {
	count := executor.studies.RetainedModelCount
	addsModel := slices.Contains([]Kind{SetModel, RollBack, PinModel, CreateStudy}, change.Kind)
	if !addsModel || count < MaxRetainedModels {
		return nil
	}
	return fmt.Errorf("the studies retain %d models, expected fewer than %d; 'governance propose unpin-model' and "+
		"'delete-study' free some", count, MaxRetainedModels)
}
