package demo

import (
	"strings"
	"testing"

	"tavora.example/fedledger/internal/cli/synthetic"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/testing/fedavg"
	"tavora.example/fedledger/workstation"
)

func TestComparisonDetectsWrongModelAndWrongCount(t *testing.T) {
	_, initialModel := synthetic.NewModel()
	var trainedModels [][]byte
	var updates []synthetic.ClippedUpdate
	for hospital := range 3 {
		trainedModel, err := synthetic.TrainLocal(initialModel, hospital, 0, 1)
		if err != nil {
			t.Fatal(err)
		}
		trainedModels = append(trainedModels, trainedModel)
		updates = append(updates, synthetic.ClippedUpdate{Trained: trainedModel})
	}
	for _, test := range []struct {
		averagedCount, contributionCount int
		expectedError                    string
	}{{3, 3, ""}, {2, 3, "differs from the mean"}, {3, 4, "credits 4 workstations, but 3"}} {
		nextModel, err := fedavg.AverageModels(trainedModels[:test.averagedCount])
		if err != nil {
			t.Fatal(err)
		}
		record := roundRecord{
			result: &workstation.Result{
				IsPublished: true, ContributionCount: test.contributionCount,
			},
			globalModel: initialModel, nextModel: nextModel, creditedUpdates: updates, maxNormLimit: 16,
		}
		_, err = record.checkResult(membership.Settings{})
		if (err == nil) != (test.expectedError == "") ||
			err != nil && !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("%+v: error is %v", test, err)
		}
	}
}
