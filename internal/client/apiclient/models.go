package apiclient

import (
	"context"
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// ListModels returns the validator's own, unverified list of the retained models, oldest first.
func (client *Client) ListModels(ctx context.Context) ([]protocol.ListedModel, error) {
	response, err := client.Call(ctx, protocol.Request{Operation: protocol.ListModels})
	if err != nil {
		return nil, err
	}
	return response.Models, nil
}

// GetModel returns the verified file of the retained model that has digest.
func (client *Client) GetModel(ctx context.Context, digest wire.Digest) ([]byte, error) {
	models, err := client.ListModels(ctx)
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(models, func(listed protocol.ListedModel) bool { return listed.Digest == digest })
	if index < 0 {
		return nil, fmt.Errorf("model %v is not retained; 'fedledger model list' shows those that are", digest)
	}
	file, err := client.GetArtifact(ctx, digest)
	if err != nil && !models[index].IsStored {
		return nil, fmt.Errorf("the validator has not yet received model %v from its peers: %w", digest, err)
	}
	return file, err
}
