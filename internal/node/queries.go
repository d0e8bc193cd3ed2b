package node

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core/gateway"
	"tavora.example/fedledger/internal/protocol"
)

// logBytesPerWorkstation is about the size of a contribution entry.
const logBytesPerWorkstation = 600

func (source *logSource) AnswerOpening(isPublic bool) {
	node := source.node
	request := source.request
	state := node.state
	index := state.GetOpeningIndex()
	if state.Domain.Round < request.Round || !node.isCertified(index) {
		return
	}
	response := protocol.Response{Opening: state.OpeningBytes, Phase: state.Phase}
	if isPublic {
		response.Opening = state.PublicOpeningBytes
	}
	response.Enrollment = request.FindEnrollment()
	gateway.AddOpeningTimes(&response, state.Context, node.Host, node.peers)
	source.respondFromWorker(func(checkpoint string) *protocol.Response {
		head, _ := auditlog.ParseHead(checkpoint) // The certifier has parsed the checkpoint.
		response.AddPrefixes(request.Request, head, node.log.ProvePrefix)
		return node.addProof(response, index, checkpoint)
	})
}

func (source *logSource) AnswerEndedOpening() {
	if node := source.node; node.state.Domain.Round >= source.request.Round {
		source.respondFromEndedRound(func(
			start int64, _ [][]byte, _ *auditlog.RoundResult, checkpoint string,
		) *protocol.Response {
			return node.addProof(protocol.Response{}, start, checkpoint)
		})
	}
}

func (source *logSource) AnswerCheckpoint() {
	node := source.node
	_, size := node.certifier.GetLatest()
	if node.isCertified(source.logSize-1) && node.log.GetCompleteSize() >= size {
		source.respondFromWorker(func(checkpoint string) *protocol.Response {
			return &protocol.Response{Checkpoint: checkpoint}
		})
	}
}

func (source *logSource) AnswerRoster() {
	node := source.node
	state := node.state
	if state.Roster == nil {
		return
	}
	response := protocol.Response{Roster: state.Roster.Bytes}
	if timer := node.roleManager.roles.timer; node.roleManager.roles.gateway != nil && !timer.IsDue() {
		if !timer.IsDeadlineConfirmed() {
			return
		}
		_, deadline := timer.GetWindow()
		response.Remaining = max(0, deadline.Sub(node.Host.Now()))
	}
	source.respondWithProof(state.Roster.EntryIndex, response)
}

func (source *logSource) RefuseEndedRound() {
	source.respondFromEndedRound(func(_ int64, _ [][]byte, result *auditlog.RoundResult, _ string) *protocol.Response {
		return gateway.RefuseAfterResult(result)
	})
}

func (source *logSource) AnswerResult() {
	node := source.node
	roundNumber := source.request.Round
	if roundNumber >= node.state.Domain.Round {
		return
	}
	// Every workstation asks for the result of the last round, so that one is found without reading the round.
	if index, isFound := node.recorder.FindResultIndex(roundNumber); isFound {
		source.respondWithProof(index, protocol.Response{})
		return
	}
	source.respondFromEndedRound(func(
		start int64, entries [][]byte, _ *auditlog.RoundResult, checkpoint string,
	) *protocol.Response {
		return node.addProof(protocol.Response{}, start+int64(len(entries))-1, checkpoint)
	})
}

// respondFromEndedRound calls build outside the event loop with the entries of the requested round, up to its result.
func (source *logSource) respondFromEndedRound(
	build func(start int64, entries [][]byte, result *auditlog.RoundResult, checkpoint string) *protocol.Response,
) {
	node := source.node
	roundNumber := source.request.Round
	if !node.isCertified(node.state.GetOpeningIndex()) {
		return
	}
	source.request.ResponseSize.ScanBytes = logBytesPerWorkstation * len(node.state.Membership.Workstations)
	source.respondFromWorker(func(checkpoint string) *protocol.Response {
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

func (source *logSource) AnswerEntries() {
	node := source.node
	request := source.request
	if size := node.log.GetCompleteSize(); request.Start < size {
		end := min(request.End, size, request.Start+protocol.MaxEntriesPerResponse)
		request.ExpectBulkResponse(2 * protocol.MaxEntriesBytes) // The entries and their encoding.
		source.respondFromWorker(func(string) *protocol.Response {
			return &protocol.Response{Entries: node.log.ReadPage(request.Start, end, protocol.MaxEntriesBytes)}
		})
	}
}

func (source *logSource) AnswerReceipt(workstation uint32) {
	creditIndex, _ := source.node.state.FindCredit(workstation)
	source.respondWithProof(creditIndex, protocol.Response{})
}

func (source *logSource) AnswerEndedReceipt(workstation uint32) {
	node := source.node
	request := source.request
	name := node.state.Membership.Workstations[workstation].Name
	search := newContributionSearch(node.state.Snapshot, request.Key, name, request.Round)
	source.respondFromEndedRound(func(
		start int64, entries [][]byte, result *auditlog.RoundResult, checkpoint string,
	) *protocol.Response {
		offset := search.findOffset(entries)
		request.ChargeWork(time.Duration(search.signatureCount) * signatureCost)
		if offset >= 0 {
			return node.addProof(protocol.Response{}, start+int64(offset), checkpoint)
		}
		if request.Operation == protocol.GetReceipt {
			// The round's first entry lets the workstation verify the refusal without another validator.
			return node.addProof(*gateway.RefuseAfterResult(result), start, checkpoint)
		}
		return gateway.RefuseAfterResult(result)
	})
}
