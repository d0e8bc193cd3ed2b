package artifact

import (
	"cmp"
	"maps"
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// Leases keeps what a peer is downloading after the ledger has stopped retaining it: a model, its optimizer's state,
// and the later aggregates. A lease ends once those aggregates are larger than the model and the state, because a link
// that carries each round's aggregate has finished by then. No request extends it, which bounds a faulty peer.
type Leases struct {
	studies map[membership.StudyID]*studyLeases
	// positions holds the steps that have each digest as their model, state or aggregate.
	positions map[wire.Digest][]stepPosition
}

type stepPosition struct {
	study membership.StudyID
	round uint64
	// isAggregate is false for a model and a state.
	isAggregate bool
}

type studyLeases struct {
	// steps holds those that can be leased, oldest first.
	steps []leasedStep
	// modelRounds holds, for each peer, the last rounds whose model or state it has requested.
	modelRounds map[identity.PublicKey][]uint64
	// lagRound is the latest step's round at the last request for anything but that step's aggregate, or 0.
	lagRound uint64
}

type leasedStep struct {
	protocol.ModelStep
	// modelBytes is the size of the averaged tensors and the optimizer's state.
	modelBytes, aggregateBytes int
}

// UpdateSteps is called in each round, and ends the leases of all studies that are not in lineages.
func (leases *Leases) UpdateSteps(lineages []Lineage) {
	previous := leases.studies
	*leases = Leases{studies: map[membership.StudyID]*studyLeases{}, positions: map[wire.Digest][]stepPosition{}}
	for _, lineage := range lineages {
		if len(lineage.Steps) == 0 {
			continue
		}
		study := previous[lineage.Study]
		if study == nil {
			study = &studyLeases{modelRounds: map[identity.PublicKey][]uint64{}}
		}
		leases.studies[lineage.Study] = study
		study.appendSteps(lineage)
		for _, step := range study.steps {
			for index, digest := range []wire.Digest{step.Aggregate, step.Model, step.State} {
				if digest != (wire.Digest{}) {
					position := stepPosition{study: lineage.Study, round: step.Encoding.Round, isAggregate: index == 0}
					leases.positions[digest] = append(leases.positions[digest], position)
				}
			}
		}
	}
}

// appendSteps adds the new steps of lineage, and drops those whose leases have ended.
func (study *studyLeases) appendSteps(lineage Lineage) {
	manifest := lineage.Manifest
	for _, step := range lineage.Steps {
		if len(study.steps) == 0 || step.Encoding.Round > study.getLatestRound() {
			study.steps = append(study.steps, leasedStep{
				ModelStep: step, aggregateBytes: step.EstimateAggregateSize(manifest),
				modelBytes: manifest.GetAveragedSize() + step.Optimizer.GetStateSize(manifest.CountParameters()),
			})
		}
	}
	// The last protocol.MaxModelStepCount aggregates are not counted, which covers the start of a download.
	start := max(len(study.steps)-protocol.MaxModelStepCount-1, 0)
	for sizeBytes := 0; start > 0 && len(study.steps)-start < maxHistoryStepCount; start-- {
		sizeBytes += study.steps[start].aggregateBytes
		if sizeBytes > study.steps[start-1].modelBytes {
			break
		}
	}
	study.steps = slices.Delete(study.steps, 0, start)
	maps.DeleteFunc(study.modelRounds, func(_ identity.PublicKey, rounds []uint64) bool {
		return slices.Max(rounds) < study.steps[0].Encoding.Round
	})
}

func (study *studyLeases) getLatestRound() uint64 {
	return study.steps[len(study.steps)-1].Encoding.Round
}

// RecordRequest notes that the peer with key is downloading the artifact with digest. A peer leases as many models of
// a study as a Downloader fetches at a time.
func (leases *Leases) RecordRequest(key identity.PublicKey, digest wire.Digest) {
	for _, position := range leases.positions[digest] {
		study := leases.studies[position.study]
		if !position.isAggregate || position.round < study.getLatestRound() {
			study.lagRound = study.getLatestRound()
		}
		if !position.isAggregate {
			isRequested := func(round uint64) bool { return round == position.round }
			rounds := slices.DeleteFunc(study.modelRounds[key], isRequested)
			study.modelRounds[key] = append(rounds[max(len(rounds)-maxBegunCount, 0):], position.round)
		}
	}
}

// ListStudies returns those that can lease the artifact with digest.
func (leases *Leases) ListStudies(digest wire.Digest) (ids []membership.StudyID) {
	for _, position := range leases.positions[digest] {
		ids = append(ids, position.study)
	}
	return ids
}

// ListDigests returns the leased artifacts for which isRetained is false, and about their size on the disk.
func (leases *Leases) ListDigests(isRetained func(wire.Digest) bool) (digests []wire.Digest, sizeBytes int) {
	for _, study := range leases.studies {
		if study.lagRound < study.steps[0].Encoding.Round {
			continue
		}
		modelRounds := slices.Concat(slices.Collect(maps.Values(study.modelRounds))...)
		for _, step := range study.steps {
			if !isRetained(step.Aggregate) {
				digests = append(digests, step.Aggregate)
				sizeBytes += step.aggregateBytes
			}
			if slices.Contains(modelRounds, step.Encoding.Round) && !isRetained(cmp.Or(step.State, step.Model)) {
				digests = append(digests, step.Model, step.State)
				sizeBytes += step.modelBytes
			}
		}
	}
	return digests, sizeBytes
}
