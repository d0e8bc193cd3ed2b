package model

import (
	"fmt"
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
