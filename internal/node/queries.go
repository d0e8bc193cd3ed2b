package node

import (
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/node/gateway"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
)

func (session *Session) answerOpening() {
	node := session.node
	request := session.pending
	state := node.state
	index := state.GetOpeningIndex()
	if state.Domain.Round < request.Round || !node.isCertified(index) {
		return
	}
	if request.IsRoundEnded {
		session.respondFromEndedRound(func(
			start int64, _ [][]byte, _ *auditlog.RoundResult, checkpoint string,
		) *protocol.Response {
			return node.addProof(protocol.Response{}, start, checkpoint)
		})
		return
	}
	response := protocol.Response{Opening: state.OpeningBytes, Phase: state.Phase}
	response.Enrollment = FindEnrollment(state.Context, session.key)
	gateway.AddOpeningTimes(&response, state.Context, node.Host, node.peers)
	session.respondFromWorker(func(checkpoint string) *protocol.Response {
		head, _ := auditlog.ParseHead(checkpoint) // The certifier has parsed the checkpoint.
		response.AddPrefixes(request.Request, head, node.log.ProvePrefix)
		return node.addProof(response, index, checkpoint)
	})
}

func (session *Session) answerCheckpoint() {
	node := session.node
	_, size := node.certifier.GetLatest()
	if node.isCertified(session.pending.logSize-1) && node.log.GetCompleteSize() >= size {
		session.respondFromWorker(func(checkpoint string) *protocol.Response {
			return &protocol.Response{Checkpoint: checkpoint}
		})
	}
}

// answerStatus answers for round 0 at once, even while the validator catches up.
func (session *Session) answerStatus() {
	node := session.node
	request := session.pending
	state := node.state
	refusal := session.checkReadiness(needsRoles)
	if refusal != nil && request.Round != 0 {
		session.respond(refusal)
		return
	}
	hasReachedPhase := state.Domain.Round == request.Round && state.Phase >= request.Phase
	if hasReachedPhase || state.Domain.Round > request.Round {
		session.respond(&protocol.Response{Status: node.GetStatus()})
	}
}

// FindEnrollment returns nil unless key is that of a workstation in the round of context.
func FindEnrollment(context *round.Context, key identity.PublicKey) *protocol.Enrollment {
	id, isFound := context.Directory.FindWorkstation(key)
	if !isFound {
		return nil
	}
	workstation := &context.Membership.Workstations[id]
	return &protocol.Enrollment{
		ID: id, Name: workstation.Name, Hospital: workstation.Hospital, MaxSampleCount: workstation.MaxSampleCount,
	}
}

func (session *Session) answerRoster() {
	node := session.node
	state := node.state
	switch roundNumber := session.pending.Round; {
	case roundNumber < state.Domain.Round:
		refuse := func(_ int64, _ [][]byte, result *auditlog.RoundResult, _ string) *protocol.Response {
			return gateway.RefuseAfterResult(result)
		}
		session.respondFromEndedRound(refuse)
	case roundNumber == state.Domain.Round && state.Roster != nil:
		response := protocol.Response{Roster: state.Roster.Bytes}
		if timer := node.roleManager.roles.timer; node.roleManager.roles.gateway != nil && !timer.IsDue() {
			if !timer.IsDeadlineConfirmed() {
				return
			}
			_, deadline := timer.GetWindow()
			response.Remaining = max(0, deadline.Sub(node.Host.Now()))
		}
		session.respondWithProof(state.Roster.EntryIndex, response)
	}
}

func (session *Session) answerResult() {
	node := session.node
	roundNumber := session.pending.Round
	if roundNumber >= node.state.Domain.Round {
		return
	}
	// Every workstation asks for the result of the last round, so that one is found without reading the round.
	if index, isFound := node.recorder.FindResultIndex(roundNumber); isFound {
		session.respondWithProof(index, protocol.Response{})
		return
	}
	session.respondFromEndedRound(func(
		start int64, entries [][]byte, _ *auditlog.RoundResult, checkpoint string,
	) *protocol.Response {
		return node.addProof(protocol.Response{}, start+int64(len(entries))-1, checkpoint)
	})
}

// respondFromEndedRound calls build outside the event loop with the entries of the requested round, up to its result.
func (session *Session) respondFromEndedRound(
	build func(start int64, entries [][]byte, result *auditlog.RoundResult, checkpoint string) *protocol.Response,
) {
	node := session.node
	roundNumber := session.pending.Round
	if roundNumber == 0 {
		session.refuse(protocol.RefusalInvalid, "round is 0, expected 1 or more")
		return
	}
	if !node.isCertified(node.state.GetOpeningIndex()) {
		return
	}
	session.expectBulkResponse(logBytesPerWorkstation * len(node.state.Membership.Workstations))
	session.respondFromWorker(func(checkpoint string) *protocol.Response {
		start, entries := node.log.ListRound(roundNumber)
		response := protocol.Refuse(protocol.RefusalUnavailable,
			"the validator is still fetching the log of round %d", roundNumber)
		for offset, entry := range slices.Backward(entries) {
			result, err := auditlog.ParseEntry[auditlog.RoundResult](entry, auditlog.TypeRoundResult)
			if err == nil {
				response = build(start, entries[:offset+1], result, checkpoint)
				break
			}
		}
		response.ScannedBytes = logBytesPerWorkstation * len(entries)
		return response
	})
}

func (session *Session) answerArtifact() {
	node := session.node
	request := session.pending
	if request.Digest == nil || !slices.Contains(node.state.ListArtifacts(), *request.Digest) {
		session.refuse(protocol.RefusalUnavailable, "no model or aggregate with digest %v is retained", request.Digest)
		return
	}
	if !node.artifacts.Has(*request.Digest) {
		return
	}
	sendArtifact := session.prepareArtifactReply()
	request.isAnswering = true
	session.runWithMemory(request.responseSize, func() {
		node.artifacts.Read(*request.Digest, func(data []byte) {
			request.isAnswering = false
			if data != nil {
				sendArtifact(data)
			}
		})
	})
}

func (session *Session) answerEntries() {
	node := session.node
	request := session.pending
	if request.Start < 0 || request.Start >= request.End {
		session.refuse(protocol.RefusalInvalid, "start is %d and end is %d, expected 0 <= start < end",
			request.Start, request.End)
		return
	}
	if size := node.log.GetCompleteSize(); request.Start < size {
		end := min(request.End, size, request.Start+protocol.MaxEntriesPerResponse)
		session.expectBulkResponse(2 * protocol.MaxEntriesBytes) // The entries and their encoding.
		session.respondFromWorker(func(string) *protocol.Response {
			return &protocol.Response{Entries: node.log.ReadPage(request.Start, end, protocol.MaxEntriesBytes)}
		})
	}
}
