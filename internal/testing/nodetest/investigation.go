package nodetest

import (
	"encoding/json"
	"math"
	"math/rand/v2"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/protocol"
)

// Respondent is one workstation's part in the investigation of one round.
type Respondent struct {
	*submission.Obligation
	Owner *Workstation
	// Plaintext is the update that it answers for, and Relay the validator that it asks.
	Plaintext []int32
	Relay     *Validator
}

// FetchStanding returns the verified standing.
func (respondent *Respondent) FetchStanding() *submission.Standing {
	respondent.Owner.cluster.test.Helper()
	return respondent.SendRequest(respondent.GetStandingRequest())
}

// SendRequest returns the verified standing after request, and ends the test on a refusal.
func (respondent *Respondent) SendRequest(request protocol.Request) *submission.Standing {
	owner, cluster := respondent.Owner, respondent.Owner.cluster
	cluster.test.Helper()
	request.KnownEpoch = owner.Trust.GetEpoch()
	response := respondent.Relay.Call(owner.Key, request)
	if response.Refusal != nil {
		cluster.test.Fatalf("workstation %d is refused: %v", owner.ID, response.Refusal)
	}
	standing, err := respondent.VerifyStanding(owner.Trust, response)
	cluster.RequireNoError(err)
	return standing
}

// BuildRequest returns the answer or the refutations that standing asks for.
func (respondent *Respondent) BuildRequest(standing *submission.Standing) protocol.Request {
	cluster := respondent.Owner.cluster
	random := rand.NewChaCha8(deriveSeed("answer", respondent.Obligation, respondent.Plaintext, cluster.GetTime()))
	request, err := respondent.MakeRequest(random, standing, respondent.Plaintext)
	cluster.RequireNoError(err)
	return request
}

// AnswerUntilReleased sends whatever the ledger asks for.
func (respondent *Respondent) AnswerUntilReleased() {
	respondent.Owner.cluster.test.Helper()
	for standing := respondent.FetchStanding(); !standing.IsReleased; {
		standing = respondent.SendRequest(respondent.BuildRequest(standing))
	}
}

// ListEntries returns the entries of entryType in the log of validator.
func ListEntries[T any](validator *Validator, entryType string) (entries []T) {
	response := validator.Call(validator.Key, protocol.Request{Operation: protocol.GetEntries, End: math.MaxInt64})
	for _, line := range response.Entries {
		var header auditlog.Header
		validator.cluster.RequireNoError(json.Unmarshal(line, &header))
		if header.Type == entryType {
			entries = append(entries, *new(T))
			validator.cluster.RequireNoError(json.Unmarshal(line, &entries[len(entries)-1]))
		}
	}
	return entries
}
