package model

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"tavora.example/fedledger/internal/testing/knownissue"
)

// checkTopicModelHidesRareCodes trains a table in which each common code belongs to one topic, and falls by a random
// factor in the others. In the last round, the first site has 8 of the absentCount other codes.
func checkTopicModelHidesRareCodes(absentCount int, isTransposed bool) error {
	const topicCount, commonCount, secretCount, roundCount, minErrorCount = 5, 100, 8, 13, 2
	codeCount := commonCount + absentCount
	rowCount := topicCount
	getCell := func(index int) (topic, code int) { return index / codeCount, index % codeCount }
	if isTransposed {
		rowCount = codeCount
		getCell = func(index int) (topic, code int) { return index % topicCount, index / topicCount }
	}
	random := rand.New(rand.NewPCG(1, 1))
	initial := make([]float64, topicCount*codeCount)
	for index := range initial {
		initial[index] = 0.01 * random.Float64()
	}
	consortium := newTestConsortium(buildTable(rowCount, initial))
	var changes []float64
	for round := 1; round <= roundCount; round++ {
		changes = consortium.trainTable(4, func(site, index int, global float64) float64 {
			switch topic, code := getCell(index); {
			case code < commonCount && topic == code%topicCount:
				return 0.04 + 0.02*random.Float64()
			case code < commonCount:
				return 0.5 * random.Float64() * global
			case round == roundCount && site == 0 && code < commonCount+secretCount && topic == code%topicCount:
				return 0.001
			}
			return 0
		})
	}
	scores := make([]float64, absentCount)
	for index, change := range changes {
		if _, code := getCell(index); code >= commonCount {
			scores[code-commonCount] += change
		}
	}
	if count := countThresholdErrors(scores, func(code int) bool { return code < secretCount }); count < minErrorCount {
		return fmt.Errorf("absentCount=%d, isTransposed=%t: the best threshold makes %d errors, expected at least %d",
			absentCount, isTransposed, count, minErrorCount)
	}
	return nil
}

func TestTopicModelDoesNotShowRareCodes(t *testing.T) {
	for _, isTransposed := range []bool{false, true} {
		if err := checkTopicModelHidesRareCodes(200, isTransposed); err != nil {
			t.Error(err)
		}
	}
}

func TestTopicModelWithFewAbsentCodesDoesNotShowRareCodes(t *testing.T) {
	knownissue.ExpectFailure(t, "with fewer than minEmptyLineCount empty lines, vanishing cells still set the floor",
		func() error { return checkTopicModelHidesRareCodes(15, false) })
}

// The off-diagonal probabilities count as vanishing, and their sum limits the floor, so only decoys hide a rare state.
func TestTransitionMatrixDoesNotShowRareStates(t *testing.T) {
	const order, commonCount, secretCount, trialCount, minMeanErrorCount = 64, 24, 8, 100, 5.5
	random := rand.New(rand.NewPCG(1, 1))
	errorCount := 0
	for range trialCount {
		initial := make([]float64, order*order)
		for index := range initial {
			if row, column := index/order, index%order; row == column {
				initial[index] = 0.9
			} else if max(row, column) < commonCount && random.Float64() < 0.2 {
				initial[index] = 0.02 * random.ExpFloat64()
			}
		}
		consortium := newTestConsortium(buildTable(order, initial))
		changes := consortium.trainTable(4, func(site, index int, global float64) float64 {
			switch row := index / order; {
			case row >= commonCount:
				return global
			case site == 0 && row < secretCount && index%order == commonCount+row:
				return 0.001
			}
			return math.Abs(global + 0.03*math.Sqrt(global)*random.NormFloat64())
		})
		scores := make([]float64, order)
		for index, change := range changes[:commonCount*order] {
			scores[index%order] += change
		}
		errorCount += countThresholdErrors(scores[commonCount:], func(state int) bool { return state < secretCount })
	}
	if mean := float64(errorCount) / trialCount; mean < minMeanErrorCount {
		t.Errorf("the best threshold makes %g errors on average, expected at least %g", mean, minMeanErrorCount)
	}
}
