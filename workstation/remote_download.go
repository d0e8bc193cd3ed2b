package workstation

import (
	"context"
	"errors"
	"slices"
	"sync"

	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/core/artifact"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/wire"
)

// maxStepAttemptCount attempts in a row without a byte suggest that the aggregate is lost, while the model may not be.
const maxStepAttemptCount = 3

var errMixedSources = errors.New("one of several gateways has sent wrong data")

// remoteDownload gets a model from other hospitals, over the own hospital's link. Its attempts share their progress.
type remoteDownload struct {
	opening *protocol.Opening

	mutex sync.Mutex
	// steps lead from base to the round's model. Without them, the model comes whole.
	steps []protocol.ModelStep
	base  []byte
	// partial is the incomplete artifact that the next attempt resumes, or nil.
	partial *partialArtifact
	// isExclusive keeps the data of different gateways apart, once one of them has sent wrong data.
	isExclusive      bool
	idleAttemptCount int
}

type partialArtifact struct {
	digest wire.Digest
	// content grows to its capacity.
	content []byte
	source  validator
	isMixed bool
}

// newRemoteDownload selects the steps from the client's last model, if their aggregates are less than it would get
// otherwise. A server optimizer has none, because its state is larger than the model.
func (task *Task) newRemoteDownload() *remoteDownload {
	opening := &task.opening.Opening
	download := &remoteDownload{opening: opening}
	remainingBytes := opening.Manifest.GetFileSize()
	if task.findBaseModel() != nil {
		remainingBytes = opening.Manifest.GetAveragedSize()
	}
	task.client.mutex.Lock()
	defer task.client.mutex.Unlock()
	for index, step := range slices.Backward(opening.Steps) {
		remainingBytes -= step.EstimateAggregateSize(&opening.Manifest)
		if remainingBytes <= 0 || step.State != (wire.Digest{}) {
			break
		}
		if base := task.client.findModel(step.Base); base != nil {
			download.steps = opening.Steps[index:]
			download.base = base
			break
		}
	}
	return download
}

// downloadRemoteModel is downloadModel at another hospital.
func (task *Task) downloadRemoteModel(
	ctx context.Context, attempt *attempt, download *remoteDownload,
) ([]byte, error) {
	file, err := download.applySteps(ctx, attempt)
	if file == nil && err == nil {
		if base := task.findBaseModel(); base != nil {
			return task.downloadModel(ctx, attempt, base)
		}
		sizeBytes := task.opening.Manifest.GetFileSize()
		file, err = download.fetchArtifact(ctx, attempt, task.opening.Model, sizeBytes, false)
	}
	if errors.Is(err, errMixedSources) {
		return task.downloadRemoteModel(ctx, attempt, download)
	}
	if err != nil {
		return nil, err
	}
	task.setVerifiedModel(file)
	return file, nil
}

// applySteps returns the round's model, or nil if no steps lead to it.
func (download *remoteDownload) applySteps(ctx context.Context, attempt *attempt) ([]byte, error) {
	download.mutex.Lock()
	download.idleAttemptCount++
	steps, base := download.steps, download.base
	if download.idleAttemptCount > maxStepAttemptCount {
		steps = nil
	}
	download.mutex.Unlock()
	manifest := &download.opening.Manifest
	for index, step := range steps {
		sizeBytes := field.ElementSize * manifest.GetEncodedLength(step.Encoding)
		aggregate, err := download.fetchArtifact(ctx, attempt, step.Aggregate, sizeBytes, true)
		if err != nil {
			return nil, err
		}
		next, err := step.Apply(manifest, model.TrainingState{Model: slices.Clone(base)}, aggregate)
		if err != nil {
			attempt.client.logger.Warn("the model is downloaded whole instead of computed", "cause", err)
			download.setSteps(nil, nil)
			break
		}
		if index == len(steps)-1 {
			return next.Model, nil
		}
		base = next.Model
		download.setSteps(steps[index+1:], base)
	}
	return nil, nil
}

func (download *remoteDownload) setSteps(steps []protocol.ModelStep, base []byte) {
	download.mutex.Lock()
	defer download.mutex.Unlock()
	download.steps, download.base = steps, base
}

// fetchArtifact returns the verified artifact with digest. It asks only for the ranges that no attempt has received.
func (download *remoteDownload) fetchArtifact(
	ctx context.Context, attempt *attempt, digest wire.Digest, sizeBytes int, isPacked bool,
) ([]byte, error) {
	download.mutex.Lock()
	defer download.mutex.Unlock()
	partial := download.partial
	if partial == nil || partial.digest != digest || download.isExclusive && partial.source != attempt.target {
		// The capacity of at least 16 bytes aligns the content.
		content := make([]byte, 0, max(sizeBytes, 16))[:0:sizeBytes]
		partial = &partialArtifact{digest: digest, content: content, source: attempt.target}
		download.partial = partial
	}
	for len(partial.content) < sizeBytes {
		start := len(partial.content)
		end := min(start+protocol.MaxArtifactRangeBytes, sizeBytes)
		attempt.maxBodyBytes = artifact.GetMaxPieceSize(end - start)
		download.mutex.Unlock()
		response, err := attempt.call(ctx, protocol.Request{
			Operation: protocol.GetArtifact, Digest: &digest, Start: int64(start), End: int64(end), IsPacked: isPacked,
			Study: download.opening.GetStudyID(),
		})
		download.mutex.Lock()
		if err == nil && len(partial.content) == start {
			err = artifact.DecodePiece(partial.content[start:end], response.Body, isPacked)
			if err == nil {
				partial.content = partial.content[:end]
				partial.isMixed = partial.isMixed || partial.source != attempt.target
				download.idleAttemptCount = 0
			}
		}
		if err != nil {
			return nil, err
		}
	}
	if download.partial == partial {
		download.partial = nil
	}
	err := submission.VerifyContent("artifact", partial.content, digest)
	if err != nil && (partial.isMixed || partial.source != attempt.target) {
		download.isExclusive = true
		return nil, errMixedSources
	}
	return partial.content, err
}
