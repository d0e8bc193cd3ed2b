package session

import (
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// Study is what the handlers need of one study, as of the opening of the round in progress.
type Study struct {
	// Record is nil if the study does not exist, or if the validators withhold it from a light gateway.
	Record *membership.Study
	Model  wire.Digest
	// Task is protocol.Opening.Task.
	Task uint64
}

// findStudy returns Request.Study if the client may read it. It returns nil if the request waits or is refused. The
// check holds for one round, so leaving also ends a request that waits.
func (request *Request) findStudy() *Study {
	context := request.getAccess().Context
	if request.studyRound != context {
		study := request.Source.FindStudy()
		if study == nil || !request.checkReader(request.Study, study.Record) {
			return nil
		}
		request.study = study
		request.studyRound = context
	}
	return request.study
}

// checkReader refuses request unless the client may read record, which is study id or nil.
func (request *Request) checkReader(id membership.StudyID, record *membership.Study) (isReader bool) {
	isReader = request.getAccess().MayReadStudy(request.Key, record)
	if !isReader {
		request.Refuse(protocol.RefusalNotJoined, "study %d does not exist, or the client has not joined its current "+
			"terms or has left; see 'fedledger study list' and 'fedledger study join'", id)
	}
	return isReader
}

func (request *Request) answerOpening() {
	if request.IsRoundEnded {
		request.answerEndedRound(request.Source.AnswerEndedOpening)
		return
	}
	study := request.findStudy()
	if study == nil {
		return
	}
	openStudy, _ := request.Source.GetOpenStudy()
	isAwaited := request.Round != 0 && !request.IsAnyStudy && study.Task <= request.Round && !study.Record.IsEnded
	if openStudy == request.Study || !isAwaited {
		request.Source.AnswerOpening(openStudy != request.Study)
		return
	}
	if request.reportNewGateways() {
		return
	}
	request.isSleeping = true
	request.recordAwaitedStudy()
}

func (request *Request) recordAwaitedStudy() {
	manager := request.session.manager
	context := request.getAccess().Context
	switch enrollment := request.FindEnrollment(); {
	case request.IsFromOwnWorkstation():
		manager.AwaitedStudies.Add(request.Study)
	case enrollment != nil:
		hospitals := context.Membership.Hospitals
		if hospital := membership.FindHospital(hospitals, enrollment.Hospital); hospital >= 0 {
			manager.RemoteDemand = manager.RemoteDemand.With(request.Study, hospital)
		}
	}
}

// reportNewGateways answers a client whose gateways are outdated. One whose study has no round would otherwise learn of
// a new standby or address only from that gateway itself.
func (request *Request) reportNewGateways() (isAnswered bool) {
	known, manager := request.KnownGateways, request.session.manager
	context := request.getAccess().Context
	if known == nil || known.Round >= context.Domain.Round {
		return false
	}
	if manager.gatewayRound != context {
		hospitals := context.Membership.Hospitals
		manager.gatewayRound = context
		manager.gatewayDigest = protocol.ComputeGatewayDigest(
			auditlog.ListEpochValidators(hospitals), protocol.ListStandbys(hospitals))
	}
	isAnswered = known.Digest != manager.gatewayDigest
	if isAnswered {
		request.Respond(&protocol.Response{HasNewGateways: true})
	}
	return isAnswered
}

func (request *Request) answerTask() {
	if request.findStudy() != nil {
		request.Source.AnswerTask()
	}
}

// AcceptsTask reports whether the task entry with index and digest answers request. index is 0 if the study has none,
// and a request that does not wait for a change is then refused.
func (request *Request) AcceptsTask(index int64, digest wire.Digest) bool {
	if index == 0 && request.Digest == nil && request.Start == 0 {
		request.Refuse(protocol.RefusalInvalid, "the ledger has no tasks without a second study or a training_time")
	}
	isAccepted := index > 0 && index >= request.Start && (request.Digest == nil || *request.Digest != digest)
	request.isSleeping = !isAccepted
	return isAccepted
}

// FindTrainingTime returns Response.Remaining of a task. Only a workstation waits for it.
func (request *Request) FindTrainingTime(clock *core.TaskClock) (remaining time.Duration, isFound bool) {
	if request.FindEnrollment() == nil {
		return 0, true
	}
	return clock.FindStatedTime(request.Study)
}

func (request *Request) answerStudyList() {
	if name := request.StudyName; name != "" && membership.ValidateStudyName(name) != nil {
		request.Refuse(protocol.RefusalInvalid, "%.64q is not a valid name of a study", name)
	} else if !request.reportNewGateways() {
		request.Source.AnswerStudyList()
	}
}

func (request *Request) answerModelList() {
	if request.findStudy() != nil {
		request.Source.AnswerModelList()
	}
}

func (request *Request) answerArtifactCheck() {
	if request.findArtifactStudy() != nil {
		request.Source.(ValidatorSource).AnswerArtifactCheck()
	}
}

// findArtifactStudy is findStudy for a request that names an artifact.
func (request *Request) findArtifactStudy() *Study {
	if request.Digest == nil {
		request.Refuse(protocol.RefusalInvalid, "the request has no digest")
		return nil
	}
	study := request.findStudy()
	if study == nil {
		return nil
	}
	// Everybody may read study 0.
	if sourceID, _ := study.Record.FindEvaluatedStudy(*request.Digest); sourceID != 0 {
		source := request.findOtherStudy(sourceID)
		if source == nil || !request.checkReader(sourceID, source.Record) {
			return nil
		}
	}
	return study
}

// findOtherStudy is Source.FindStudy for study id, which is not that of request.
func (request *Request) findOtherStudy(id membership.StudyID) *Study {
	defer func(own membership.StudyID) { request.Study = own }(request.Study)
	request.Study = id
	return request.Source.FindStudy()
}
