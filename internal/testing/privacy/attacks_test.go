package privacy

import (
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/secagg/mask"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// runWithControl requires that attack fails, and that it succeeds as the control, which controlName describes.
func runWithControl(t *testing.T, controlName string, attack func(t *testing.T, isControl bool) (isExposed bool)) {
	t.Parallel()
	for name, isControl := range map[string]bool{"f hospitals": false, "control with " + controlName: true} {
		t.Run(name, func(t *testing.T) {
			if isExposed := attack(t, isControl); isExposed != isControl {
				t.Fatalf("the update is exposed: %t, expected %t", isExposed, isControl)
			}
		})
	}
}

// runWithLargerControl is runWithControl whose control is a coalition of f+1 hospitals.
func runWithLargerControl(
	t *testing.T, attack func(t *testing.T, attacker *coalition, victim *nodetest.Workstation) (isExposed bool),
) {
	runWithControl(t, "f+1 hospitals", func(t *testing.T, isControl bool) bool {
		attacker, victim := newCoalition(t, selectValue(isControl, faultLimit+1, faultLimit))
		return attack(t, attacker, victim)
	})
}

func selectValue[T any](isControl bool, control, attack T) T {
	if isControl {
		return control
	}
	return attack
}

// startUploads admits all workstations and masks their updates. It returns the roster.
func (coalition *coalition) startUploads() []byte {
	coalition.CheckIn(coalition.Workstations...)
	coalition.Mask(coalition.Workstations...)
	return coalition.Workstations[0].FetchRoster(coalition.Validators[0]).Roster
}

func (coalition *coalition) waitForClose() {
	coalition.WaitForAll("the close", func(validator *nodetest.Validator) bool {
		return validator.Node.GetStatus().Phase == protocol.PhaseRecovery
	})
}

func (coalition *coalition) sendDropoutNotices() {
	for _, validator := range coalition.Validators[:coalition.size] {
		validator.BroadcastPayload(1, protocol.PayloadDropoutNotice,
			protocol.Notice{UnixMillis: coalition.GetTime().UnixMilli()})
	}
}

// The coalition announces the close while the victim is missing, lets it be credited afterwards, and crashes the honest
// validators so that they release their shares once more.
func TestBothSecretsOfOneWorkstation(t *testing.T) {
	runWithLargerControl(t, func(t *testing.T, attacker *coalition, victim *nodetest.Workstation) bool {
		roster, dropout := attacker.startUploads(), attacker.listHonest()[0]
		credited := slices.DeleteFunc(slices.Clone(attacker.Workstations),
			func(workstation *nodetest.Workstation) bool { return workstation == dropout })
		attacker.Upload(credited[:len(credited)-1]...)
		attacker.sendDropoutNotices()
		attacker.RunFor(time.Second)
		for _, workstation := range attacker.listHonest() {
			if hasMaskKey, hasSeed := attacker.listKnownSecrets(workstation); attacker.size == faultLimit &&
				(hasMaskKey || hasSeed) {
				t.Fatalf("a secret of workstation %d is known before the close", workstation.ID)
			}
		}
		attacker.Upload(victim)
		attacker.waitForClose()
		attacker.RunFor(2 * nodetest.Latency)
		for _, validator := range attacker.Validators[attacker.size:] {
			validator.Stop()
			validator.Disk.Crash()
			validator.Start()
		}
		attacker.WaitForAll("readiness", func(validator *nodetest.Validator) bool {
			return validator.Node.GetStatus().IsReady
		})
		attacker.RequirePublished(credited...)
		for _, workstation := range attacker.listHonest() {
			if hasMaskKey, hasSeed := attacker.listKnownSecrets(workstation); attacker.size == faultLimit &&
				(hasMaskKey != (workstation == dropout) || hasSeed == hasMaskKey) {
				t.Errorf("workstation %d: the mask key is known: %t, and the seed: %t; expected the key of the "+
					"dropout and the seed of the others", workstation.ID, hasMaskKey, hasSeed)
			}
		}
		return slices.ContainsFunc(attacker.listHonest(), func(workstation *nodetest.Workstation) bool {
			return attacker.canUnmask(workstation, roster, workstation.Update.GetVector())
		})
	})
}

// The coalition's gateway certifies the victim's batch in time, but has it ordered only once the victim's mask key is
// released.
func TestLateUpdate(t *testing.T) {
	runWithControl(t, "no self mask", func(t *testing.T, isControl bool) bool {
		attacker, victim := newCoalition(t, faultLimit)
		roster, others := attacker.startUploads(), attacker.Workstations[:victim.ID]
		batch := attacker.MakeBatch(0, nil, victim)
		acknowledgements := attacker.Deliver(batch, 1, 2, 3, 4, 5, 6)
		attacker.Upload(others...)
		attacker.waitForClose()
		attacker.Certify(1, batch, acknowledgements...)
		attacker.RequirePublished(others...)
		selfMask := attacker.deriveSelfTerm(victim, roster,
			attacker.repeatDeal(victim, victim.ID).Secrets[escrow.SelfMaskSeed])
		return attacker.canUnmask(victim, roster,
			selectValue(isControl, subtractTerms(victim.Update.GetVector(), selfMask), victim.Update.GetVector()))
	})
}

// A workstation of the coalition checks in with the victim's commitments and ciphertexts, and drops out. In the control
// the ciphertexts open under its own ID, as they would if the encryption context omitted the workstation.
func TestCopiedCiphertexts(t *testing.T) {
	runWithControl(t, "ciphertexts that open for the copier", func(t *testing.T, isControl bool) bool {
		attacker, victim := newCoalition(t, faultLimit)
		copier, others := attacker.Workstations[0], attacker.Workstations[1:]
		attacker.CheckIn(others...)
		copier.Prepare(copier.Home)
		copier.SetDeal(victim.CheckIn.CheckIn.Commitments,
			selectValue(isControl, attacker.repeatDeal(victim, copier.ID).Ciphertexts, victim.CheckIn.Ciphertexts))
		copier.StartCheckIn(copier.Home)
		attacker.Mask(others...)
		roster := victim.FetchRoster(victim.Home).Roster
		attacker.Upload(others...)
		attacker.RequirePublished(others...)
		return attacker.canUnmask(victim, roster, victim.Update.GetVector())
	})
}

// The coalition controls the network and lets only its own workstations and the victim's hospital be credited, which
// satisfies the survivor count. In the control it has the workstations of f+1 hospitals, but the shares of only f.
func TestChosenDropoutsAroundAVictim(t *testing.T) {
	runWithControl(t, "the workstations of f+1 hospitals", func(t *testing.T, isControl bool) bool {
		attacker, victim := newCoalition(t, faultLimit, func(settings *membership.Settings) {
			settings.MinSurvivorFraction = 0.2
		})
		roster := attacker.startUploads()
		accomplices := attacker.Workstations[:selectValue(isControl, faultLimit+1, faultLimit)*workstationsPerHospital]
		for _, workstation := range accomplices {
			attacker.addScalar(attacker.repeatDeal(workstation, workstation.ID).Secrets[escrow.MaskKey])
		}
		victimHospital := attacker.Workstations[len(attacker.Workstations)-workstationsPerHospital:]
		// The coalition also has the key of the victim's colleague, so that only the neighbor rule stops it.
		attacker.addScalar(attacker.repeatDeal(victimHospital[0], victimHospital[0].ID).Secrets[escrow.MaskKey])
		attacker.Upload(slices.Concat(accomplices, victimHospital)...)
		attacker.WaitForResult(victim)
		return attacker.canUnmask(victim, roster, victim.Update.GetVector())
	})
}

// forgeProof returns the proof of entry in a log of its own, signed by the first signerCount validators. The signatures
// repeat until there are as many as in a quorum.
func (coalition *coalition) forgeProof(entry any, signerCount int) *auditlog.Proof {
	data, committee := auditlog.FormatEntry(entry), coalition.Committee
	var frontier auditlog.Frontier
	frontier.Append(data)
	head := auditlog.Head{Ledger: committee.Ledger, Epoch: committee.Epoch, Size: 1, Root: frontier.GetRoot()}
	var attestations []identity.Attestation
	for position := range committee.GetQuorum() {
		signer := coalition.Validators[position%signerCount]
		attestations = append(attestations, identity.Attestation{
			Signer: identity.ValidatorIndex(signer.Index), Signature: head.Sign(signer.Key),
		})
	}
	return auditlog.NewProof(data, 0, nil, head.FormatCheckpoint(committee, attestations))
}

// The coalition's gateway shows the victim a roster on which all its neighbors belong to the coalition.
func TestDifferentRosterForOneWorkstation(t *testing.T) {
	runWithControl(t, "the signatures of a quorum", func(t *testing.T, isControl bool) bool {
		attacker, victim := newCoalition(t, faultLimit)
		attacker.CheckIn(attacker.Workstations...)
		attacker.Mask(attacker.Workstations[:victim.ID]...)
		genuine := victim.FetchRoster(victim.Home)
		roster := nodetest.Decode[protocol.Roster](genuine.Roster)
		roster.Members = slices.DeleteFunc(roster.Members, func(member mask.Member) bool {
			return member.Hospital >= faultLimit && member.Workstation != victim.ID
		})
		entry, err := auditlog.ParseEntry[auditlog.Roster]([]byte(genuine.Proof.Entry), auditlog.TypeRoster)
		attacker.RequireNoError(err)
		forged := wire.Encode(roster)
		entry.RosterDigest, entry.WorkstationCount = wire.HashBytes(forged), len(roster.Members)
		var used []byte
		for _, response := range []*protocol.Response{
			{Roster: forged, Proof: genuine.Proof},
			{
				Roster: forged,
				Proof:  &auditlog.Proof{Entry: string(auditlog.FormatEntry(entry)), Text: genuine.Proof.Text},
			},
			{
				Roster: forged,
				Proof:  attacker.forgeProof(entry, selectValue(isControl, attacker.Committee.GetQuorum(), faultLimit)),
			},
			genuine,
		} {
			if used == nil && victim.Mask(response) == nil {
				used = response.Roster
			}
		}
		attacker.Upload(attacker.Workstations...)
		attacker.WaitForResult(victim)
		return attacker.canUnmask(victim, used, victim.Update.GetVector())
	})
}

// With a crafted model for all others, their updates would be zero and the aggregate would be the victim's update. So
// the exposure is that a workstation accepts a model that the ledger does not name.
func TestDifferentModelForOneWorkstation(t *testing.T) {
	runWithControl(t, "the signatures of a quorum", func(t *testing.T, isControl bool) bool {
		attacker, victim := newCoalition(t, faultLimit)
		victim.Prepare(victim.Home)
		genuine := victim.Home.Call(victim.Key, protocol.Request{Operation: protocol.GetOpening})
		opening := victim.Opening.Opening
		opening.Model = wire.HashBytes([]byte("crafted model"))
		entry, err := auditlog.ParseEntry[auditlog.RoundOpen]([]byte(genuine.Proof.Entry), auditlog.TypeRoundOpen)
		attacker.RequireNoError(err)
		entry.ModelDigest, entry.OpeningDigest = opening.Model, wire.HashBytes(wire.Encode(opening))
		return slices.ContainsFunc([]*auditlog.Proof{
			genuine.Proof,
			{Entry: string(auditlog.FormatEntry(entry)), Text: genuine.Proof.Text},
			attacker.forgeProof(entry, selectValue(isControl, attacker.Committee.GetQuorum(), faultLimit)),
		}, func(proof *auditlog.Proof) bool {
			_, err := victim.Trust.VerifyOpening(&protocol.Response{Opening: wire.Encode(opening), Proof: proof}, 1)
			return err == nil
		})
	})
}

// The coalition's gateway loses the victim's upload, so that its trainer submits again, before and after a restart.
func TestSecondUpdateUnderTheSameMasks(t *testing.T) { runSecondUpdate(t) }

// With two mask layers, the victim keeps its secrets after masking.
func TestSecondUpdateUnderTheSameTwoLayers(t *testing.T) {
	runSecondUpdate(t, nodetest.InvestigateEveryRound)
}

func runSecondUpdate(t *testing.T, adjustments ...func(*membership.Settings)) {
	runWithControl(t, "secrets that survive a restart", func(t *testing.T, isControl bool) bool {
		attacker, victim := newCoalition(t, faultLimit, adjustments...)
		attacker.startUploads()
		response, first, firstPlaintext := victim.FetchRoster(victim.Home), victim.Update.GetVector(), victim.Plaintext
		attacker.RunFor(time.Second)
		err := victim.Mask(response)
		if errors.Is(err, submission.ErrAlreadyMasked) {
			victim.Participation, err = submission.NewParticipation(victim.Trust, victim.Key, victim.Opening,
				victim.Enrollment)
			attacker.RequireNoError(err)
			_, err = victim.Participation.MakeCheckIn(selectValue[io.Reader](isControl, victim.NewSecretSource(),
				rand.NewChaCha8([32]byte{})), nodetest.SampleCount)
			attacker.RequireNoError(err)
			err = victim.Mask(response)
		}
		if errors.Is(err, submission.ErrNotOnRoster) {
			return false
		}
		attacker.RequireNoError(err)
		difference, expected := slices.Clone(victim.Update.GetVector()), reducePlaintext(victim.Plaintext)
		field.SubtractVector(difference, first)
		field.SubtractVector(expected, reducePlaintext(firstPlaintext))
		return hasCommonCoordinate(difference, expected)
	})
}

// Only the victim is credited. The coalition sends notices, shares and votes as if the round went on, and keeps
// listening after the abort.
func TestSharesInAnAbortedRound(t *testing.T) {
	runWithLargerControl(t, func(t *testing.T, attacker *coalition, victim *nodetest.Workstation) bool {
		roster := attacker.startUploads()
		attacker.Upload(victim)
		attacker.sendDropoutNotices()
		for _, validator := range attacker.Validators[:attacker.size] {
			validator.BroadcastPayload(1, protocol.PayloadRecovery,
				protocol.Recovery{Shares: make([]byte, 32*len(attacker.Workstations))})
			validator.BroadcastPayload(1, protocol.PayloadResult, protocol.Result{})
		}
		if result := attacker.WaitForResult(victim); result.Outcome != auditlog.OutcomeAborted ||
			result.ContributionCount != 1 {
			t.Errorf("result is %+v, expected an abort with 1 contribution", result)
		}
		attacker.RunFor(nodetest.PhaseTimeout)
		for _, workstation := range attacker.listHonest() {
			if hasMaskKey, hasSeed := attacker.listKnownSecrets(workstation); attacker.size == faultLimit &&
				(hasMaskKey || hasSeed) {
				t.Errorf("a secret of workstation %d is known after the abort", workstation.ID)
			}
		}
		return attacker.canUnmask(victim, roster, victim.Update.GetVector())
	})
}
