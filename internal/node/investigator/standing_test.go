package investigator_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/protocol"
)

func TestWorkstationActsOnlyOnItsOwnCertifiedStanding(t *testing.T) {
	cluster := newFixture(t)
	validator := cluster.Validators[0]
	fetchResponse := func(workstation int, operation protocol.Operation) *protocol.Response {
		return validator.Call(cluster.Workstations[workstation].Key, protocol.Request{Operation: operation, Round: 1})
	}
	firstOpening := fetchResponse(0, protocol.GetOpening)
	owing := cluster.runInvestigatedRound(cluster.Workstations...)
	answerAll(owing[1:4]...)
	owing[5].AnswerWithFalseEdges(1)
	clear(owing[7].Plaintext)
	answerAll(owing[6:]...)
	cluster.requireVerdicts("1 hospital-3 sketch_mismatch")
	withDropouts, withOtherRoster := fetchResponse(0, protocol.GetStanding), fetchResponse(0, protocol.GetStanding)
	withDropouts.Proof.Entry = strings.Replace(withDropouts.Proof.Entry, `"/w=="`, `"8Q=="`, 1)
	withOtherRoster.Roster = slices.Clone(withOtherRoster.Roster)
	withOtherRoster.Roster[100] ^= 1
	for name, response := range map[string]*protocol.Response{
		"no proof":                         {},
		"invented dropouts":                withDropouts,
		"other roster":                     withOtherRoster,
		"opening of the round":             firstOpening,
		"opening with the investigation":   fetchResponse(0, protocol.GetOpening),
		"answer of another workstation":    fetchResponse(1, protocol.GetStanding),
		"clearance of another hospital":    fetchResponse(2, protocol.GetStanding),
		"disputes of another workstation":  fetchResponse(5, protocol.GetStanding),
		"verdict against another hospital": fetchResponse(7, protocol.GetStanding),
	} {
		if standing, err := owing[0].VerifyStanding(owing[0].Owner.Trust, response); err == nil {
			t.Errorf("%s gives the standing %+v, expected an error", name, standing)
		}
	}
	owing[0].MinNeighborHospitals = 4
	if _, err := owing[0].VerifyStanding(owing[0].Owner.Trust, fetchResponse(0, protocol.GetStanding)); err == nil {
		t.Error("a question with neighbors in 3 hospitals is accepted, expected at least 4")
	}
}

func TestStoredStateAnswersUnlessItIsCorrupt(t *testing.T) {
	cluster := newFixture(t)
	owing := cluster.runInvestigatedRound(cluster.Workstations...)
	var buffer bytes.Buffer
	cluster.RequireNoError(owing[0].WriteState(&buffer, owing[0].Plaintext))
	for index := range buffer.Len() {
		flipped := slices.Clone(buffer.Bytes())
		flipped[index] ^= 1
		for _, data := range [][]byte{flipped, flipped[:index]} {
			if _, _, err := submission.ParseState(data); !errors.Is(err, submission.ErrCorruptState) {
				t.Fatalf("damage at byte %d gives the error %v, expected %v", index, err, submission.ErrCorruptState)
			}
		}
	}
	var err error
	owing[0].Obligation, owing[0].Plaintext, err = submission.ParseState(buffer.Bytes())
	cluster.RequireNoError(err)
	answerAll(owing...)
	cluster.requireVerdicts()
}
