package governance

import (
	"bytes"
	"cmp"
	"fmt"
	"strings"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/wire"
)

const (
	testQuota  = 2
	testExpiry = 1_000_000
)

type failer interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// testLedger runs executors as package round does.
type testLedger struct {
	t          failer
	members    *membership.Membership
	state      State
	executor   *Executor
	unixMillis int64
	nonceCount int
	entries    []any
}

func derivePrivateKey(name string) *identity.PrivateKey {
	return identity.NewKeyFromSeed(wire.HashBytes([]byte(name)))
}

func deriveKey(name string) identity.PublicKey { return derivePrivateKey(name).GetPublicKey() }

func deriveShareKey(name string) escrow.PublicShareKey {
	return escrow.DeriveShareKey(wire.HashBytes([]byte(name))).GetPublicKey()
}

func formatHospital(index int) string { return fmt.Sprint("hospital-", index) }

func newSignedChange(kind Kind, name, keyName string) Change {
	hospital := membership.Hospital{
		Name: name, Address: name + ":1", Key: deriveKey(keyName), ShareKey: deriveShareKey(keyName),
		Quota: testQuota, SampleQuota: 1000 * testQuota,
	}
	digest := membership.ComputeRequestDigest(membership.RequestVersion, hospital, nil)
	return NewValidatorChange(kind, hospital, derivePrivateKey(keyName).Sign(digest))
}

func newAddition(name string) Change { return newSignedChange(AddHospital, name, name) }

func newReplacement(name, keyName string) Change { return newSignedChange(ReplaceKey, name, keyName) }

func newEnrollAction(name, keyName string) Action {
	return Action{Enroll: []Enrollment{{Name: name, Key: deriveKey(keyName), MaxSampleCount: 1000}}}
}

func newProposeAction(change Change) Action {
	return Action{Propose: &Motion{Change: change, ExpiresUnixMillis: testExpiry}}
}

// newTestLedger gives hospital INDEX the one workstation "workstation-INDEX".
func newTestLedger(t failer, hospitalCount int) *testLedger {
	manifest, _ := model.NewFlatModel(2)
	members := &membership.Membership{Study: membership.NewStudy(manifest)}
	for index := range hospitalCount {
		addition, name := newAddition(formatHospital(index)), fmt.Sprint("workstation-", index)
		members.Hospitals = append(members.Hospitals, addition.getHospital())
		members.Workstations = append(members.Workstations,
			newEnrollAction(name, name).Enroll[0].GetWorkstation(addition.Name))
	}
	return &testLedger{t: t, members: members, executor: NewExecutor(1, State{}, members)}
}

// submit executes action, after its validation and a round trip through the wire format.
func (ledger *testLedger) submit(hospital int, action Action) Outcome {
	ledger.t.Helper()
	checkErr := ledger.executor.CheckAction(identity.HospitalIndex(hospital), &action)
	if err := action.Validate(); err != nil {
		return Outcome{Refusal: err.Error()}
	}
	ledger.nonceCount++
	submission, err := wire.Decode[Submission](wire.Encode(Submission{
		Index:  ledger.executor.GetActionCount(identity.HospitalIndex(hospital)),
		Nonce:  wire.HashBytes(wire.Encode(ledger.nonceCount)),
		Action: action,
	}))
	if err != nil {
		ledger.t.Fatalf("decode a submission: %v", err)
	}
	ledger.entries = append(ledger.entries,
		ledger.executor.ExecuteSubmission(identity.HospitalIndex(hospital), submission)...)
	outcome, isFound := ledger.executor.FindOutcome(identity.HospitalIndex(hospital), submission.Nonce)
	if !isFound || (checkErr == nil) != (outcome.Refusal == "") {
		ledger.t.Fatalf("outcome is %+v (found: %t), but Check returned %v", outcome, isFound, checkErr)
	}
	return outcome
}

func (ledger *testLedger) requireAccepted(hospital int, action Action) (proposalID uint64) {
	ledger.t.Helper()
	outcome := ledger.submit(hospital, action)
	if outcome.Refusal != "" {
		ledger.t.Fatalf("action of hospital %d is refused: %s", hospital, outcome.Refusal)
	}
	return outcome.Proposal
}

func (ledger *testLedger) requireRefused(hospital int, action Action, expected string) {
	ledger.t.Helper()
	if refusal := ledger.submit(hospital, action).Refusal; refusal == "" || !strings.Contains(refusal, expected) {
		ledger.t.Fatalf("refusal is %q, expected %q", refusal, expected)
	}
}

// newApproval returns the approval of proposal id, with an arbitrary digest if that does not exist.
func (ledger *testLedger) newApproval(id uint64) Action {
	proposal := FindProposal(ledger.executor.GetOverview("", 0, id).Proposals, id)
	return *cmp.Or(proposal, &Proposal{ID: id}).NewApproval()
}

// proposeChange has the first of hospitals propose change, and the others approve it.
func (ledger *testLedger) proposeChange(change Change, hospitals ...int) (id uint64) {
	ledger.t.Helper()
	id = ledger.requireAccepted(hospitals[0], newProposeAction(change))
	for _, hospital := range hospitals[1:] {
		ledger.requireAccepted(hospital, ledger.newApproval(id))
	}
	return id
}

// finishRound also requires that the executor has left its inputs unchanged, and continues from a decoded state.
func (ledger *testLedger) finishRound() *Transition {
	ledger.t.Helper()
	inputs := wire.Encode([]any{ledger.members, ledger.state})
	transition := ledger.executor.FinishRound(ledger.unixMillis, false)
	if !bytes.Equal(inputs, wire.Encode([]any{ledger.members, ledger.state})) {
		ledger.t.Fatalf("Finish has modified the state or the membership of its own round")
	}
	state, err := wire.Decode[State](wire.Encode(transition.State))
	if err != nil || !bytes.Equal(wire.Encode(state), wire.Encode(transition.State)) {
		ledger.t.Fatalf("the state changes in a round trip through its encoding (error: %v)", err)
	}
	ledger.entries = append(ledger.entries, transition.Entries...)
	ledger.members, ledger.state, ledger.executor = transition.Membership, *state,
		NewExecutor(ledger.executor.round+1, *state, transition.Membership)
	return transition
}

// requireOutcome takes an empty expected for an open proposal.
func (ledger *testLedger) requireOutcome(id uint64, expected string) *Proposal {
	ledger.t.Helper()
	proposal := FindProposal(ledger.executor.GetOverview("", 0, 0).Proposals, id)
	if proposal == nil || proposal.Outcome != expected {
		ledger.t.Fatalf("proposal %d is %+v, expected outcome %q", id, proposal, expected)
	}
	return proposal
}

func countEntries[T any](entries []any) (count int) {
	for _, entry := range entries {
		if _, isMatch := entry.(T); isMatch {
			count++
		}
	}
	return count
}

func (ledger *testLedger) setRetainedModels(models []ModelReference) {
	ledger.executor.SetStudyContext(StudyContext{
		ListModels: func(membership.StudyID) []ModelReference { return models },
	})
}
