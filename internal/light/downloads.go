package light

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"tavora.example/fedledger/internal/core/artifact"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// requestRetention is for how long an artifact outlasts the last request for it in a ledger with tasks, where the
// rounds of another study may be shorter than its download.
const requestRetention = 20 * time.Second

type studyArtifact struct {
	study  membership.StudyID
	digest wire.Digest
}

// downloads gets the studies' models before a workstation asks, and each other artifact that a client asks for.
type downloads struct {
	*artifact.Downloader
	light   *Node
	sources sourceOrder
	// studies is the argument of the last update.
	studies []*study
	// requestTimes holds the time of the last request for each artifact that its study is known to retain.
	requestTimes map[studyArtifact]time.Time
	// requested lists the missing artifacts for which clients have waited since the last update, and waitStart is since
	// when any has.
	requested []wire.Digest
	waitStart time.Time
	local     localSource
	// heldModels and initialArtifacts belong to listBases.
	heldModels       map[membership.StudyID]wire.Digest
	initialArtifacts []wire.Digest
	// isLocal is set while local is the only source.
	isLocal bool
}

func newDownloads(light *Node) *downloads {
	created := &downloads{
		light: light, sources: sourceOrder{light: light}, requestTimes: map[studyArtifact]time.Time{},
		local:            localSource{light: light, server: artifact.NewServer(light.models.Cache)},
		initialArtifacts: append(light.models.ListStored(), light.Genesis.Model),
	}
	created.Downloader = artifact.NewDownloader(artifact.Config{
		Host: light.Host, TimeoutFactor: light.TimeoutFactor, Holder: light.models, Logger: light.Logger,
		RequestUpdate: light.updates.Request,
		ReportRejection: func(from identity.PublicKey, cause error) {
			light.Logger.Debug("rejected an answer", "from", from, "cause", cause)
			created.sources.demoteSource(from)
			if from == created.local.getKey() {
				created.local.recordFailure()
			}
		},
	})
	created.local.server.Downloads = created.Downloader
	return created
}

// requestArtifact is called at each update for as long as a client waits for the artifact with digest. It returns nil,
// or a refusal on which f+1 validators agree.
func (downloads *downloads) requestArtifact(digest wire.Digest) *protocol.Refusal {
	light := downloads.light
	if downloads.waitStart.IsZero() {
		downloads.waitStart = light.Host.Now()
		light.updates.Request(0)
	}
	if !slices.Contains(downloads.requested, digest) {
		downloads.requested = append(downloads.requested, digest)
	}
	denialCount := 0
	for _, key := range light.context.Committee.Keys {
		if denial := downloads.FindDenial(digest, key); denial != nil && denial.IsUnknown {
			denialCount++
		}
	}
	if denialCount < light.context.Committee.GetThreshold() || downloads.isCurrentModel(digest) {
		return nil
	}
	return protocol.Refuse(protocol.RefusalUnavailable,
		"no model or aggregate with digest %v is retained", digest).Refusal
}

// update follows the requests of one update of the process. Its arguments are the results of studyTracker.listStudies.
func (downloads *downloads) update(studies []*study, isComplete bool) {
	light := downloads.light
	downloads.studies = studies
	light.models.Manifests = nil
	for _, study := range studies {
		if !study.opening.IsPublic {
			light.models.Manifests = append(light.models.Manifests, &study.opening.Manifest)
		}
	}
	if isComplete {
		light.models.Retain(downloads.listRetained())
	}
	plan := artifact.Plan{
		Digests: downloads.listMissing(), MaxSizeBytes: light.context.MaxArtifactBytes,
		Threshold: light.context.Committee.GetThreshold(),
	}
	// With a hung disk, the previous models cannot be read.
	if len(light.models.readingSince) == 0 || !light.models.isDiskHung() {
		for _, study := range studies {
			plan.Lineages = append(plan.Lineages, downloads.getLineage(study))
		}
	}
	plan.Sources = downloads.listSources(plan.Digests)
	standby, _, hasPeer := downloads.local.findMemberPeer()
	plan.IsShared = hasPeer && !downloads.isLocal && light.peers.IsConnected(standby)
	if isComplete && !slices.ContainsFunc(plan.Digests, downloads.isCurrentModel) {
		downloads.local.heldRound = light.context.Domain.Round
	}
	downloads.Update(plan)
	if len(downloads.requested) == 0 {
		downloads.waitStart = time.Time{}
	}
	downloads.requested = nil
}

// listMissing returns the artifacts to download, most urgent first.
func (downloads *downloads) listMissing() (digests []wire.Digest) {
	light := downloads.light
	opening := light.roles.view.Opening
	if !opening.IsPublic {
		digests = append(digests, opening.Model)
	}
	// Nothing may slow the model that all workstations wait for. With several studies, the other downloads stay in the
	// plan, or each short round would cancel those of a large model.
	if len(downloads.studies) > 1 || opening.IsPublic || light.models.Has(opening.Model) {
		digests = append(digests, downloads.requested...)
		for _, study := range downloads.studies {
			digests = append(digests, study.Model)
		}
		if len(downloads.studies) > 1 {
			downloads.postponeFirstModels(digests)
		}
		// An optimizer's state comes last: it only lets the next round's aggregate replace the model, which a standby
		// gets over the hospital's own network.
		if light.getHospital().IsMember {
			for _, study := range downloads.studies {
				digests = append(digests, study.opening.GetOptimizerState())
			}
		}
	}
	return slices.DeleteFunc(digests, func(digest wire.Digest) bool {
		return digest == wire.Digest{} || light.models.Has(digest)
	})
}

