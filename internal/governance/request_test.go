package governance

import "testing"

// Approvers compare only the identity key with its owner. With its own share key in the proposal, a proposer would
// decrypt the new validator's shares, and f hospitals would hold f+1 shares of each secret.
func TestProposerCannotSubstituteTheShareKey(t *testing.T) {
	for _, change := range []Change{newAddition("joining"), newReplacement(formatHospital(1), "replacement")} {
		ledger := newTestLedger(t, 4)
		substituted := change
		substituted.ShareKey = deriveShareKey("proposer")
		if action := newProposeAction(substituted); action.Validate() == nil {
			t.Errorf("the ledger would order %v with a substituted share key", change)
		}
		ledger.requireRefused(0, newProposeAction(substituted), "has not signed")
		ledger.requireAccepted(0, newProposeAction(change))
	}
}
