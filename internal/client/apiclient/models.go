package apiclient

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// ListModels returns the validator's own, unverified list of the retained models, oldest first.
func (client *Client) ListModels(ctx context.Context) ([]protocol.ListedModel, error) {
	// No snapshot holds more, so this ends only the pages of a faulty validator.
	const maxModelCount = 1 << 18
	var models []protocol.ListedModel
	request := protocol.Request{Operation: protocol.ListModels, Study: client.study}
	for len(models) <= maxModelCount {
		response, err := client.Call(ctx, request)
		if err != nil {
			return nil, err
		}
		models = append(models, response.Models...)
		if len(response.Models) < protocol.ModelsPerResponse {
			return models, nil
		}
		request.Round = models[len(models)-1].Round + 1
	}
	return nil, fmt.Errorf("the validator lists %d models, expected at most %d", len(models), maxModelCount)
}

// GetOpeningEntry returns the certified entry that answers request, whose operation is protocol.GetOpening.
func (client *Client) GetOpeningEntry(ctx context.Context, request protocol.Request) (*auditlog.RoundOpen, error) {
	response, err := client.Call(ctx, request)
	if err != nil {
		return nil, err
	}
	if response.Proof == nil {
		return nil, errors.New("the response has no proof, expected that of an opening")
	}
	return auditlog.VerifyEntry[auditlog.RoundOpen](client.trust.GetVerifier(), *response.Proof, auditlog.TypeRoundOpen)
}

// GetEndedOpeningEntry returns the certified entry with which an ended round opened.
func (client *Client) GetEndedOpeningEntry(ctx context.Context, round uint64) (*auditlog.RoundOpen, error) {
	request := protocol.Request{Operation: protocol.GetOpening, Round: round, IsRoundEnded: true}
	entry, err := client.GetOpeningEntry(ctx, request)
	if err == nil && entry.Round != round {
		return nil, fmt.Errorf("the opening is of round %d, expected %d", entry.Round, round)
	}
	return entry, err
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
