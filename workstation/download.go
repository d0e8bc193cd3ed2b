package workstation

import (
	"context"
	"errors"
	"time"

	"tavora.example/fedledger/internal/client/failover"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/transport"
	"tavora.example/fedledger/internal/wire"
)

// findBaseModel returns the model of an earlier round if its unchanged tensors are worth reusing, or else nil.
func (task *Task) findBaseModel() []byte {
	task.client.mutex.Lock()
	base := task.client.model
	task.client.mutex.Unlock()
	if !task.hasLargeKeptTensors(len(base)) || !task.opening.Manifest.IsCanonical(base) {
		return nil
	}
	return base
}

// hasLargeKeptTensors takes the size of the model. A gateway copies the averaged tensors for each request, whereas all
// downloads of a whole model share one copy. A few kept counters, as in BatchNorm, do not justify that.
func (task *Task) hasLargeKeptTensors(sizeBytes int) bool {
	return task.opening.Manifest.GetAveragedSize() <= sizeBytes/8*7
}

// watchDownload returns a context whose calls report their progress to download.
func (attempt *attempt) watchDownload(ctx context.Context, download *failover.Download) context.Context {
	return transport.WithProgressHandler(ctx, func(progress transport.Progress) {
		attempt.client.pool.reportEvent(func(now time.Time) {
			if progress == transport.ProgressBody {
				download.RecordBodyStart(now, attempt.state)
			} else {
				download.RecordFetching(now, attempt.state)
			}
		})
	})
}

// downloadModel gets and verifies the round's model. It takes the kept tensors from base unless that is nil.
func (task *Task) downloadModel(
	ctx context.Context, attempt *attempt, download *remoteDownload, base []byte,
) ([]byte, error) {
	manifest := task.opening.Manifest
	sizeBytes := manifest.GetFileSize()
	if base == nil && (sizeBytes > initialRangeBytes && task.hasLargeKeptTensors(sizeBytes) ||
		download.hasPartial(task.opening.Model)) {
		return task.downloadKeptTensors(ctx, attempt, download, sizeBytes)
	}
	attempt.maxBodyBytes = sizeBytes
	response, err := attempt.call(ctx, protocol.Request{
		Operation: protocol.GetArtifact, Digest: &task.opening.Model, HasKeptTensors: base != nil,
		Study: task.opening.GetStudyID(),
	})
	if err != nil {
		return nil, err
	}
	if base == nil || len(response.Body) == len(base) {
		return response.Body, task.SetModel(response.Body)
	}
	model, err := manifest.ReplaceAveraged(base, response.Body)
	if err != nil {
		return nil, err
	}
	err = task.SetModel(model)
	if err != nil {
		// A proposal may have replaced the kept tensors, so only a wrong whole file is the gateway's failure.
		download.discardPartial(base)
		return task.downloadModel(ctx, attempt, download, nil)
	}
	return model, nil
}

// downloadKeptTensors is downloadModel without a base. It continues the ranges of an earlier round's model, whose kept
// tensors are the same, and then replaces the averaged ones.
func (task *Task) downloadKeptTensors(
	ctx context.Context, attempt *attempt, download *remoteDownload, sizeBytes int,
) ([]byte, error) {
	expected := artifactRequest{digest: task.opening.Model, sizeBytes: sizeBytes, acceptsEarlierModel: true}
	partial, err := download.fetchRanges(ctx, attempt, expected)
	if err != nil {
		return nil, err
	}
	if partial.digest != expected.digest && task.opening.Manifest.IsCanonical(partial.content) {
		return task.downloadModel(ctx, attempt, download, partial.content)
	}
	file, err := download.verifyArtifact(attempt, partial, expected.digest)
	if err != nil && (errors.Is(err, errMixedSources) || partial.digest != expected.digest) {
		return task.downloadKeptTensors(ctx, attempt, download, sizeBytes)
	}
	if err != nil {
		return nil, err
	}
	task.setVerifiedModel(file)
	return file, nil
}

// downloadArtifact returns the verified file with digest, or nil if that is zero. The client keeps the latest one of
// each name.
func (task *Task) downloadArtifact(
	ctx context.Context, name string, digest wire.Digest, sizeBytes int,
) ([]byte, error) {
	if digest == (wire.Digest{}) {
		return nil, nil
	}
	if cached, isFound := task.client.artifacts.Load(name); isFound && cached.(*partialArtifact).digest == digest {
		return cached.(*partialArtifact).content, nil
	}
	download := failover.NewDownload(time.Now(), &task.opening.Opening, task.client.hospital)
	download.SetSize(sizeBytes)
	remote := task.resumeDownload(name)
	content, err := runWithFailover(ctx, task.client, task.newDownloadOperation(name),
		func(ctx context.Context, attempt *attempt) ([]byte, error) {
			return remote.fetchArtifact(attempt.watchDownload(ctx, download), attempt, digest, sizeBytes, false)
		})
	if err == nil {
		task.client.artifacts.Store(name, &partialArtifact{digest: digest, content: content})
	} else {
		task.client.interruptedDownloads.Store(name, remote)
	}
	return content, err
}

// resumeDownload returns a download with the progress of the last one of name, if that has failed or was an
// earlier process's.
func (task *Task) resumeDownload(name string) *remoteDownload {
	store := task.client.downloadStore
	download := &remoteDownload{
		rangeBytes: protocol.MaxArtifactRangeBytes, store: store, name: name, partial: store.loadPartial(name),
	}
	if interrupted, isFound := task.client.interruptedDownloads.LoadAndDelete(name); isFound {
		download = interrupted.(*remoteDownload)
		download.rangeBytes = initialRangeBytes
		download.idleAttemptCount = 0
	}
	download.opening = &task.opening.Opening
	return download
}

func (task *Task) newDownloadOperation(name string) operation {
	return operation{
		name: name, round: max(task.opening.Domain.Round, task.opening.Task), stallTimeout: failover.DownloadTimeout,
		spread: failover.DownloadSpread, isDownload: true,
	}
}

// ListTensorRules returns "averaged" or "kept" for each tensor, in the model's order. A trained file may omit the kept
// ones.
func (task *Task) ListTensorRules() (rules []string) {
	for _, spec := range task.opening.Manifest.Tensors {
		rules = append(rules, string(spec.Rule))
	}
	return rules
}
