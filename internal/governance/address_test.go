package governance

import "testing"

// A command of an earlier release, or another program, does not check an address before it signs it.
func TestLedgerRefusesAnAddressThatNobodyCanDial(t *testing.T) {
	for address, expected := range map[string]string{
		"0.0.0.0:7400": "only a listener", "north:0": "port from 1", "10.0.0:1": "neither", "224.0.0.1:1": "multicast",
		"[fe80::1%eth0]:7400": "link-local",
	} {
		addition := newAddition("new")
		addition.Address = address
		move := newProposeAction(Change{Kind: SetAddress, Name: formatHospital(0), Address: address})
		localStandby := newStandbyAction(1, 0, "standby:1")
		localStandby.EnrollStandby.Standby.LocalAddress = address
		for _, action := range []Action{move, newStandbyAction(1, 0, address), localStandby} {
			ledger := newTestLedger(t, 4)
			ledger.requireRefused(0, action, expected)
			ledger.executor.UseProtocol5Rules()
			ledger.requireAccepted(0, action)
		}
		newTestLedger(t, 4).requireRefused(0, newProposeAction(addition), expected)
	}
}
