package node

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core/session"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// The transport charges a gateway scannedByteCost for each scanned byte of an answer. A byte of the log counts
// logByteWeight times, which gives the price that a client pays for it.
const scannedByteCost, logByteWeight = time.Nanosecond, 4

// queryServer answers the queries of light gateways through the sessions that also serve clients.
type queryServer struct {
	node *Node
	// sessions holds those with a pending request.
	sessions map[identity.PublicKey]*session.Session
	// bulkBuilds holds the responses that read much of the log, in order of arrival. Only the first is being built, so
	// all light gateways together get one core and the memory of one such response.
	bulkBuilds []func()
}

func (server *queryServer) handleQuery(from identity.PublicKey, message wire.Message, query *protocol.Query) error {
	node := server.node
	hospital := node.access.GetHospital(from)
	client := query.Client
	if node.access.IsReplacedGateway(from) && node.isOpeningQuery(query) {
		client = node.self
	} else if !node.access.IsLightPeer(from) || node.access.GetHospital(query.Client) != hospital ||
		!session.IsQuery(query.Request.Operation) {
		return fmt.Errorf("query has operation %d for key %v, expected a read by a light gateway for hospital %q",
			query.Request.Operation, query.Client, hospital)
	}
	if earlier := server.sessions[from]; earlier != nil {
		// A worker cannot be canceled, so replacing its query would let one gateway start any number of them.
		if earlier.IsAnswering() {
			return nil
		}
		earlier.Close()
	}
	opened := node.OpenSession(client)
	server.sessions[from] = opened
	isBulk := false
	opened.ReserveMemory = func(size protocol.ResponseSize, build func()) {
		isBulk = size.IsBulk || size.ScanBytes > 0
		if isBulk {
			server.queueBulkBuild(build)
		} else {
			build()
		}
	}
	var workBytes atomic.Int64
	opened.SetWorkCharger(func(cost time.Duration) { workBytes.Add(int64(cost / scannedByteCost)) })
	request := query.Request
	opened.HandleRequest(&request, func(response *protocol.Response) {
		delete(server.sessions, from)
		answer := protocol.QueryAnswer{Query: wire.HashBytes(message.Header), Response: *response}
		body := *response.SelectBody(request.Operation)
		*answer.Response.SelectBody(request.Operation) = nil
		if len(request.KnownSizes) > 0 {
			body = nil // The gateway has the opening, and lacks only a client's prefix.
		}
		scannedBytes := logByteWeight*response.ScannedBytes + int(workBytes.Load())
		reply := wire.NewMessage(wire.KindQueryAnswer, answer).WithBody(body)
		node.Host.Send(from, reply.WithScannedBytes(scannedBytes))
		if isBulk {
			server.finishBulkBuild()
		}
	})
	return nil
}

func (server *queryServer) queueBulkBuild(build func()) {
	server.bulkBuilds = append(server.bulkBuilds, build)
	if len(server.bulkBuilds) == 1 {
		build()
	}
}

func (server *queryServer) finishBulkBuild() {
	server.bulkBuilds = slices.Delete(server.bulkBuilds, 0, 1)
	if len(server.bulkBuilds) > 0 {
		server.bulkBuilds[0]()
	}
}

// forgetGateway ends the queries of a gateway that has lost its access. One that a worker answers ends by itself.
func (server *queryServer) forgetGateway(key identity.PublicKey) {
	if opened := server.sessions[key]; opened != nil && !opened.IsAnswering() {
		opened.Close()
		delete(server.sessions, key)
	}
}

func (source *logSource) AnswerProofs() {
	node := source.node
	request := source.request
	maxCount := int64(membership.MaxBatchSize)
	if request.Start < 0 || request.Start >= request.End || request.End-request.Start > maxCount {
		request.Refuse(protocol.RefusalInvalid, "start is %d and end is %d, expected a range of 1 to %d entries",
			request.Start, request.End, maxCount)
		return
	}
	if !node.isCertified(request.End - 1) {
		return
	}
	// The price of a query covers the receipts of a batch, but not the thousand proofs that a faulty gateway asks for.
	gateway, _ := node.state.FindGateway(request.Key)
	if request.End-request.Start > int64(node.state.Membership.Hospitals[gateway.GetHospital()].Quota) {
		request.ExpectBulkResponse(protocol.MaxEntriesBytes)
	}
	source.respondFromWorker(func(checkpoint string) *protocol.Response {
		response := &protocol.Response{Checkpoint: checkpoint}
		for index := request.Start; index < request.End; index++ {
			single := node.addProof(protocol.Response{}, index, checkpoint)
			if single.Refusal != nil {
				return single
			}
			single.Proof.Text = strings.TrimSuffix(single.Proof.Text, checkpoint)
			response.Proofs = append(response.Proofs, *single.Proof)
		}
		return response
	})
}

// AnswerProvenEntries does not wait, because a gateway has one query outstanding here and its client chooses the range.
// That client could otherwise block the reads of the whole hospital.
func (source *logSource) AnswerProvenEntries() {
	node := source.node
	request := source.request
	_, certifiedSize := node.certifier.GetLatest()
	end := min(request.End, certifiedSize, node.log.GetCompleteSize())
	if request.Start < 0 || request.Start >= end || !node.isCertified(request.Start) {
		request.Refuse(protocol.RefusalUnavailable, "no entry from %d to %d is certified", request.Start, request.End)
		return
	}
	end = min(end, request.Start+protocol.MaxEntriesPerResponse)
	request.ExpectBulkResponse(2 * protocol.MaxEntriesBytes)
	source.respondFromWorker(func(checkpoint string) *protocol.Response {
		response := protocol.Response{Entries: node.log.ReadPage(request.Start, end, protocol.MaxEntriesBytes)}
		// The certifier has parsed the checkpoint. Without the prefix, the gateway asks another validator.
		head, _ := auditlog.ParseHead(checkpoint)
		response.Prefix, _ = node.log.ProvePrefix(request.Start+int64(len(response.Entries)), head)
		return node.addProof(response, request.Start, checkpoint)
	})
}

func (source *logSource) AnswerHead() {
	state := source.node.state
	gateway, _ := state.FindGateway(source.request.Key) // The route admits only light gateways.
	if head := state.GetHead(gateway, gateway.GetHospital()); head != nil {
		source.request.Respond(&protocol.Response{Head: head.Certificate})
	} else {
		source.request.Refuse(protocol.RefusalUnavailable, "gateway %d has no batch in round %d",
			gateway, state.Domain.Round)
	}
}
