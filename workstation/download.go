package workstation

import (
	"context"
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
	manifest := task.opening.Manifest
	// A gateway copies the averaged tensors for each request, whereas all downloads of a whole model share one copy.
	// A few kept counters, as in BatchNorm, do not justify that.
	if manifest.GetAveragedSize() > len(base)/8*7 || !manifest.IsCanonical(base) {
		return nil
	}
	return base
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
func (task *Task) downloadModel(ctx context.Context, attempt *attempt, base []byte) ([]byte, error) {
	manifest := task.opening.Manifest
	attempt.maxBodyBytes = manifest.GetFileSize()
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
		return task.downloadModel(ctx, attempt, nil)
	}
	return model, nil
}

// downloadArtifact returns the verified file with digest, or nil if that is zero. The client keeps the latest one.
func (task *Task) downloadArtifact(
	ctx context.Context, name string, digest wire.Digest, sizeBytes int,
) ([]byte, error) {
	if digest == (wire.Digest{}) {
		return nil, nil
	}
	if cached := task.client.artifact.Load(); cached != nil && cached.digest == digest {
		return cached.content, nil
	}
	download := failover.NewDownload(time.Now(), &task.opening.Opening, task.client.hospital)
	download.SetSize(sizeBytes)
	remote := &remoteDownload{opening: &task.opening.Opening}
	content, err := runWithFailover(ctx, task.client, task.newDownloadOperation(name),
		func(ctx context.Context, attempt *attempt) ([]byte, error) {
			return remote.fetchArtifact(attempt.watchDownload(ctx, download), attempt, digest, sizeBytes, false)
		})
	if err == nil {
		task.client.artifact.Store(&partialArtifact{digest: digest, content: content})
	}
	return content, err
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
