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
