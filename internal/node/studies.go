package node

import (
	"slices"

	"tavora.example/fedledger/internal/core/session"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/node/custody"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

// artifactIndex lists the artifacts that the studies retain during one round.
type artifactIndex struct {
	// digests is most urgent first, and has no repetition.
	digests []wire.Digest
	studies map[wire.Digest][]membership.StudyID
}

func newArtifactIndex(state *round.State) artifactIndex {
	index := artifactIndex{studies: map[wire.Digest][]membership.StudyID{}}
	add := func(id membership.StudyID, digests ...wire.Digest) {
		for _, digest := range digests {
			studies := index.studies[digest]
			if digest == (wire.Digest{}) || slices.Contains(studies, id) {
				continue
			}
			if len(studies) == 0 {
				index.digests = append(index.digests, digest)
			}
			index.studies[digest] = append(studies, id)
		}
	}
	// The inputs of all studies' next rounds precede the history of any.
	add(state.Study.GetID(), state.StudyState.Model, state.StudyState.OptimizerState)
	views := state.Snapshot.ListStudies()
	for _, view := range views {
		if !view.Membership.IsEnded {
			add(view.Membership.GetID(), view.Model, view.OptimizerState)
		}
	}
	for _, view := range views {
		add(view.Membership.GetID(), state.Snapshot.ListStudyArtifacts(view.Membership.GetID())...)
	}
	return index
}

// listDownloadedArtifacts returns what the own downloads and those of peers still need. The latter get at most half of
// the disk's spare space, since a faulty peer can ask at will.
func (node *Node) listDownloadedArtifacts() []wire.Digest {
	isRetained := func(digest wire.Digest) bool { return len(node.retained.studies[digest]) > 0 }
	leased, sizeBytes := node.catchup.Leases.ListDigests(isRetained)
	if len(leased) > 0 && node.MeasureFreeDiskBytes != nil {
		freeBytes, err := node.MeasureFreeDiskBytes()
		if err != nil || freeBytes < uint64(custody.MinFreeDiskBytes+sizeBytes) {
			leased = nil
		}
	}
	return append(leased, node.catchup.Downloads.ListPendingInputs()...)
}

// isArtifactReadable reports whether the peer with key may read a study that retains or leases the artifact with
// digest.
func (node *Node) isArtifactReadable(key identity.PublicKey, digest wire.Digest) bool {
	ids := slices.Concat(node.retained.studies[digest], node.catchup.Leases.ListStudies(digest))
	return slices.ContainsFunc(ids, func(id membership.StudyID) bool {
		return !node.access.IsLightPeer(key) || node.access.MayReadStudy(key, node.state.Membership.GetStudy(id)) &&
			node.mayReadEvaluatedStudy(key, id, digest)
	})
}

// mayReadEvaluatedStudy holds unless digest is the model that query id evaluates, of a study that key may not read.
func (node *Node) mayReadEvaluatedStudy(key identity.PublicKey, id membership.StudyID, digest wire.Digest) bool {
	members := node.state.Membership
	sourceID, isEvaluated := members.GetStudy(id).FindEvaluatedStudy(digest)
	return !isEvaluated || node.access.MayReadStudy(key, members.GetStudy(sourceID))
}

// listManifests returns those of the studies, with the round's first.
func listManifests(state *round.State) []*model.Manifest {
	manifests := []*model.Manifest{&state.Study.Manifest}
	for _, study := range state.Membership.ListStudies() {
		if study.GetID() != state.Study.GetID() {
			manifests = append(manifests, &study.Manifest)
		}
	}
	return manifests
}

func (source *logSource) GetOpenStudy() (membership.StudyID, *membership.Study) {
	study := source.node.state.Study
	return study.GetID(), study
}

func (source *logSource) FindStudy() *session.Study {
	snapshot := source.node.state.Snapshot
	view, isFound := snapshot.GetStudy(source.request.Study)
	if !isFound {
		return &session.Study{}
	}
	source.studyTask = &view.Task
	return &session.Study{Record: &view.Membership.Study, Model: view.Model, Task: view.Task.Number}
}

func (source *logSource) AnswerTask() {
	node := source.node
	request := source.request
	task := source.studyTask
	if !request.AcceptsTask(task.EntryIndex, task.Digest) || !node.isCertified(task.EntryIndex) {
		return
	}
	remaining, isFound := request.FindTrainingTime(node.taskClock)
	if !isFound {
		return
	}
	if node.encodedTasks[request.Study] == nil {
		node.encodedTasks[request.Study] = node.state.Snapshot.EncodeTask(request.Study)
	}
	source.respondWithProof(task.EntryIndex, protocol.Response{
		Task: node.encodedTasks[request.Study], Enrollment: request.FindEnrollment(), Remaining: remaining,
	})
}

func (source *logSource) AnswerStudyList() {
	members := source.node.state.Membership
	hospital := membership.FindHospital(members.Hospitals, source.node.access.GetHospital(source.request.Key))
	response := &protocol.Response{}
	studies := members.ListStudies()
	if name := source.request.StudyName; name != "" {
		response.MayBeOutdated = !source.node.IsReady()
		studies = slices.DeleteFunc(studies, func(study *membership.Study) bool { return study.GetName() != name })
		if id, isKnown := members.FindStudy(name); isKnown && len(studies) == 0 {
			response.Studies = []protocol.StudyStatus{{ID: id, Name: name, IsEnded: true}} // It is deleted.
		}
	}
	for _, study := range studies {
		response.Studies = append(response.Studies, protocol.StudyStatus{
			ID: study.GetID(), Name: study.GetName(), IsPaused: study.IsTrainingPaused(), IsEnded: study.IsEnded,
			IsJoined: hospital >= 0 && study.IsJoinedBy(&members.Hospitals[hospital]),
		})
	}
	source.request.Respond(response)
}

// AnswerStudyRecords waits for the requested round, so that the gateway gets no records of an earlier one.
func (source *logSource) AnswerStudyRecords() {
	state := source.node.state
	if state.Domain.Round >= source.request.Round {
		hospital := source.node.access.GetHospital(source.request.Key)
		records := state.Snapshot.ListStudyRecords(hospital, protocol.MaxEndedStudyRecordCount)
		source.request.Respond(&protocol.Response{StudyRecords: records})
	}
}

func (source *logSource) FindArtifact() session.ArtifactReader {
	if source.checkArtifactIsRetained() && source.node.artifacts.Has(*source.request.Digest) {
		return source.node.artifacts
	}
	return nil
}

func (source *logSource) AnswerArtifactCheck() {
	if source.checkArtifactIsRetained() {
		source.request.Respond(&protocol.Response{})
	}
}

// checkArtifactIsRetained refuses the request unless its study retains its artifact.
func (source *logSource) checkArtifactIsRetained() (isRetained bool) {
	request := source.request
	isRetained = slices.Contains(source.node.retained.studies[*request.Digest], request.Study)
	if !isRetained {
		request.Refuse(protocol.RefusalUnavailable, "no model or aggregate with digest %v is retained", *request.Digest)
	}
	return isRetained
}
