package artifact

import (
	"maps"
	"slices"

	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

const (
	// maxHistoryStepCount exceeds the number of aggregates that are smaller than a model and its optimizer's state.
	maxHistoryStepCount = 64
	// At a missedCount of maxMissedModelCount, the link is too slow for a model and its state in each round.
	maxMissedModelCount = 2
)

// stepHistory remembers the steps of one study that have left its opening. A download that lasts longer than
// protocol.MaxModelStepCount rounds then still leads to the current model.
type stepHistory struct {
	steps []protocol.ModelStep
	// missedCount counts the latest steps whose model or optimizer state was still missing at the next one.
	missedCount int
}

// ExtendSteps returns the steps of lineage, after the earlier ones since the last held model.
func (downloader *Downloader) ExtendSteps(lineage Lineage) []protocol.ModelStep {
	study, steps := lineage.Study, lineage.Steps
	history := downloader.histories[study]
	if history == nil {
		history = downloader.historyFile.takeHistory(study)
		downloader.histories[study] = history
	}
	if len(steps) == 0 || history == nil {
		downloader.histories[study] = &stepHistory{steps: steps}
		return steps
	}
	if count := len(history.steps); count > 0 {
		previous := &history.steps[count-1]
		hasState := lineage.OmitsState || previous.State == wire.Digest{} || downloader.Holder.Has(previous.State)
		if hasState && downloader.Holder.Has(previous.Model) {
			history.missedCount = 0
		} else if previous.Encoding.Round != steps[len(steps)-1].Encoding.Round {
			history.missedCount++
		}
	}
	end := slices.IndexFunc(history.steps, func(step protocol.ModelStep) bool {
		return step.Encoding.Round >= steps[0].Encoding.Round
	})
	if end < 0 {
		end = len(history.steps)
	}
	start := end
	isHeld := func(step protocol.ModelStep) bool { return downloader.Holder.Has(step.Model) }
	if end > 0 && history.steps[end-1].Model == steps[0].Base && !slices.ContainsFunc(steps, isHeld) {
		for start > 0 && end-start < maxHistoryStepCount && !isHeld(history.steps[start-1]) {
			start--
		}
	}
	if start < end {
		steps = slices.Concat(history.steps[start:end], steps)
	}
	history.steps = steps
	return steps
}

// extendLineages applies ExtendSteps to a copy of lineages, and forgets all other studies.
func (downloader *Downloader) extendLineages(lineages []Lineage) []Lineage {
	maps.DeleteFunc(downloader.histories, func(study membership.StudyID, _ *stepHistory) bool {
		return !slices.ContainsFunc(lineages, func(lineage Lineage) bool { return lineage.Study == study })
	})
	lineages = slices.Clone(lineages)
	for index := range lineages {
		lineages[index].Steps = downloader.ExtendSteps(lineages[index])
	}
	downloader.historyFile.saveHistories(lineages, downloader.histories)
	return lineages
}

// ListStepInputs returns the inputs of the steps after the last one whose model is held.
func (downloader *Downloader) ListStepInputs(steps []protocol.ModelStep) (digests []wire.Digest) {
	for _, step := range slices.Backward(steps) {
		if downloader.Holder.Has(step.Model) {
			break
		}
		digests = append(digests, step.Base, step.BaseState, step.Aggregate)
	}
	return digests
}

// ListPendingInputs returns ListStepInputs for each study of the last Update, in no order.
func (downloader *Downloader) ListPendingInputs() (digests []wire.Digest) {
	for _, history := range downloader.histories {
		digests = append(digests, downloader.ListStepInputs(history.steps)...)
	}
	return digests
}