// postponeFirstModels moves the models of the studies of which none is held to the end of digests, smallest first. If
// they took turns with the rounds, each turn would cancel the pieces in transit, and all would finish last.
func (downloads *downloads) postponeFirstModels(digests []wire.Digest) {
	type rank struct{ sizeBytes, id int }
	ranks := map[wire.Digest]rank{}
	for _, study := range downloads.studies {
		id := study.Record.GetID()
		if _, isHeld := downloads.heldModels[id]; !isHeld && !study.opening.IsPublic {
			ranks[study.Model] = rank{study.getFileSize(), int(id)}
		}
	}
	slices.SortStableFunc(digests, func(left, right wire.Digest) int {
		return cmp.Or(ranks[left].sizeBytes-ranks[right].sizeBytes, ranks[left].id-ranks[right].id)
	})
}

func (downloads *downloads) getLineage(study *study) artifact.Lineage {
	return artifact.Lineage{
		Study: study.Record.GetID(), Manifest: &study.opening.Manifest, Steps: study.opening.Steps,
		OmitsState: !downloads.light.getHospital().IsMember,
	}
}

func (downloads *downloads) isCurrentModel(digest wire.Digest) bool {
	return digest == downloads.light.roles.view.Opening.Model ||
		slices.ContainsFunc(downloads.studies, func(study *study) bool { return study.Model == digest })
}

func (downloads *downloads) isStepAggregate(digest wire.Digest) bool {
	return slices.ContainsFunc(downloads.studies, func(study *study) bool { return study.opening.IsAggregate(digest) })
}

// listRetained returns each study's inputs and optimizer state, the steps to them from the latest model that is held,
// and the artifacts of requestTimes.
func (downloads *downloads) listRetained() (retained []wire.Digest) {
	for _, study := range downloads.studies {
		retained = append(append(retained, study.listInputs()...), study.opening.GetOptimizerState())
		retained = append(retained, downloads.ListStepInputs(downloads.ExtendSteps(downloads.getLineage(study)))...)
	}
	retained = append(retained, downloads.listBases()...)
	now, start := downloads.light.Host.Now(), len(retained)
	for key, requestedAt := range downloads.requestTimes {
		if now.Sub(requestedAt) > requestRetention {
			delete(downloads.requestTimes, key)
		} else {
			retained = append(retained, key.digest)
		}
	}
	// The order of the map must not count as a change.
	slices.SortFunc(retained[start:], func(left, right wire.Digest) int { return bytes.Compare(left[:], right[:]) })
	return retained
}

// listBases returns the last held model of each study, whose kept tensors spare their download. Until each study has
// one, that may be any artifact that the process has started with.
func (downloads *downloads) listBases() (bases []wire.Digest) {
	models := downloads.light.models
	heldModels := map[membership.StudyID]wire.Digest{}
	for _, study := range downloads.studies {
		id := study.Record.GetID()
		held := downloads.heldModels[id]
		for _, step := range study.opening.Steps {
			if models.Has(step.Model) {
				held = step.Model
			}
		}
		if study.opening.IsPublic || models.Has(study.Model) {
			held = study.Model
		}
		if held != (wire.Digest{}) || study.opening.IsPublic {
			heldModels[id] = held
			bases = append(bases, held)
		}
	}
	downloads.heldModels = heldModels
	if len(heldModels) == len(downloads.studies) {
		downloads.initialArtifacts = nil
	}
	return append(bases, downloads.initialArtifacts...)
}

// listSources returns the local source alone while that is selected, because a second download would share its link.
func (downloads *downloads) listSources(missing []wire.Digest) (sources []identity.PublicKey) {
	light, local := downloads.light, &downloads.local
	var waitStart time.Time
	if len(downloads.requested) > 0 {
		waitStart = downloads.waitStart
	}
	// Only f+1 validators can say that an artifact is not retained.
	for _, digest := range downloads.requested {
		denial := downloads.FindDenial(digest, local.getKey())
		if denial != nil && denial.IsUnknown && !downloads.isCurrentModel(digest) {
			local.hasFailed = true
		}
	}
	if isLocal := local.isSelected(missing, waitStart); isLocal != downloads.isLocal {
		downloads.isLocal = isLocal
		downloads.ForgetSources()
	}
	switch {
	case len(missing) == 0:
	case !downloads.isLocal:
		sources = downloads.sources.listSources()
		// A validator that has failed its standby would cost a second timeout, but may be the only holder.
		if passCount, _ := downloads.GetProgress(missing[0]); local.hasFailed && passCount == 0 && len(sources) > 1 {
			sources = slices.DeleteFunc(sources, func(key identity.PublicKey) bool { return key == local.getKey() })
		}
		artifact.SortByLinkRate(sources, light.context.Membership.Hospitals)
	case !local.isBehind() || !light.getHospital().IsMember:
		// A member's gateway would deny the aggregate of a round that it has yet to enter.
		sources = []identity.PublicKey{local.getKey()}
	}
	return sources
}
