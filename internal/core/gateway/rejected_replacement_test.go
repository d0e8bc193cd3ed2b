package gateway_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/testing/knownissue"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// creditAtValidator1 gets one of workstations credited just before each batch of hospital 0 would end.
func creditAtValidator1(cluster *nodetest.Cluster, workstations []*nodetest.Workstation) {
	for _, workstation := range workstations {
		cluster.RunFor(19 * time.Second)
		batch := cluster.MakeBatch(1, nil, workstation)
		cluster.Certify(workstation.GetRound(), batch, cluster.Deliver(batch, 0, 1, 2, 3)...)
	}
}

// runDoubleSubmissions has honest workstations upload at honestLeads before the deadline, and faultyCount others 1 s
// before it. Those are also credited at validator 1. The result is parallel to honestLeads.
func runDoubleSubmissions(t *testing.T, honestLeads []time.Duration, faultyCount int) (isCredited []bool) {
	const phaseLength, faultyLead = time.Minute, time.Second
	// One more workstation drops out.
	cluster, _ := startSlowHospital(t, len(honestLeads)+faultyCount+1, phaseLength)
	leads := slices.Concat(honestLeads, slices.Repeat([]time.Duration{faultyLead}, faultyCount))
	for index, lead := range leads {
		workstation := cluster.Workstations[index]
		workstation.Response = nil
		cluster.RunAfter(phaseLength-lead, func() { workstation.StartUpload(workstation.Home) })
	}
	cluster.RunFor(phaseLength - faultyLead)
	creditAtValidator1(cluster, cluster.Workstations[len(honestLeads):len(leads)])
	cluster.RunFor(3 * time.Minute)
	for _, workstation := range cluster.Workstations[:len(honestLeads)] {
		isCredited = append(isCredited, workstation.Response != nil && workstation.Response.Refusal == nil)
	}
	return isCredited
}

// Without replacements, the second update is credited beside up to 5 faulty workstations, and the first beside any.
func TestRejectedReplacementsDoNotCostTheOriginalBatchItsCredit(t *testing.T) {
	for faultyCount, expectedCount := range map[int]int{5: 2, 16: 1} {
		t.Run(fmt.Sprint("faultyCount=", faultyCount), func(t *testing.T) {
			isCredited := runDoubleSubmissions(t, listSeconds(15, 1), faultyCount)
			if slices.Contains(isCredited[:expectedCount], false) {
				t.Errorf("isCredited=%v, expected the first %d", isCredited, expectedCount)
			}
		})
	}
}

// The first batch would have been rejected too, so repeating its remaining member alone would only cost a batch.
func TestOriginalBatchWithADoubleSubmissionIsNotRepeatedAlone(t *testing.T) {
	const phaseLength = time.Minute
	cluster, _ := startSlowHospital(t, 5, phaseLength)
	for index, lead := range listSeconds(15, 1, 15, 1) {
		workstation := cluster.Workstations[index]
		cluster.RunAfter(phaseLength-lead, func() { workstation.StartUpload(workstation.Home) })
	}
	cluster.RunFor(phaseLength - time.Second)
	creditAtValidator1(cluster, cluster.Workstations[2:4])
	cluster.RunFor(25 * time.Second)
	for _, workstation := range cluster.Workstations[:2] {
		if response := workstation.Response; response == nil || response.Refusal != nil {
			t.Errorf("workstation %d has response %v one batch after the rejections, expected a receipt",
				workstation.ID, response)
		}
	}
}

func TestDoubleSubmissionsOnASlowLinkCostNoCredit(t *testing.T) {
	isCredited := runDoubleSubmissions(t, listSeconds(1), 8)
	knownissue.ExpectFailure(t, "each rejection costs a batch, and the bound has three", func() error {
		if !isCredited[0] {
			return fmt.Errorf("isCredited=%v beside 8 faulty workstations, expected true", isCredited)
		}
		return nil
	})
}
