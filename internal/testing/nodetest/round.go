package nodetest

import (
	"bytes"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
)

// WaitForResponses waits until each of workstations has a Response.
func (cluster *Cluster) WaitForResponses(workstations ...*Workstation) {
	cluster.test.Helper()
	cluster.WaitUntil("the workstations' responses", func() bool {
		return !slices.ContainsFunc(workstations, func(workstation *Workstation) bool {
			return workstation.Response == nil
		})
	})
}

// RequireSuccess is WaitForResponses that ends the test on a refusal.
func (cluster *Cluster) RequireSuccess(workstations ...*Workstation) {
	cluster.test.Helper()
	cluster.WaitForResponses(workstations...)
	for _, workstation := range workstations {
		if refusal := workstation.Response.Refusal; refusal != nil {
			cluster.test.Fatalf("workstation %d is refused: %v", workstation.ID, refusal)
		}
	}
}

// CheckIn admits each of workstations through its own gateway.
func (cluster *Cluster) CheckIn(workstations ...*Workstation) {
	cluster.test.Helper()
	for _, workstation := range workstations {
		workstation.Prepare(workstation.Home)
	}
	for _, workstation := range workstations {
		workstation.StartCheckIn(workstation.Home)
	}
	cluster.RequireSuccess(workstations...)
}

// Mask waits for the roster and masks an update on each of workstations.
func (cluster *Cluster) Mask(workstations ...*Workstation) {
	cluster.test.Helper()
	for _, workstation := range workstations {
		cluster.RequireNoError(workstation.Mask(workstation.FetchRoster(workstation.Home)))
	}
}

// Upload gets each of workstations a verified receipt through its own gateway.
func (cluster *Cluster) Upload(workstations ...*Workstation) {
	cluster.test.Helper()
	for _, workstation := range workstations {
		workstation.StartUpload(workstation.Home)
	}
	cluster.RequireSuccess(workstations...)
	for _, workstation := range workstations {
		_, err := workstation.Trust.VerifyReceipt(workstation.Response, workstation.GetRound(),
			workstation.Key.GetPublicKey())
		cluster.RequireNoError(err)
	}
}

// WaitForResult returns the verified result of the round of workstation, from its own validator.
func (cluster *Cluster) WaitForResult(workstation *Workstation) *auditlog.RoundResult {
	cluster.test.Helper()
	response := workstation.Home.Call(workstation.Key, protocol.Request{
		Operation: protocol.GetResult, Round: workstation.GetRound(),
	})
	result, err := workstation.Trust.VerifyResult(response, workstation.GetRound())
	cluster.RequireNoError(err)
	return result
}

// RequirePublished waits for the result of the round and requires the sum of exactly the plaintexts of credited.
func (cluster *Cluster) RequirePublished(credited ...*Workstation) *auditlog.RoundResult {
	cluster.test.Helper()
	result, expected := cluster.WaitForResult(credited[0]), make([]int32, len(credited[0].Plaintext))
	for _, workstation := range credited {
		for index, value := range workstation.Plaintext {
			expected[index] += value
		}
	}
	aggregate := credited[0].Home.Call(credited[0].Key, protocol.Request{
		Operation: protocol.GetArtifact, Digest: &result.AggregateDigest, Study: credited[0].Study,
	}).Body
	if result.ContributionCount != len(credited) || !bytes.Equal(aggregate, field.AsBytes(expected)) {
		cluster.test.Fatalf("result is %+v, expected the sum of %d plaintexts", result, len(credited))
	}
	cluster.RunFor(10 * Latency) // The other validators certify the next opening.
	return result
}

// RunRound takes workstations through a whole round.
func (cluster *Cluster) RunRound(workstations ...*Workstation) *auditlog.RoundResult {
	cluster.test.Helper()
	cluster.CheckIn(workstations...)
	cluster.Mask(workstations...)
	cluster.Upload(workstations...)
	return cluster.RequirePublished(workstations...)
}
