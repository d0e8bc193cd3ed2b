package workstation

import (
	"context"
	"time"

	"tavora.example/fedledger/internal/client/failover"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/transport"
)

// findBaseModel returns the model of an earlier round if its unchanged tensors are worth reusing, or else nil.
func (round *Round) findBaseModel() []byte {
	round.client.mutex.Lock()
	base := round.client.model
	round.client.mutex.Unlock()
	manifest := round.opening.Manifest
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
func (round *Round) downloadModel(ctx context.Context, attempt *attempt, base []byte) ([]byte, error) {
	manifest := round.opening.Manifest
	attempt.maxBodyBytes = manifest.GetFileSize()
	response, err := attempt.call(ctx, protocol.Request{
		Operation: protocol.GetArtifact, Digest: &round.opening.Model, HasKeptTensors: base != nil,
	})
	if err != nil {
		return nil, err
	}
	if base == nil || len(response.Body) == len(base) {
		return response.Body, round.SetModel(response.Body)
	}
	model, err := manifest.ReplaceAveraged(base, response.Body)
	if err != nil {
		return nil, err
	}
	err = round.SetModel(model)
	if err != nil {
		// A proposal may have replaced the kept tensors, so only a wrong whole file is the gateway's failure.
		return round.downloadModel(ctx, attempt, nil)
	}
	return model, nil
}

// ListTensorRules returns "averaged" or "kept" for each tensor, in the model's order. A trained file may omit the kept
// ones.
func (round *Round) ListTensorRules() (rules []string) {
	for _, spec := range round.opening.Manifest.Tensors {
		rules = append(rules, string(spec.Rule))
	}
	return rules
}
