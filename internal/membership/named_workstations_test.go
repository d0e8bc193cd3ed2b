package membership

import (
	"fmt"
	"testing"

	"tavora.example/fedledger/internal/testing/complexity"
)

// The block that ends a round indexes each active study, on the event loop.
func TestDirectoryOfNamedWorkstationsTakesLinearTime(t *testing.T) {
	complexity.RequireLinear(t, 12_800, func(size int) func() {
		members := &Membership{Hospitals: []Hospital{{Name: "north"}}}
		members.Terms = &Terms{}
		members.Terms.Participants = []string{"north"}
		members.Settings = GetDefaultSettings(PrivacyExact)
		var consent Consent
		for index := range size {
			name := fmt.Sprintf("north-%06d", index)
			members.Workstations = append(members.Workstations, Workstation{Name: name, Hospital: "north"})
			if index > 0 {
				consent.Workstations = append(consent.Workstations, name)
			}
		}
		members.Consents = map[string]Consent{"north": consent}
		return func() {
			if count := NewDirectory(members).activeCounts[0]; count != size-1 {
				t.Fatalf("%d workstations are active, expected %d", count, size-1)
			}
		}
	})
}
