package recorder

import (
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round/investigation"
	"tavora.example/fedledger/internal/secagg/mask"
	"tavora.example/fedledger/internal/secagg/normproof"
	"tavora.example/fedledger/internal/secagg/sketch"
)

func (generator *generator) listAnswerPayloads(answerRate float64) (payloads []*protocol.Payload) {
	for _, open := range generator.state.Investigations.ListOpen() {
		summary := protocol.AnswerSummary{Round: open.Round + generator.Uint64N(21)/20}
		for index, hospital := range open.Cases {
			for _, item := range hospital.Items {
				member := mask.Member{Workstation: item.Workstation, Hospital: identity.HospitalIndex(index)}
				switch {
				case int(item.Workstation) < generator.silentCount || generator.Float64() >= answerRate:
				case len(item.Disputes) > 0:
					summary.Edge = generator.newRefutation(member, pickElement(generator, item.Disputes...).Earlier)
				case !item.IsAnswered() || generator.IntN(100) == 0:
					summary.Answers = append(summary.Answers, generator.newAnswer(open, member))
				}
			}
		}
		if summary.Edge != nil || len(summary.Answers) > 0 {
			certificate := protocol.AnswerCertificate{Summary: summary}
			payloads = append(payloads, generator.newPayload(0, protocol.PayloadAnswers, certificate))
		}
		if generator.IntN(12) == 0 {
			for _, author := range generator.Perm(len(generator.state.Committee.Keys))[generator.IntN(3):] {
				notice := protocol.AnswerNotice{Round: open.Round}
				payloads = append(payloads, generator.newPayload(author, protocol.PayloadAnswerNotice, notice))
			}
		}
	}
	return payloads
}

// newAnswer has an edge to each member of another open case with the same ID modulo 2. A true commitment is zero.
func (generator *generator) newAnswer(open *investigation.Investigation, member mask.Member) protocol.VerifiedAnswer {
	answer := protocol.VerifiedAnswer{
		Workstation: member.Workstation, Hospital: member.Hospital, MaskedSketch: sketch.Sketch{1},
	}
	if generator.Float64() < generator.lieRate {
		answer.MaskedSketch[63] = 7
	}
	for index, hospital := range open.Cases[:min(6, len(open.Cases))] {
		for _, item := range hospital.Items {
			edge := protocol.Edge{Neighbor: item.Workstation, Hospital: identity.HospitalIndex(index)}
			if generator.Float64() < generator.lieRate {
				edge.Commitment[0] = 1
			}
			if edge.Hospital != member.Hospital && item.Workstation%2 == member.Workstation%2 {
				answer.Edges = answer.Edges.AppendEdge(edge)
			}
		}
	}
	return answer
}

func (generator *generator) newRefutation(member mask.Member, earlier protocol.Edge) *protocol.RecomputedEdge {
	edge := &protocol.RecomputedEdge{Commitment: normproof.Commitment{pickElement[byte](generator, 0, 0, 0, 2)}}
	edge.Evidence.Dispute.Member = member
	edge.Evidence.Dispute.Neighbor = mask.Member{Workstation: earlier.Neighbor, Hospital: earlier.Hospital}
	edge.Evidence.Refutation.Proof = []byte{6}
	return edge
}
