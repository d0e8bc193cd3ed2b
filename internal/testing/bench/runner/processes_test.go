package runner

import (
	"testing"

	"tavora.example/fedledger/internal/testing/bench/scenario"
)

func TestMachinesFollowDifferentHealthyValidators(t *testing.T) {
	input, err := scenario.Load("../../../../scenarios/full-size-silent.json")
	if err != nil {
		t.Fatal(err)
	}
	for _, isExternal := range []bool{false, true} {
		followerCounts := map[int]int{}
		for _, index := range input.ListValidators() {
			machine := &site{plan: &plan{scenario: input}, hospitals: []int{index}, isExternal: isExternal}
			for _, reference := range machine.listReferences() {
				followerCounts[reference]++
			}
		}
		for _, index := range input.ListValidators() {
			if count := followerCounts[index]; (count == 0) != input.IsListedAsFaulty(index) || count > 4 {
				t.Errorf("validator %d has %d followers, expected 1 to 4, or 0 if it is faulty", index, count)
			}
		}
	}
}
