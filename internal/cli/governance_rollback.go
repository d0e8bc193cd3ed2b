package cli

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// bestModelArgument selects the best model where a round is expected.
const bestModelArgument = "best"

func parseRollback(ctx context.Context, draft *proposalDraft, arguments []string) error {
	source, err := newOwnModelSource(draft.client)
	if err != nil {
		return err
	}
	defer source.Close()
	if err := source.fetchOpening(ctx); err != nil {
		return err
	}
	models, err := source.ListModels(ctx)
	if err != nil {
		return err
	}
	round, digest, err := source.resolveRollbackArgument(ctx, arguments[0], models)
	if err != nil {
		return err
	}
	target, err := selectRollbackTarget(models, round, digest)
	if err != nil {
		return err
	}
	encoding, err := source.GetArtifact(ctx, target.Manifest)
	if err != nil {
		return err
	}
	manifest, err := wire.Decode[model.Manifest](encoding)
	if err != nil {
		return err
	}
	draft.Change = governance.NewRollbackChange(target.GetReference(), manifest, target.Optimizer)
	return nil
}

func (source *modelSource) resolveRollbackArgument(
	ctx context.Context, argument string, models []protocol.ListedModel,
) (round uint64, digest wire.Digest, err error) {
	if argument == bestModelArgument {
		digest, err = source.findBestDigest()
		return source.opening.Evaluation.BestRound, digest, err
	}
	if err := digest.UnmarshalText([]byte(argument)); err == nil {
		round, err = findDigestRound(models, digest)
		return round, digest, err
	}
	if digestText, roundText, hasRound := strings.Cut(argument, "@"); hasRound {
		round, err = strconv.ParseUint(roundText, 10, 64)
		if err != nil || digest.UnmarshalText([]byte(digestText)) != nil {
			return 0, digest, fmt.Errorf("the model is %q, expected DIGEST@ROUND", argument)
		}
		return round, digest, source.checkRoundHasEnded(round)
	}
	round, err = strconv.ParseUint(argument, 10, 64)
	if err != nil {
		return 0, digest, fmt.Errorf("the model is %q, expected a round, a digest or %q", argument, bestModelArgument)
	}
	digest, err = source.findListedDigest(ctx, models, round)
	return round, digest, err
}

// findDigestRound returns the Round of the latest of models with digest, or 0, unless a rollback to an earlier one
// would restore something else.
func findDigestRound(models []protocol.ListedModel, digest wire.Digest) (uint64, error) {
	var latest protocol.ListedModel
	isFound := false
	for index, listed := range models {
		// DIGEST@ROUND selects the replacement if it has the digest of its round's result.
		isSuperseded := index+1 < len(models) &&
			models[index+1].Round == listed.Round && models[index+1].Digest == digest
		if listed.Digest != digest || isSuperseded {
			continue
		}
		if isFound && (listed.Manifest != latest.Manifest || listed.AppliedRoundCount != latest.AppliedRoundCount ||
			listed.Optimizer != latest.Optimizer || listed.OptimizerState != latest.OptimizerState) {
			return 0, fmt.Errorf("two rounds have that model with different rules or state; select %v@%d or %v@%d",
				digest, latest.Round, digest, listed.Round)
		}
		latest = listed
		isFound = true
	}
	return latest.Round, nil
}

// isModelOfRound reports whether models[index] is known to have been the global one at the end of round. An aborted
// round ends with the model of an earlier one.
func isModelOfRound(models []protocol.ListedModel, index int, round uint64) bool {
	switch listed := models[index]; {
	case listed.Round >= round || index == len(models)-1:
		return listed.Round <= round
	case listed.EndRound != 0:
		return round < listed.EndRound
	default:
		// Protocols up to 3 may have deleted the replacement, which could have the same digest.
		next := models[index+1]
		isRollback := slices.ContainsFunc(models[:index+1], func(earlier protocol.ListedModel) bool {
			return earlier.IsRestored && earlier.Digest == next.Digest
		})
		return round < next.Round && (!listed.IsReplaced || !next.IsTrained || isRollback)
	}
}

// selectRollbackTarget returns the latest of models that has digest and was the global one at the end of round.
func selectRollbackTarget(
	models []protocol.ListedModel, round uint64, digest wire.Digest,
) (target *protocol.ListedModel, err error) {
	for index, listed := range models {
		if listed.Digest == digest && isModelOfRound(models, index, round) {
			target = &models[index]
		}
	}
	if target == nil {
		return nil, fmt.Errorf("model %v is not retained for the selected round; 'fedledger model list' shows "+
			"those that are", digest)
	}
	if target.Manifest == (wire.Digest{}) {
		return nil, fmt.Errorf("format version 1 has not kept the rules of the model of round %d; export it, and "+
			"run 'fedledger governance propose model'", target.Round)
	}
	return target, nil
}
