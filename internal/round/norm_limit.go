package round

import (
	"maps"
	"slices"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
)

// GetEncoding returns the encoding of the round's updates. The roster must be sealed.
func (state *State) GetEncoding() model.Encoding {
	encoding := state.Membership.Settings.GetEncoding(state.Snapshot.NormLevel, len(state.Roster.Members))
	encoding.ScaleLimit = state.Roster.ScaleLimit
	encoding.Round = state.Domain.Round
	return encoding
}

// GetNormLimit returns the limit on the L2 norm of the round's updates.
func (context *Context) GetNormLimit() float64 {
	return context.Membership.Settings.GetNormLimit(context.Snapshot.NormLevel)
}

// recordNormLevel keeps the level in the first dropout notice of each author.
func (state *State) recordNormLevel(payload *protocol.Payload) {
	if _, isRecorded := state.normLevels[payload.Author]; !isRecorded {
		state.normLevels[payload.Author] = decodeValidated[protocol.Notice](payload).NormLevel
	}
}

// computeNextNormLevel returns Snapshot.NormLevel for the round that follows, unless the model is replaced.
func (state *State) computeNextNormLevel() model.NormLevel {
	switch {
	case state.Membership.Settings.NormLimit != 0:
		return 0
	case !state.Result.IsModelApplied:
		return state.Snapshot.NormLevel
	}
	reported := slices.Collect(maps.Values(state.normLevels))
	return AdaptNormLevel(state.Snapshot.NormLevel, reported, state.Committee.GetThreshold())
}

// AdaptNormLevel returns the level that follows current, given the hospitals' reported levels and threshold = f+1.
//
// It rises to the threshold-th largest report, or falls to the threshold-th smallest. An honest hospital has reported
// at least that much, or that little, so f hospitals cannot move the limit away from the honest range.
func AdaptNormLevel(current model.NormLevel, reported []model.NormLevel, threshold int) model.NormLevel {
	levels := slices.DeleteFunc(slices.Clone(reported), func(level model.NormLevel) bool { return level == 0 })
	if len(levels) < threshold {
		return current
	}
	slices.Sort(levels)
	low, high := levels[threshold-1], levels[len(levels)-threshold]
	// Poisoning within the limit raises honest norms, and thereby the attacker's budget, so the limit at most doubles.
	// The first reports on a model are exempt: the initial limit is only a guess, and each doubling costs a round.
	maxLevel := current + 1
	if current == 0 {
		current = model.ComputeNormLevel(model.InitialNormLimit)
		maxLevel = model.MaxNormLevel
	}
	switch {
	case high > current && low >= current:
		return min(high, maxLevel)
	case low < current && high <= current:
		return low
	}
	return current
}
