package ledgertest

import (
	"bytes"
	"context"
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/wire"
)

// ReceiptWithin is the time that every gateway states for a receipt.
const ReceiptWithin = 5 * time.Second

// entriesPerResponse is small, so that short logs need several requests.
const entriesPerResponse = 2

// Session is an honest validator's side of one connection. It serves one request at a time.
type Session struct {
	ledger     *Ledger
	key        identity.PublicKey
	enrollment *protocol.Enrollment
	update     []uint32
	commitment *protocol.BatchCommitment
}

// OpenSession returns the session of the client with key.
func (ledger *Ledger) OpenSession(key identity.PublicKey) *Session {
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	return &Session{ledger: ledger, key: key, enrollment: ledger.findEnrollment(key)}
}

func (ledger *Ledger) findEnrollment(key identity.PublicKey) *protocol.Enrollment {
	for id, enrolled := range ledger.workstations {
		if enrolled.Key == key {
			return &protocol.Enrollment{
				ID: uint32(id), Name: enrolled.Name, Hospital: enrolled.Hospital,
				MaxSampleCount: enrolled.MaxSampleCount,
			}
		}
	}
	return nil
}

// EditWorkstation changes the enrollment with id at once.
func (ledger *Ledger) EditWorkstation(id int, edit func(*membership.Workstation)) {
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	edit(&ledger.workstations[id])
}

// HandleRequest waits for the answer to request. It returns nil if ctx ends first.
func (session *Session) HandleRequest(ctx context.Context, request *protocol.Request, body []byte) *protocol.Response {
	for ledger := session.ledger; ; {
		ledger.mutex.Lock()
		session.enrollment = ledger.findEnrollment(session.key)
		response, changed := session.answerRequest(request, body), ledger.changed
		if response != nil {
			response.Epochs = slices.Clone(ledger.epochProofs[max(request.KnownEpoch,
				membership.FirstEpoch)-membership.FirstEpoch:])
		}
		ledger.mutex.Unlock()
		if response != nil {
			return response
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil
		}
	}
}

// answerRequest returns nil while the answer is still to come.
func (session *Session) answerRequest(request *protocol.Request, body []byte) *protocol.Response {
	ledger := session.ledger
	if request.Round > uint64(len(ledger.rounds)) {
		return nil
	}
	switch request.Operation {
	case protocol.GetStatus:
		status := &protocol.Status{IsReady: true, Round: uint64(len(ledger.rounds)), LogSize: ledger.frontier.Size}
		return &protocol.Response{Status: status}
	case protocol.GetOpening:
		if request.IsRoundEnded {
			return &protocol.Response{Proof: ledger.proveEntry(ledger.rounds[request.Round-1].openIndex)}
		}
		round := ledger.getCurrentRound()
		head, _ := auditlog.ParseHead(ledger.checkpoint)
		response := &protocol.Response{
			Proof:      ledger.proveEntry(round.openIndex),
			Opening:    wire.Encode(round.opening),
			Enrollment: session.enrollment,
		}
		response.AddPrefixes(request, head, ledger.log.ProvePrefix)
		return response
	case protocol.GetArtifact:
		return &protocol.Response{Body: bytes.Clone(ledger.Model)}
	case protocol.GetGovernance, protocol.ListModels:
		return &protocol.Response{}
	case protocol.ListEnrollments:
		response := &protocol.Response{}
		for _, workstation := range ledger.workstations {
			if session.enrollment != nil && workstation.Hospital == session.enrollment.Hospital {
				response.Workstations = append(response.Workstations, workstation)
			}
		}
		return response
	case protocol.GetCheckpoint:
		return &protocol.Response{Checkpoint: ledger.checkpoint}
	case protocol.GetEntries:
		return &protocol.Response{
			Entries: ledger.log.ReadEntries(request.Start, min(request.End, request.Start+entriesPerResponse)),
		}
	case protocol.GetResult:
		if index := ledger.rounds[request.Round-1].resultIndex; index != 0 {
			return &protocol.Response{Proof: ledger.proveEntry(index)}
		}
		return nil
	case protocol.SubmitCheckIn:
		return session.acceptCheckIn(ledger.rounds[request.Round-1], request)
	case protocol.GetRoster:
		round := ledger.rounds[request.Round-1]
		if round.rosterIndex != 0 {
			return &protocol.Response{
				Proof: ledger.proveEntry(round.rosterIndex), Roster: round.roster, Remaining: time.Minute,
			}
		}
		return ledger.refuseIfEnded(round)
	default:
		return session.answerUpload(ledger.rounds[request.Round-1], request, body)
	}
}

