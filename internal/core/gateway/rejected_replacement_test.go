package gateway_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// creditAtValidator1 tries to get one of workstations credited just before each batch of hospital 0 would end.
func creditAtValidator1(cluster *nodetest.Cluster, workstations []*nodetest.Workstation) {
	for _, workstation := range workstations {
		cluster.RunFor(19 * time.Second)
		batch := cluster.MakeBatch(1, nil, workstation)
		cluster.Certify(workstation.GetRound(), batch, cluster.Deliver(batch, 0, 1, 2, 3)...)
	}
}

// creditWithWithheldCertificates is creditAtValidator1 with certificates that exist before the first rejection.
func creditWithWithheldCertificates(cluster *nodetest.Cluster, workstations []*nodetest.Workstation) {
	var batches []*nodetest.Batch
	var certificates [][]protocol.Acknowledgement
	for index, workstation := range workstations {
		var batch *nodetest.Batch
		if index == 0 {
			batch = cluster.MakeBatch(1, nil, workstation)
		} else {
			batch = cluster.MakeChildBatch(1, batches[index-1], nil, workstation)
		}
		batches = append(batches, batch)
		// Validator 0 learns nothing of the batch.
		own := cluster.Validators[1].Acknowledge(workstation.GetRound(), batch.Subject, nil)
		certificates = append(certificates, append(cluster.Deliver(batch, 2, 3), own))
	}
	for index, batch := range batches {
		cluster.RunFor(18 * time.Second)
		cluster.Certify(workstations[index].GetRound(), batch, certificates[index]...)
	}
}

// creditAtTheStandby needs no faulty validator.
func creditAtTheStandby(cluster *nodetest.Cluster, workstations []*nodetest.Workstation) {
	standby := cluster.Validators[len(cluster.Validators)-1]
	for _, workstation := range workstations {
		cluster.RunFor(18 * time.Second)
		workstation.IsRepeated = true
		workstation.StartUpload(standby)
	}
}

// runDoubleSubmissions has honest workstations upload at honestLeads before the deadline, and faultyCount others 1 s
// before it. creditElsewhere then gets those. The result is parallel to honestLeads.
func runDoubleSubmissions(
	t *testing.T, honestLeads []time.Duration, faultyCount int,
	creditElsewhere func(*nodetest.Cluster, []*nodetest.Workstation),
) (isCredited []bool) {
	const phaseLength, faultyLead = time.Minute, time.Second
	// One more workstation drops out.
	cluster, _ := startSlowHospitalWithStandby(t, len(honestLeads)+faultyCount+1, phaseLength)
	leads := slices.Concat(honestLeads, slices.Repeat([]time.Duration{faultyLead}, faultyCount))
	for index, lead := range leads {
		workstation := cluster.Workstations[index]
		workstation.Response = nil
		cluster.RunAfter(phaseLength-lead, func() { workstation.StartUpload(workstation.Home) })
	}
	cluster.RunFor(phaseLength - faultyLead)
	creditElsewhere(cluster, cluster.Workstations[len(honestLeads):len(leads)])
	cluster.RunFor(3 * time.Minute)
	for _, workstation := range cluster.Workstations[:len(honestLeads)] {
		isCredited = append(isCredited, workstation.Response != nil && workstation.Response.Refusal == nil)
	}
	return isCredited
}

func TestRejectedReplacementsDoNotCostTheOriginalBatchItsCredit(t *testing.T) {
	for _, faultyCount := range []int{5, 16} {
		t.Run(fmt.Sprint("faultyCount=", faultyCount), func(t *testing.T) {
			isCredited := runDoubleSubmissions(t, listSeconds(15, 1), faultyCount, creditAtValidator1)
			if slices.Contains(isCredited, false) {
				t.Errorf("isCredited=%v, expected both", isCredited)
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
	for name, creditElsewhere := range map[string]func(*nodetest.Cluster, []*nodetest.Workstation){
		"new certificates":      creditAtValidator1,
		"withheld certificates": creditWithWithheldCertificates,
		"standby":               creditAtTheStandby,
	} {
		t.Run(name, func(t *testing.T) {
			if isCredited := runDoubleSubmissions(t, listSeconds(1), 8, creditElsewhere); !isCredited[0] {
				t.Errorf("isCredited=%v beside 8 faulty workstations, expected true", isCredited)
			}
		})
	}
}
