package privacy

import (
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// requireKnownSecrets requires that the coalition can compute exactly the expected secrets of workstation.
func (coalition *coalition) requireKnownSecrets(
	t *testing.T, workstation *nodetest.Workstation, expected ...escrow.Secret,
) {
	t.Helper()
	for _, secret := range []escrow.Secret{escrow.MaskKey, escrow.SelfMaskSeed, escrow.SecondMaskKey} {
		if _, isKnown := coalition.findSecret(workstation, secret); isKnown != slices.Contains(expected, secret) {
			t.Errorf("secret %d of workstation %d is known: %t, expected the opposite", secret, workstation.ID, isKnown)
		}
	}
}

// uploadWithGarbage credits all workstations but dropout. The first one hides garbage in falseLayers.
func (coalition *coalition) uploadWithGarbage(dropout *nodetest.Workstation, falseLayers ...int) (roster []byte) {
	coalition.CheckIn(coalition.Workstations...)
	coalition.Workstations[0].MaskGarbage(falseLayers...)
	coalition.Mask(coalition.Workstations[1:]...)
	roster = coalition.Workstations[0].FetchRoster(coalition.Validators[0]).Roster
	coalition.Upload(slices.DeleteFunc(slices.Clone(coalition.Workstations),
		func(workstation *nodetest.Workstation) bool { return workstation == dropout })...)
	return roster
}

// demandBothLayers votes for a skipped round 1 with each layer, and acts in the next two rounds as if those were
// opened. It crashes the honest validators once they have released their shares, so that they release them again.
func (coalition *coalition) demandBothLayers() {
	coalition.waitForClose()
	for layer, validator := range coalition.Validators[:faultLimit] {
		validator.BroadcastPayload(1, protocol.PayloadResult, protocol.Result{Seed: wire.Digest{byte(layer)}})
	}
	for round := uint64(2); round <= 3; round++ {
		coalition.WaitForAll("the next round", func(validator *nodetest.Validator) bool {
			return validator.Node.GetStatus().Round == round
		})
		for _, validator := range coalition.Validators[:faultLimit] {
			shares := protocol.Recovery{Shares: make([]byte, 64*(len(coalition.Workstations)-1))}
			validator.BroadcastPayload(round, protocol.PayloadLayerShares, shares)
			validator.BroadcastPayload(round, protocol.PayloadFindings, protocol.Findings{AreSharesLost: true})
		}
		coalition.RunFor(3 * nodetest.Latency)
		for _, validator := range coalition.Validators[faultLimit:] {
			validator.Stop()
			validator.Disk.Crash()
			validator.Start()
		}
		coalition.RunFor(10 * time.Second)
		// A lone check-in aborts the round. The copy leaves the original with the secrets of round 1.
		coalition.CheckIn(new(*coalition.Workstations[workstationsPerHospital]))
	}
}

// The coalition intercepts every validator's recovery message.
func TestCloseReleasesTheSeedOrBothKeys(t *testing.T) {
	t.Parallel()
	attacker, victim := newCoalition(t, faultLimit, nodetest.InvestigateEveryRound)
	dropout := attacker.listHonest()[0]
	attacker.uploadWithGarbage(dropout, 0)
	attacker.Intercept = func(envelope *nodetest.Envelope) {
		envelope.IsDropped = len(envelope.ListPayloads(protocol.PayloadRecovery)) > 0
		if envelope.IsDropped {
			attacker.scanBytes(envelope.Message.Header)
		}
	}
	attacker.waitForClose()
	attacker.RunFor(time.Second)
	attacker.requireKnownSecrets(t, victim, escrow.SelfMaskSeed)
	attacker.requireKnownSecrets(t, dropout, escrow.MaskKey, escrow.SecondMaskKey)
}

// The coalition provokes an investigation, and also holds the update of a dropout, both of whose keys are released.
func TestOneOpenedLayerExposesNoUpdate(t *testing.T) {
	runWithControl(t, "both layers", func(t *testing.T, isControl bool) (isExposed bool) {
		// Each dropout gives another seed, and the test goes on until each layer has been opened once.
		isOpened := map[int]bool{}
		for index := 0; len(isOpened) < 2; index++ {
			attacker, victim := newCoalition(t, faultLimit, nodetest.InvestigateEveryRound)
			dropout := attacker.listHonest()[index]
			roster := attacker.uploadWithGarbage(dropout, 0, 1)
			attacker.demandBothLayers()
			layer := auditlog.SelectLayer(attacker.WaitForResult(victim).Seed)
			isOpened[layer] = true
			attacker.collect()
			for _, workstation := range attacker.listHonest() {
				if workstation == dropout {
					attacker.requireKnownSecrets(t, workstation, escrow.MaskKey, escrow.SecondMaskKey)
				} else {
					attacker.requireKnownSecrets(t, workstation, escrow.SelfMaskSeed, escrow.SelectMaskKey(layer))
				}
			}
			if isControl {
				attacker.addScalar(attacker.repeatDeal(victim, victim.ID).Secrets[escrow.SelectMaskKey(1-layer)])
			}
			isExposed = attacker.canUnmask(victim, roster, victim.Update.GetVector()) ||
				attacker.canUnmask(dropout, roster, dropout.Update.GetVector())
			if isExposed != isControl {
				break
			}
		}
		return isExposed
	})
}

func TestRoundWithOneLayerIsNeverInvestigated(t *testing.T) {
	runWithControl(t, "the opened layer", func(t *testing.T, isControl bool) bool {
		attacker, victim := newCoalition(t, faultLimit, func(settings *membership.Settings) {
			settings.InvestigationInterval = 1
		})
		roster := attacker.uploadWithGarbage(attacker.listHonest()[0])
		attacker.demandBothLayers()
		attacker.collect()
		attacker.requireKnownSecrets(t, victim, escrow.SelfMaskSeed)
		if result := attacker.WaitForResult(victim); !result.IsSkipped() || result.IsInvestigated {
			t.Errorf("result is %+v, expected a skipped round without an investigation", result)
		}
		if isControl {
			attacker.addScalar(attacker.repeatDeal(victim, victim.ID).Secrets[escrow.MaskKey])
		}
		return attacker.canUnmask(victim, roster, victim.Update.GetVector())
	})
}

// A validator cannot tell by itself whether a fault has given it another layer than the others have derived.
func TestNoLayerIsReleasedBeforeAQuorumHasDerivedIt(t *testing.T) {
	t.Parallel()
	const isolated = 3
	cluster := nodetest.NewCluster(t, 4, 1, nodetest.InvestigateEveryRound)
	cluster.CheckIn(cluster.Workstations...)
	cluster.Mask(cluster.Workstations...)
	cluster.Upload(cluster.Workstations...)
	cluster.Intercept = func(envelope *nodetest.Envelope) {
		kind := envelope.Message.Kind
		isCheckpoint := kind == wire.KindCheckpointSignature || kind == wire.KindCheckpoint
		envelope.IsDropped = envelope.To == isolated && isCheckpoint
		for _, payload := range envelope.ListPayloads(protocol.PayloadLayerShares) {
			if payload.Author == isolated {
				t.Fatal("a validator has released a layer without a checkpoint of the snapshot that selects it")
			}
		}
	}
	cluster.WaitUntil("the end of the investigation", func() bool {
		return len(nodetest.ListEntries[any](cluster.Validators[0], auditlog.TypeInvestigationEnd)) > 0
	})
}
