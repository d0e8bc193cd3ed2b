package privacy

import (
	"slices"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/answer"
	"tavora.example/fedledger/internal/secagg/mask"
	"tavora.example/fedledger/internal/secagg/prg"
	"tavora.example/fedledger/internal/secagg/sketch"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// transcript is all that one honest workstation has sent in an investigation.
type transcript struct {
	question     *answer.Question
	maskedSketch sketch.Sketch
	refutations  []byte
}

// provokeInvestigation gets the round skipped, and has the other members dispute all their edges to honest hospitals.
// Only survivors upload an update.
func (coalition *coalition) provokeInvestigation(survivors []*nodetest.Workstation) {
	source := coalition.Workstations[0]
	coalition.CheckIn(coalition.Workstations...)
	coalition.Mask(coalition.Workstations[1:]...)
	source.MaskGarbage()
	coalition.Upload(survivors...)
	coalition.WaitForResult(source)
	var honestHospitals []identity.HospitalIndex
	for index := coalition.size; index < hospitalCount; index++ {
		honestHospitals = append(honestHospitals, identity.HospitalIndex(index))
	}
	for _, member := range coalition.Workstations[1 : coalition.size*workstationsPerHospital] {
		member.Respondent.AnswerWithFalseEdges(honestHospitals...)
	}
}

// relayAnswers is the relay of honest. It orders their answers and withholds their refutations, so that no conviction
// voids a dispute and each of them opens as many edges as it ever would.
func (coalition *coalition) relayAnswers(honest []*nodetest.Workstation) (transcripts []transcript) {
	for _, workstation := range honest {
		respondent := workstation.Respondent
		respondent.Relay = coalition.Validators[0]
		standing := respondent.FetchStanding()
		request := respondent.BuildRequest(standing)
		sent := transcript{question: standing.Question, maskedSketch: request.Answer.MaskedSketch}
		standing = respondent.SendRequest(request)
		if !standing.IsReleased {
			sent.refutations = respondent.BuildRequest(standing).Refutations
		}
		transcripts = append(transcripts, sent)
	}
	return transcripts
}

// findEdgeSeed tries the mask keys of both ends, and every refutation that any workstation has sent.
func (coalition *coalition) findEdgeSeed(edge answer.Dispute, transcripts []transcript) (seed prg.Seed, isFound bool) {
	reversed := answer.Dispute{Subject: edge.Subject, Member: edge.Neighbor, Neighbor: edge.Member}
	for _, dispute := range []answer.Dispute{edge, reversed} {
		var candidates []byte
		for _, sent := range transcripts {
			candidates = append(candidates, sent.refutations...)
		}
		if key, hasKey := coalition.findSecret(coalition.Workstations[dispute.Member.Workstation], false); hasKey {
			refutation, err := dispute.CreateRefutation(key)
			coalition.RequireNoError(err)
			candidates = refutation.AppendTo(nil)
		}
		for index := range len(candidates) / answer.RefutationLength {
			if seed, err := dispute.VerifyRefutation(new(answer.GetRefutation(candidates, index))); err == nil {
				return seed, true
			}
		}
	}
	return seed, false
}

// canUnmaskSketch removes each edge that the coalition knows from the masked sketch of sent, and reports whether that
// leaves any element of the sketch of the update.
func (coalition *coalition) canUnmaskSketch(sent transcript, transcripts []transcript) bool {
	coalition.collect()
	question := sent.question
	var terms []prg.Term
	for _, neighbor := range question.Neighbors {
		edge := answer.Dispute{Subject: question.Subject, Member: question.Member, Neighbor: neighbor}
		if seed, isFound := coalition.findEdgeSeed(edge, transcripts); isFound {
			isNegative := mask.IsPairMaskSubtracted(question.Member.Workstation, neighbor.Workstation)
			terms = append(terms, prg.Term{Seed: seed, IsNegative: isNegative})
		}
	}
	plaintext := reducePlaintext(coalition.Workstations[question.Member.Workstation].Plaintext)
	sources := []sketch.Source{prg.NewMaskSet(terms).AddTo, sketch.NewVectorSource(plaintext)}
	sketches := sketch.NewMatrix(question.Subject.Seed).ComputeSketches(sources, 0, len(plaintext))
	remainder := sent.maskedSketch.Subtract(sketches[0])
	return hasCommonCoordinate(remainder[:], sketches[1][:])
}

// One honest hospital drops out, so the coalition also has its mask keys.
func TestProvokedInvestigationExposesNoSketch(t *testing.T) {
	runWithLargerControl(t, func(t *testing.T, attacker *coalition, _ *nodetest.Workstation) bool {
		survivors := attacker.Workstations[:len(attacker.Workstations)-workstationsPerHospital]
		attacker.provokeInvestigation(survivors)
		transcripts := attacker.relayAnswers(survivors[attacker.size*workstationsPerHospital:])
		return slices.ContainsFunc(transcripts, func(sent transcript) bool {
			if len(sent.refutations) == 0 {
				t.Errorf("workstation %d has opened no edge, expected some", sent.question.Member.Workstation)
			}
			return attacker.canUnmaskSketch(sent, transcripts)
		})
	})
}

// The relay claims that the ledger records a dispute with each neighbor.
func TestInventedDisputesExposeNoSketch(t *testing.T) {
	runWithControl(t, "a workstation that trusts its relay", func(t *testing.T, isControl bool) bool {
		attacker, victim := newCoalition(t, faultLimit)
		attacker.provokeInvestigation(attacker.Workstations)
		sent := attacker.relayAnswers([]*nodetest.Workstation{victim})[0]
		respondent := victim.Respondent
		entries := nodetest.ListEntries[auditlog.Answer](respondent.Relay, auditlog.TypeAnswer)
		forged := entries[len(entries)-1]
		trusted := respondent.FetchStanding()
		for _, neighbor := range sent.question.Neighbors {
			forged.Disputes = append(forged.Disputes, auditlog.Dispute{NeighborID: neighbor.Workstation})
			trusted.Disputes = append(trusted.Disputes,
				&answer.Dispute{Subject: sent.question.Subject, Member: sent.question.Member, Neighbor: neighbor})
		}
		response := respondent.Relay.Call(victim.Key, protocol.Request{Operation: protocol.GetStanding, Round: 1})
		response.AnswerProof.Entry = string(auditlog.FormatEntry(forged))
		standing, _ := respondent.VerifyStanding(victim.Trust, response)
		standing = selectValue(isControl, trusted, standing)
		if standing != nil {
			sent.refutations = respondent.BuildRequest(standing).Refutations
		}
		return attacker.canUnmaskSketch(sent, []transcript{sent})
	})
}

// The victim never answers, so its masked sketch is public as the remainder of its hospital's sketch.
func TestSilenceExposesNoSketch(t *testing.T) {
	runWithControl(t, "neighbors that open their edges to it", func(t *testing.T, isControl bool) bool {
		attacker, victim := newCoalition(t, faultLimit)
		attacker.provokeInvestigation(attacker.Workstations)
		standing := victim.Respondent.FetchStanding()
		withheld := victim.Respondent.BuildRequest(standing).Answer
		silent := transcript{question: standing.Question, maskedSketch: withheld.MaskedSketch}
		victim.Respondent = nil
		others := attacker.listHonest()[:len(attacker.listHonest())-1]
		transcripts := attacker.relayAnswers(others)
		var respondents []*nodetest.Respondent
		for _, workstation := range others {
			respondents = append(respondents, workstation.Respondent)
		}
		attacker.collect()
		attacker.RunRound(others...)
		attacker.waitForOverdueVerdict(t, respondents[len(others)-1].Hospital)
		for index, respondent := range respondents {
			sent := &transcripts[index]
			demand := respondent.FetchStanding()
			if isControl {
				demand.Disputes = []*answer.Dispute{
					{Subject: sent.question.Subject, Member: sent.question.Member, Neighbor: silent.question.Member},
				}
			}
			sent.refutations = append(sent.refutations, respondent.BuildRequest(demand).Refutations...)
		}
		return attacker.canUnmaskSketch(silent, transcripts)
	})
}

func (coalition *coalition) waitForOverdueVerdict(t *testing.T, hospital string) {
	coalition.RunFor(4 * nodetest.PhaseTimeout)
	verdicts := nodetest.ListEntries[auditlog.Verdict](coalition.Validators[0], auditlog.TypeVerdict)
	isOfHospital := func(entry auditlog.Verdict) bool { return entry.Round == 1 && entry.Hospital == hospital }
	if !slices.ContainsFunc(verdicts, isOfHospital) {
		t.Fatalf("the verdicts are %+v, expected one on %s for round 1", verdicts, hospital)
	}
}
