package light

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/core/artifact"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

// ownValidatorTimeout is how long a standby's own validator may make no progress while a client waits. A denial is
// repeated within two stall timeouts.
const ownValidatorTimeout = 3 * transfer.StallTimeout

// downloads gets the round's model before a workstation asks, and each other artifact that a client asks for.
type downloads struct {
	*artifact.Downloader
	light   *Node
	sources sourceOrder
	// requested lists the missing artifacts for which clients have waited since the last update, and waitStart is since
	// when any has.
	requested []wire.Digest
	waitStart time.Time
	// hasLeftOwnValidator is set once a standby asks other validators too, until nothing is missing.
	hasLeftOwnValidator bool
}

func newDownloads(light *Node) *downloads {
	created := &downloads{light: light, sources: sourceOrder{light: light, prefersOwnValidator: true}}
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
	if denialCount < light.context.Committee.GetThreshold() || digest == light.roles.view.Opening.Model {
		return nil
	}
	return protocol.Refuse(protocol.RefusalUnavailable,
		"no model or aggregate with digest %v is retained", digest).Refusal
}

// update follows the requests of one update of the process.
func (downloads *downloads) update(opening *protocol.Opening) {
	light := downloads.light
	light.models.Retain(downloads.listRetained(opening))
	plan := artifact.Plan{
		Digests: []wire.Digest{opening.Model}, MaxSizeBytes: light.context.MaxArtifactBytes,
		Lineages:  []artifact.Lineage{{Manifest: &opening.Manifest, Steps: opening.Steps}},
		Threshold: light.context.Committee.GetThreshold(),
	}
	if light.models.Has(opening.Model) {
		// Nothing may slow the model that all workstations wait for. The optimizer's state comes last: it only lets
		// the next round's aggregate replace the model, which a standby gets over the hospital's own network.
		plan.Digests = slices.Clone(downloads.requested)
		if light.context.Committee.FindIndex(downloads.sources.getHospitalKey()) < 0 {
			plan.Digests = append(plan.Digests, opening.GetOptimizerState())
		}
	}
	if len(light.models.readingSince) > 0 && light.models.isDiskHung() {
		plan.Lineages = nil // The previous model cannot be read.
	}
	plan.Digests = slices.DeleteFunc(plan.Digests, func(digest wire.Digest) bool {
		return digest == wire.Digest{} || light.models.Has(digest)
	})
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

// listRetained returns the round's model and optimizer state, and the steps to them from the latest model that is held.
func (downloads *downloads) listRetained(opening *protocol.Opening) []wire.Digest {
	retained := []wire.Digest{opening.Model, opening.GetOptimizerState()}
	for _, step := range slices.Backward(opening.Steps) {
		if downloads.light.models.Has(step.Model) {
			break
		}
		retained = append(retained, step.Base, step.BaseState, step.Aggregate)
	}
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
		return denial != nil && denial.IsUnknown && digest != light.roles.view.Opening.Model
	})
	if slices.Contains(sources, own) && !downloads.hasLeftOwnValidator && !isUnknown {
		return []identity.PublicKey{own}
	}
	artifact.SortByLinkRate(sources, light.context.Membership.Hospitals)
	return sources
}
