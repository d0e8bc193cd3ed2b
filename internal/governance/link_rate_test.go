package governance

import (
	"strings"
	"testing"

	"tavora.example/fedledger/internal/membership"
)

func TestOnlyAQuorumChangesALinkRate(t *testing.T) {
	newChange := func(mbitPerSecond uint32) Change {
		return Change{Kind: SetLinkRate, Name: "hospital-0", LinkMbitPerSecond: mbitPerSecond}
	}
	ledger := newTestLedger(t, 4)
	ledger.requireRefused(0, newProposeAction(newChange(0)), "link_mbit_s=0")
	ledger.requireRefused(0, newProposeAction(newChange(100_001)), "link_mbit_s=100001")
	ledger.requireAccepted(0, newProposeAction(newChange(1)))
	ledger.finishRound()
	if actual := ledger.members.Hospitals[0].GetLinkBytesPerSecond(); actual != 11_250_000 {
		t.Errorf("one approval gives %d bytes a second, expected 90%% of 100 Mbit/s", actual)
	}
	ledger.proposeChange(newChange(30), 1, 2, 3)
	ledger.finishRound()
	if actual := ledger.members.Hospitals[0].GetLinkBytesPerSecond(); actual != 3_375_000 {
		t.Errorf("a quorum gives %d bytes a second, expected 90%% of 30 Mbit/s", actual)
	}
}

func TestOnlyAQuorumApprovesALocalRate(t *testing.T) {
	newChange := func(mbitPerSecond uint32) Change {
		return Change{Kind: SetLocalRate, Name: "hospital-0", LocalMbitPerSecond: mbitPerSecond}
	}
	ledger := newTestLedger(t, 4)
	ledger.requireRefused(0, newProposeAction(newChange(0)), `unknown kind "set_local_rate"`)
	ledger.requireRefused(0, newProposeAction(newChange(100_001)), "local_mbit_s=100001")
	ledger.requireAccepted(0, newProposeAction(newChange(1)))
	ledger.finishRound()
	if actual := ledger.members.Hospitals[0].LocalMbitPerSecond; actual != 0 {
		t.Errorf("one approval gives a local rate of %d Mbit/s, expected none", actual)
	}
	ledger.proposeChange(newChange(30), 1, 2, 3)
	ledger.finishRound()
	if actual := ledger.members.Hospitals[0]; actual.LocalMbitPerSecond != 30 || actual.IsSuspended {
		t.Errorf("a quorum gives %+v, expected an active hospital with a local rate of 30 Mbit/s", actual)
	}
}

func TestRequestStatesALinkRateOnlyForANewHospital(t *testing.T) {
	newChange := func(kind Kind, name string) Change {
		keyName := "new key of " + name
		hospital := membership.Hospital{
			Name: name, Address: name + ":1", Key: deriveKey(keyName), ShareKey: deriveShareKey(keyName),
			Quota: testQuota, LinkMbitPerSecond: 30,
		}
		digest := membership.ComputeRequestDigest(membership.RequestVersion, hospital, nil)
		return NewValidatorChange(kind, hospital, derivePrivateKey(keyName).Sign(digest))
	}
	ledger := newTestLedger(t, 4)
	addition := newChange(AddHospital, "clinic")
	if !strings.Contains(addition.String(), "30 Mbit/s") {
		t.Errorf("approvers read %q, expected the link rate in it", addition)
	}
	for _, change := range []Change{newChange(ReplaceKey, "hospital-3"), addition} {
		ledger.proposeChange(change, 0, 1, 2)
		ledger.finishRound()
	}
	for index, expected := range map[int]uint32{3: membership.DefaultLinkMbitPerSecond, 4: 30} {
		if actual := ledger.members.Hospitals[index].GetLinkMbitPerSecond(); actual != expected {
			t.Errorf("hospital %d has %d Mbit/s, expected %d", index, actual, expected)
		}
	}
}
