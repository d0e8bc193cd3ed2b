package governance

import (
	"testing"

	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/wire"
)

func TestQuotaBeyondOneGatewayIsRefusedAndAnExistingOneBlocksNothing(t *testing.T) {
	newQuotaAction := func(quota int) Action {
		return newProposeAction(Change{Kind: SetQuota, Name: "hospital-0", Quota: quota})
	}
	ledger := newTestLedger(t, 60)
	ledger.requireRefused(0, newQuotaAction(1025), "quota is 1025, expected at most 1024 with 60 validators")
	ledger.requireAccepted(0, newQuotaAction(1024))

	ledger.members.Hospitals[0].Quota = 1024
	ledger.requireRefused(0, newProposeAction(newAddition("added")), "expected at most 983 with 61 validators")

	ledger.members.Hospitals[0].Quota = 8000
	ledger.requireRefused(0, newQuotaAction(8001), "expected at most 1024")
	ledger.requireAccepted(0, newQuotaAction(7000))
	ledger.requireAccepted(0, newProposeAction(newReplacement("hospital-0", "replaced")))

	ledger.executor.UseProtocol3Rules()
	ledger.requireAccepted(0, newQuotaAction(8001))
}

func TestModelOrQuotaThatLeavesNoPrecisionIsRefused(t *testing.T) {
	const cause = "the squared rounding error would be up to"
	manifest := model.NewFlatManifest(100e6)
	ledger := newTestLedger(t, 4)
	ledger.members.Hospitals[0].Quota = 300
	ledger.requireRefused(0, newProposeAction(Change{
		Kind: SetModel, Model: wire.Digest{1},
		Manifest: manifest, ManifestDigest: wire.HashBytes(wire.Encode(manifest)),
	}), cause)

	ledger.members.Manifest = *manifest
	ledger.requireRefused(0, newProposeAction(Change{Kind: SetQuota, Name: "hospital-0", Quota: 301}), cause)
	ledger.requireAccepted(0, newProposeAction(Change{Kind: SetQuota, Name: "hospital-0", Quota: 200}))
}

func TestPackingIsRefusedForTooManyWorkstations(t *testing.T) {
	const cause = "8001 workstations, expected at most 8000 with update_bits=15"
	newBitsAction := func(text string) Action {
		return newProposeAction(Change{Kind: SetSettings, Settings: map[string]string{"update_bits": text}})
	}
	ledger := newTestLedger(t, 4)
	for index, quota := range []int{2001, 2000, 2000, 2000} {
		ledger.members.Hospitals[index].Quota = quota
	}
	ledger.requireRefused(0, newBitsAction("15"), cause)
	ledger.requireRefused(0, newBitsAction("16"), "update_bits is 16, expected 15 or 31")
	ledger.requireRefused(0, newBitsAction("0"), "the default is 31")

	ledger.members.Hospitals[0].Quota = 2000
	ledger.requireAccepted(0, newBitsAction("15"))
	ledger.members.Settings.UpdateBits = 15
	ledger.requireRefused(0, newProposeAction(Change{Kind: SetQuota, Name: "hospital-0", Quota: 2001}), cause)
}
