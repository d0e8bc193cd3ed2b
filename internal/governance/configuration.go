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
	var text strings.Builder
	text.WriteString("configure trainers with")
	for _, key := range slices.Sorted(maps.Keys(change.Settings)) {
		fmt.Fprintf(&text, " %s=%q", key, change.Settings[key])
	}
	return text.String()
}

func (change *Change) applyConfiguration(members *membership.Membership) (err error) {
	if len(change.Settings) == 0 {
		return errors.New("the change names no configuration key")
	}
	members.Configuration, err = members.Configuration.Merge(change.Settings)
	return err
}