func (ledger *Ledger) refuseIfEnded(round *roundState) *protocol.Response {
	if round.resultIndex == 0 {
		return nil
	}
	if bytes.Contains(ledger.log.ReadEntries(round.resultIndex, round.resultIndex+1)[0],
		[]byte(auditlog.OutcomeAborted)) {
		return protocol.Refuse(protocol.RefusalAborted, "the round has aborted")
	}
	return protocol.Refuse(protocol.RefusalLate, "the round has ended")
}

func (session *Session) acceptCheckIn(round *roundState, request *protocol.Request) *protocol.Response {
	checkIn := request.CheckIn
	if checkIn.Workstation != session.enrollment.ID ||
		!session.key.Verify(checkIn.ComputeDigest(round.opening.Domain), checkIn.Signature) ||
		checkIn.CiphertextRoot != protocol.BuildCiphertextTree(request.Ciphertexts).GetRoot() {
		return protocol.Refuse(protocol.RefusalInvalid, "the check-in does not verify")
	}
	switch earlier := round.checkIns[checkIn.Workstation]; {
	case earlier != nil && earlier.Signature != checkIn.Signature:
		return protocol.Refuse(protocol.RefusalInvalid, "another check-in is finalized")
	case earlier == nil && round.rosterIndex+round.resultIndex != 0:
		return protocol.Refuse(protocol.RefusalLate, "the roster is sealed")
	}
	round.checkIns[checkIn.Workstation] = checkIn
	return &protocol.Response{}
}

// answerUpload makes a batch of each update.
func (session *Session) answerUpload(round *roundState, request *protocol.Request, body []byte) *protocol.Response {
	ledger, id, domain := session.ledger, session.enrollment.ID, round.opening.Domain
	if index := round.receiptIndexes[id]; index != 0 {
		return &protocol.Response{Proof: ledger.proveEntry(index)}
	}
	refusal := ledger.refuseIfEnded(round)
	if refusal != nil && request.Operation == protocol.GetReceipt {
		refusal.Proof = ledger.proveEntry(round.openIndex)
	}
	if refusal != nil || request.Operation == protocol.GetReceipt {
		return refusal
	}
	switch request.Operation {
	case protocol.BeginUpload:
		return &protocol.Response{ReceiptWithin: ReceiptWithin}
	case protocol.FinishUpload:
		session.update = make([]uint32, len(body)/field.ElementSize)
		copy(field.AsBytes(session.update), body)
		hasher := protocol.NewUpdateHasher(domain)
		_, _ = hasher.Write(body)
		session.commitment = &protocol.BatchCommitment{
			Hospital: identity.HospitalIndex(int(id) % len(ledger.hospitals)),
			Members:  []protocol.BatchMember{{Workstation: id, UpdateDigest: hasher.GetDigest()}},
		}
		return &protocol.Response{Commitment: new(*session.commitment)}
	}
	challenge := session.commitment.ComputeChallenge(domain)
	fingerprint := field.AsBytes(round.opening.GetLayout().FingerprintVector(challenge, session.update))
	entry := auditlog.Contribution{
		Header:       round.makeHeader(auditlog.TypeContribution),
		Workstation:  session.enrollment.Name,
		Hospital:     session.enrollment.Hospital,
		SampleCount:  round.checkIns[id].SampleCount,
		UpdateDigest: session.commitment.Members[0].UpdateDigest,
		BatchBinding: protocol.ComputeBatchBinding(domain, challenge, fingerprint),
		Signature:    request.Countersignature.Signature,
	}
	if *request.Digest != challenge || !bytes.Equal(fingerprint, request.Countersignature.Fingerprint) ||
		!session.key.Verify(protocol.ComputeContributionDigest(domain, entry.SampleCount, entry.UpdateDigest,
			entry.BatchBinding), entry.Signature) {
		return protocol.Refuse(protocol.RefusalInvalid, "the countersignature does not verify")
	}
	round.updates[id], round.receiptIndexes[id] = session.update, ledger.appendEntry(entry)
	return &protocol.Response{Proof: ledger.proveEntry(round.receiptIndexes[id])}
}
