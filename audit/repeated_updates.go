package audit

import (
	"maps"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/wire"
)

// repeatedUpdates follows the updates of one study that a repeated round has credited. Their workstations submit them
// again, whatever the configuration is by then.
type repeatedUpdates struct {
	source updateSource
	// configurations holds that of each repeated round, oldest first. roundIndexes maps each workstation to the first
	// of those rounds that has credited it.
	configurations []map[string]string
	roundIndexes   map[string]int
}

// updateSource holds the values whose change makes a workstation discard its update.
type updateSource struct{ model, manifest, trainer wire.Digest }

func (study *studyState) getUpdateSource() updateSource {
	return updateSource{study.Model, study.Approved.Manifest, study.Terms.Trainer}
}

// openRound follows the opening of each round of study.
func (updates *repeatedUpdates) openRound(study *studyState) {
	if source := study.getUpdateSource(); source != updates.source {
		*updates = repeatedUpdates{source: source}
	}
}

// endRound follows the result of a round that has credited workstations under configuration.
func (updates *repeatedUpdates) endRound(
	result *auditlog.RoundResult, workstations []string, configuration map[string]string,
) {
	if result.Outcome != auditlog.OutcomeAborted {
		*updates = repeatedUpdates{}
	}
	if !result.IsRepeated {
		return
	}
	if updates.roundIndexes == nil {
		updates.roundIndexes = map[string]int{}
	}
	for _, name := range workstations {
		if _, isHeld := updates.roundIndexes[name]; !isHeld {
			updates.roundIndexes[name] = len(updates.configurations)
		}
	}
	updates.configurations = append(updates.configurations, configuration)
}

// listConfigurations returns those with which workstations have trained for a round that has current.
func (updates *repeatedUpdates) listConfigurations(
	workstations []string, current map[string]string,
) (latest map[string]string, earlier []map[string]string) {
	if len(updates.configurations) == 0 || len(workstations) == 0 {
		return current, nil
	}
	isUsed := make([]bool, len(updates.configurations)+1)
	for _, name := range workstations {
		index, isHeld := updates.roundIndexes[name]
		if !isHeld {
			index = len(updates.configurations)
		}
		isUsed[index] = true
	}
	var used []map[string]string
	for index, configuration := range append(slices.Clone(updates.configurations), current) {
		if isUsed[index] {
			isEqual := func(other map[string]string) bool { return maps.Equal(other, configuration) }
			used = append(slices.DeleteFunc(used, isEqual), configuration)
		}
	}
	return used[len(used)-1], append(earlier, used[:len(used)-1]...)
}
