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
func (change *Change) describeConfiguration() string {
	words := []string{"configure trainers with"}
	for _, key := range slices.Sorted(maps.Keys(change.Settings)) {
		words = append(words, fmt.Sprintf("%s=%q", key, change.Settings[key]))
	}
	return strings.Join(words, " ")
}

func (change *Change) applyConfiguration(members *membership.Membership) (err error) {
	if len(change.Settings) == 0 {
		return errors.New("the change names no configuration key")
	}
	members.Configuration, err = members.Configuration.MergeChanges(change.Settings)
	return err
}
