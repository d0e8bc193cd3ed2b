package catchup

import (
	"slices"

	"tavora.example/fedledger/internal/core/artifact"
	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/transfer"
	"tavora.example/fedledger/internal/wire"
)

func (service *Service) newDownloader() *artifact.Downloader {
	return artifact.NewDownloader(artifact.Config{
		Host: service.Host, Holder: service.Artifacts, RequestUpdate: service.RequestUpdate, Logger: service.Logger,
		ReportRejection: func(from identity.PublicKey, cause error) {
			service.logRejection(&service.artifactRejections, from, cause)
		},
	})
}

// fetchArtifacts gets the artifacts that are missing and not in computedDigests.
func (service *Service) fetchArtifacts(computedDigests []wire.Digest) {
	state := service.GetState()
	plan := artifact.Plan{Computed: computedDigests, Threshold: state.Committee.GetThreshold()}
	plan.Digests, plan.MaxSizeBytes = service.ListArtifacts()
	plan.Digests = slices.DeleteFunc(plan.Digests, service.Artifacts.Has)
	if len(plan.Digests) > 0 {
		for _, view := range state.Snapshot.ListStudies() {
			plan.Lineages = append(plan.Lineages, service.getLineage(view))
			for _, published := range view.Published {
				plan.Aggregates = append(plan.Aggregates, published.Aggregate)
			}
		}
		// The key selects the first peer, which spreads the requests of different validators.
		keys := service.ListSources()
		for offset := range keys {
			if key := keys[(int(service.Self[0])+offset)%len(keys)]; service.isArtifactSource(key) {
				plan.Sources = append(plan.Sources, key)
			}
		}
		artifact.SortByLinkRate(plan.Sources, state.Membership.Hospitals)
	}
	service.computedDigests = computedDigests
	service.Downloads.Update(plan)
}

func (service *Service) getLineage(view round.StudyView) artifact.Lineage {
	id := view.Membership.GetID()
	manifest := &service.GetState().Membership.GetStudy(id).Manifest
	return artifact.Lineage{Study: id, Manifest: manifest, Steps: view.Steps}
}

// UpdateLeases is called when a round opens.
func (service *Service) UpdateLeases() {
	var lineages []artifact.Lineage
	for _, view := range service.GetState().Snapshot.ListStudies() {
		if !view.Membership.IsEnded {
			lineages = append(lineages, service.getLineage(view))
		}
	}
	service.Leases.UpdateSteps(lineages)
}

func (service *Service) isArtifactSource(key identity.PublicKey) bool {
	return key != service.Self && service.Peers.IsConnected(key) && service.isCurrent(service.Peers.GetStatus(key))
}

func (service *Service) isCurrent(status peers.Status) bool {
	return status.Round+1 >= service.GetState().Domain.Round
}

// MayPeerHoldArtifact reports whether a connected one of holders has yet to deny that it has the artifact with digest.
func (service *Service) MayPeerHoldArtifact(digest wire.Digest, holders []identity.PublicKey) bool {
	return slices.ContainsFunc(holders, func(key identity.PublicKey) bool {
		return service.isArtifactSource(key) && service.Downloads.FindDenial(digest, key) == nil
	})
}

// listProposedManifests lets a peer take the kept tensors of a proposed model from a model that it holds.
func (service *Service) listProposedManifests() (manifests []*model.Manifest) {
	for _, proposal := range service.GetState().Governance.ListOpenProposals() {
		if proposal.Change.CarriesModel() {
			manifests = append(manifests, proposal.Change.Manifest)
		}
	}
	return manifests
}

// ServeArtifact answers a validator, or a light gateway. That gets only what a study of its hospital retains, and so
// no model that is only proposed.
func (service *Service) ServeArtifact(from identity.PublicKey, request artifact.Request, isRetained, isLight bool) {
	digest := request.Digest
	denial := artifact.Answer{Request: request, IsUnknown: !isRetained}
	if service.Artifacts.Has(digest) && (!isLight || !denial.IsUnknown) {
		service.Leases.RecordRequest(from, digest)
		service.artifactServer.Manifests = service.listProposedManifests()
		service.artifactServer.Serve(from, request)
		return
	}
	isDownloading := service.Host.Now().Sub(service.Downloads.GetProgressTime()) < 2*transfer.StallTimeout
	denial.IsArriving = isDownloading || service.Artifacts.IsWriting(digest) ||
		slices.Contains(service.computedDigests, digest)
	service.Host.Send(from, wire.NewMessage(wire.KindArtifact, denial))
}
