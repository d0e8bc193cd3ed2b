package governance

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tavora.example/fedledger/internal/membership"
)

// describeConfiguration quotes each value, so that one with spaces cannot be read as several assignments.
func describeConfiguration(values map[string]string) string {
	words := []string{"configure trainers with"}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		words = append(words, fmt.Sprintf("%s=%q", key, values[key]))
	}
	return strings.Join(words, " ")
}

func (change *Change) applyConfiguration(study *membership.Study) (err error) {
	if len(change.Settings) == 0 {
		return errors.New("the change names no configuration key")
	}
	study.Configuration, err = study.Configuration.MergeChanges(change.Settings)
	return err
}
