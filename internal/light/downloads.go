package light

import (
	"bytes"
	"slices"
	"time"

	"tavora.example/fedledger/internal/core/artifact"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

// ownValidatorTimeout is how long a standby's own validator may make no progress while a client waits. A denial is
// repeated within two stall timeouts.
const ownValidatorTimeout = 3 * transfer.StallTimeout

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
	// hasLeftOwnValidator is set once a standby asks other validators too, until nothing is missing.
	hasLeftOwnValidator bool
}

func newDownloads(light *Node) *downloads {
	created := &downloads{
		light: light, sources: sourceOrder{light: light, prefersOwnValidator: true},
		requestTimes: map[studyArtifact]time.Time{},
	}
	created.Downloader = artifact.NewDownloader(artifact.Config{
		Host: light.Host, TimeoutFactor: light.TimeoutFactor, Holder: light.models, Logger: light.Logger,
		RequestUpdate: light.updates.Request,
		ReportRejection: func(from identity.PublicKey, cause error) {
			light.Logger.Debug("rejected an answer", "from", from, "cause", cause)
			created.sources.demoteSource(from)
			created.hasLeftOwnValidator = true
		},
	})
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
			lineage := artifact.Lineage{Manifest: &study.opening.Manifest, Steps: study.opening.Steps}
			plan.Lineages = append(plan.Lineages, lineage)
		}
	}
	if len(plan.Digests) > 0 {
		plan.Sources = downloads.listSources()
	} else {
		downloads.hasLeftOwnValidator = false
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
		// An optimizer's state comes last: it only lets the next round's aggregate replace the model, which a standby
		// gets over the hospital's own network.
		if light.context.Committee.FindIndex(downloads.sources.getHospitalKey()) < 0 {
			for _, study := range downloads.studies {
				digests = append(digests, study.opening.GetOptimizerState())
			}
		}
	}
	return slices.DeleteFunc(digests, func(digest wire.Digest) bool {
		return digest == wire.Digest{} || light.models.Has(digest)
	})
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
		for _, step := range slices.Backward(study.opening.Steps) {
			if downloads.light.models.Has(step.Model) {
				break
			}
			retained = append(retained, step.Base, step.BaseState, step.Aggregate)
		}
	}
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

// listSources keeps a standby at its own validator while that makes progress or no client waits. The validator may
// still be fetching the model, and a second download would share its link.
func (downloads *downloads) listSources() []identity.PublicKey {
	light := downloads.light
	sources := downloads.sources.listSources()
	own := downloads.sources.getHospitalKey()
	limit := light.Host.Now().Add(-light.TimeoutFactor.Scale(ownValidatorTimeout))
	if len(downloads.requested) > 0 && downloads.waitStart.Before(limit) && downloads.GetProgressTime().Before(limit) {
		downloads.hasLeftOwnValidator = true
	}
	// Only f+1 validators can say that an artifact is not retained.
	isUnknown := slices.ContainsFunc(downloads.requested, func(digest wire.Digest) bool {
		denial := downloads.FindDenial(digest, own)
		return denial != nil && denial.IsUnknown && !downloads.isCurrentModel(digest)
	})
	if slices.Contains(sources, own) && !downloads.hasLeftOwnValidator && !isUnknown {
		return []identity.PublicKey{own}
	}
	artifact.SortByLinkRate(sources, light.context.Membership.Hospitals)
	return sources
}
