package workstation

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/core/artifact"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/wire"
)

// maxStepAttemptCount attempts in a row without a byte suggest that the aggregate is lost, while the model may not be.
const maxStepAttemptCount = 3

// A download that the end of its round may interrupt starts with ranges of initialRangeBytes. Each further range takes
// about rangeDuration, which is what an interruption loses.
const initialRangeBytes, minRangeBytes, rangeDuration = 256 << 10, 16 << 10, 2 * time.Second

var errMixedSources = errors.New("one of several gateways has sent wrong data")

// remoteDownload gets a file in ranges, above all a model from other hospitals over the own hospital's link. Its
// attempts share their progress, and so do the calls of successive rounds.
type remoteDownload struct {
	opening *protocol.Opening
	// store keeps partial under name, unless it is an aggregate, which is useless without the model in memory.
	store *downloadStore
	name  string

	mutex sync.Mutex
	// steps lead from base, which is nil while it is partial, to the round's model. Without them, that comes whole.
	steps      []protocol.ModelStep
	base       []byte
	rangeBytes int
	// partial is the incomplete artifact that the next attempt resumes, or nil.
	partial *partialArtifact
	// isExclusive keeps the data of different gateways apart, once one of them has sent wrong data.
	isExclusive      bool
	idleAttemptCount int
}

// artifactRequest describes the file of fetchRanges.
type artifactRequest struct {
	digest    wire.Digest
	sizeBytes int
	isPacked  bool
	// acceptsEarlierModel continues a partial file of the same size with another digest.
	acceptsEarlierModel bool
}

type partialArtifact struct {
	// digest is that of the first range.
	digest wire.Digest
	// content grows to its capacity.
	content []byte
	source  validator
	isMixed bool

	startedAt time.Time
	// The first fileBytes of the stored file hold the first storedBytes of content.
	fileBytes        int64
	storedBytes      int
	hasStorageFailed bool
}

func newPartialArtifact(digest wire.Digest, sizeBytes int, source validator) *partialArtifact {
	// The capacity of at least 16 bytes aligns the content.
	content := make([]byte, 0, max(sizeBytes, 16))[:0:sizeBytes]
	return &partialArtifact{digest: digest, content: content, source: source, startedAt: time.Now()}
}

