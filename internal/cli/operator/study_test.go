package operator

import (
	"slices"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire"
)

func TestJoinAddsNoWorkstationByDefault(t *testing.T) {
	client := &Client{}
	client.dialer.Key = identity.NewKeyFromSeed(wire.Digest{1})
	ownKey := client.dialer.Key.GetPublicKey()
	names := []string{"ct"}
	chosen := membership.ConsentHistory{Choice: &membership.WorkstationChoice{Names: names}}
	added := membership.ConsentHistory{HasAddedWorkstations: true}
	for name, test := range map[string]struct {
		previous  membership.Consent
		expected  []string
		isRefused bool
	}{
		"first join":           {},
		"new terms":            {membership.Consent{Key: ownKey, Workstations: names, History: added}, names, false},
		"left":                 {membership.Consent{Key: ownKey, HasLeft: true, History: chosen}, names, false},
		"left in protocol 5":   {membership.Consent{Key: ownKey, HasLeft: true}, nil, true},
		"replaced key":         {membership.Consent{Workstations: names}, names, false},
		"added by another key": {membership.Consent{History: added}, nil, true},
	} {
		actual, err := client.GetChosenWorkstations(
			&governance.StudyDetail{Terms: &membership.Terms{}, Consent: test.previous})
		isRefused := err != nil && strings.Contains(err.Error(), "--all-workstations")
		if !slices.Equal(actual, test.expected) || isRefused != test.isRefused {
			t.Errorf("%s: the default is %q with error %v, expected %q", name, actual, err, test.expected)
		}
	}
}
