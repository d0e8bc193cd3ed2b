package cli

import (
	"fmt"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
)

// A genesis file of protocol 4 with noise has the policy undecided, and so a workstation trusts only the current key.
func TestAcceptanceOfARetiredKeyIsReportedBeforeAnEnrollment(t *testing.T) {
	retiredKey, currentKey := identity.NewKeyFromSeed([32]byte{1}), identity.NewKeyFromSeed([32]byte{2})
	genesis := &membership.Genesis{}
	genesis.Membership.Hospitals = []membership.Hospital{{Name: "north", Key: retiredKey.GetPublicKey()}}
	hospital := membership.Hospital{Name: "north", Key: currentKey.GetPublicKey()}
	overview := &governance.Overview{Hospitals: []membership.Hospital{hospital}}
	overview.Settings = membership.GetDefaultSettings(membership.PrivacyExact)
	for key, expected := range map[*identity.PrivateKey]string{
		retiredKey: "accepted only by a retired key", currentKey: "<nil>",
	} {
		overview.Acceptance = *membership.SignAcceptance(
			key, genesis.ComputeLedgerID(), overview.Settings.GetPolicy(), 1)
		err := checkNewWorkstation(&submission.Trust{}, genesis, &hospital, overview)
		if !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}