// newRemoteDownload selects the steps from the client's last model, if their aggregates are less than it would get
// otherwise. A server optimizer has none, because its state is larger than the model.
func (task *Task) newRemoteDownload(name string) *remoteDownload {
	opening := &task.opening.Opening
	download := task.resumeDownload(name)
	var earlierDigest wire.Digest
	earlierBase, partial := download.base, download.partial
	if earlierBase != nil {
		earlierDigest = download.steps[0].Base
	}
	download.setSteps(nil, nil)
	remainingBytes := opening.Manifest.GetFileSize()
	hasLargeKeptTensors := task.hasLargeKeptTensors(remainingBytes)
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
		base := task.client.findModel(step.Base)
		if step.Base == earlierDigest {
			base = earlierBase
		}
		isBegun := partial != nil && partial.digest == step.Base && !hasLargeKeptTensors &&
			cap(partial.content)-len(partial.content) < remainingBytes
		if base != nil || isBegun {
			download.setSteps(opening.Steps[index:], base)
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
		sizeBytes := task.opening.Manifest.GetFileSize()
		if task.hasLargeKeptTensors(sizeBytes) {
			return task.downloadModel(ctx, attempt, download, task.findBaseModel())
		}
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
	if len(steps) > 0 && base == nil {
		var err error
		if base, err = download.fetchArtifact(ctx, attempt, steps[0].Base, manifest.GetFileSize(), false); err != nil {
			return nil, err
		}
		download.setSteps(steps, base)
	}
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

// fetchArtifact returns the verified artifact with digest.
func (download *remoteDownload) fetchArtifact(
	ctx context.Context, attempt *attempt, digest wire.Digest, sizeBytes int, isPacked bool,
) ([]byte, error) {
	expected := artifactRequest{digest: digest, sizeBytes: sizeBytes, isPacked: isPacked}
	partial, err := download.fetchRanges(ctx, attempt, expected)
	if err != nil {
		return nil, err
	}
	return download.verifyArtifact(attempt, partial, digest)
}

// fetchRanges returns the complete file unverified. It asks only for the ranges that no attempt has received.
func (download *remoteDownload) fetchRanges(
	ctx context.Context, attempt *attempt, expected artifactRequest,
) (*partialArtifact, error) {
	download.mutex.Lock()
	defer download.mutex.Unlock()
	partial, sizeBytes := download.partial, expected.sizeBytes
	if partial == nil || cap(partial.content) != sizeBytes ||
		partial.digest != expected.digest && !expected.acceptsEarlierModel ||
		download.isExclusive && partial.source != attempt.target {
		partial = newPartialArtifact(expected.digest, sizeBytes, attempt.target)
		download.partial = partial
		if !expected.isPacked {
			download.store.removePartial(download.name)
		}
		if expected.acceptsEarlierModel {
			download.rangeBytes = initialRangeBytes
		}
	}
	for len(partial.content) < sizeBytes {
		start := len(partial.content)
		end := min(start+download.rangeBytes, sizeBytes)
		attempt.maxBodyBytes = artifact.GetMaxPieceSize(end - start)
		download.mutex.Unlock()
		askedAt := time.Now()
		response, err := attempt.call(ctx, protocol.Request{
			Operation: protocol.GetArtifact, Digest: &expected.digest, Start: int64(start), End: int64(end),
			IsPacked: expected.isPacked, Study: download.opening.GetStudyID(),
		})
		download.mutex.Lock()
		if err == nil && len(partial.content) == start {
			err = artifact.DecodePiece(partial.content[start:end], response.Body, expected.isPacked)
			if err == nil {
				partial.content = partial.content[:end]
				partial.isMixed = partial.isMixed || partial.source != attempt.target
				download.idleAttemptCount = 0
				download.adaptRangeSize(time.Since(askedAt))
				if !expected.isPacked && download.partial == partial {
					download.store.savePartial(download.name, partial)
				}
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return partial, nil
}

// adaptRangeSize takes the time of the last range.
func (download *remoteDownload) adaptRangeSize(elapsed time.Duration) {
	if elapsed < rangeDuration/2 {
		download.rangeBytes = min(2*download.rangeBytes, protocol.MaxArtifactRangeBytes)
	} else if elapsed > rangeDuration {
		download.rangeBytes = max(download.rangeBytes/2, minRangeBytes)
	}
}

// verifyArtifact takes a result of fetchRanges, which no later call resumes.
func (download *remoteDownload) verifyArtifact(
	attempt *attempt, partial *partialArtifact, digest wire.Digest,
) ([]byte, error) {
	download.discardPartial(partial.content)
	err := submission.VerifyContent("artifact", partial.content, digest)
	if err != nil && (partial.isMixed || partial.source != attempt.target) {
		download.mutex.Lock()
		defer download.mutex.Unlock()
		download.isExclusive = true
		return nil, errMixedSources
	}
	return partial.content, err
}

// hasPartial reports whether a part of the file with digest has arrived.
func (download *remoteDownload) hasPartial(digest wire.Digest) bool {
	download.mutex.Lock()
	defer download.mutex.Unlock()
	return download.partial != nil && download.partial.digest == digest && len(download.partial.content) > 0
}

// discardPartial drops the partial file if that is content, which is not empty.
func (download *remoteDownload) discardPartial(content []byte) {
	download.mutex.Lock()
	defer download.mutex.Unlock()
	if partial := download.partial; partial != nil && len(partial.content) > 0 && &partial.content[0] == &content[0] {
		download.partial = nil
	}
}
