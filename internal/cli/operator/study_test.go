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
	otherKey := identity.PublicKey{2}
	source := []string{"mri"}
	declined := membership.ConsentHistory{IsDeclined: true}
	names := []string{"ct"}
	chosen := membership.ConsentHistory{Choice: &membership.WorkstationChoice{Names: names}}
	added := membership.ConsentHistory{HasAddedWorkstations: true}
	for name, test := range map[string]struct {
		previous  membership.Consent
		expected  []string
		isRefused bool
	}{
		"first join":           {expected: source},
		"declined":             {membership.Consent{Key: ownKey, HasLeft: true, History: declined}, source, false},
		"new terms":            {membership.Consent{Key: ownKey, Workstations: names, History: added}, names, false},
		"left":                 {membership.Consent{Key: ownKey, HasLeft: true, History: chosen}, names, false},
		"left in protocol 5":   {membership.Consent{Key: ownKey, HasLeft: true}, nil, true},
		"replaced key":         {membership.Consent{Key: otherKey, Workstations: names}, names, false},
		"added by another key": {membership.Consent{Key: otherKey, History: added}, nil, true},
	} {
		actual, err := client.GetChosenWorkstations(
			&governance.StudyDetail{Terms: &membership.Terms{}, Consent: test.previous, SourceWorkstations: source})
		isRefused := err != nil && strings.Contains(err.Error(), "--all-workstations")
		if !slices.Equal(actual, test.expected) || isRefused != test.isRefused {
			t.Errorf("%s: the default is %q with error %v, expected %q", name, actual, err, test.expected)
		}
	}
}
