package protocol

import (
	"cmp"
	"slices"

	"tavora.example/fedledger/internal/secagg/answer"
	"tavora.example/fedledger/internal/secagg/mask"
)

// QuestionSet derives the questions of one investigation. It is immutable.
type QuestionSet struct {
	subject  answer.Subject
	members  MemberList
	credited Bitmap
	graph    *mask.Graph
}

// NewQuestionSet returns the questions for the credited positions of members, the certified roster of subject.
func NewQuestionSet(subject answer.Subject, members MemberList, credited Bitmap) *QuestionSet {
	masks := subject.Masks
	graph := mask.NewGraph(masks.Domain, masks.Roster, masks.Model, members)
	return &QuestionSet{subject: subject, members: members, credited: credited, graph: graph}
}

// FindCredited returns the roster position of workstation, if it is credited.
func (set *QuestionSet) FindCredited(workstation uint32) (position int, isCredited bool) {
	position, isFound := slices.BinarySearchFunc(set.members, workstation, func(member mask.Member, id uint32) int {
		return cmp.Compare(member.Workstation, id)
	})
	return position, isFound && set.credited.IsSet(position)
}

// BuildQuestion returns the question for the credited member at position, whose norm budget is budget.
func (set *QuestionSet) BuildQuestion(position int, budget uint64) *answer.Question {
	question := &answer.Question{Subject: set.subject, Member: set.members[position], Budget: budget}
	for _, neighbor := range set.graph.ListNeighbors(position) {
		if set.credited.IsSet(neighbor) {
			question.Neighbors = append(question.Neighbors, set.members[neighbor])
		}
	}
	return question
}

// BuildDispute returns the dispute that workstation has with neighbor, or nil unless both are credited.
func (set *QuestionSet) BuildDispute(workstation, neighbor uint32) *answer.Dispute {
	position, isCredited := set.FindCredited(workstation)
	neighborPosition, isNeighborCredited := set.FindCredited(neighbor)
	if !isCredited || !isNeighborCredited {
		return nil
	}
	return &answer.Dispute{Subject: set.subject, Member: set.members[position], Neighbor: set.members[neighborPosition]}
}
