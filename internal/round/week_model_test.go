package round_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/secagg/layerproof"
	"tavora.example/fedledger/internal/wire"
)

// This file drives the real state machine through a week from Monday 07:00. Availability and the attackers are modeled,
// and so are the results of all cryptography.
const (
	weekHospitalCount = 60
	roundsPerHour     = 6
	roundsPerDay      = 24 * roundsPerHour
	roundsPerWeek     = 7 * roundsPerDay
	fridayEvening     = 4*roundsPerDay + 10*roundsPerHour
)

type weekScenario struct {
	hospitalSize int
	// The first attackerCount hospitals take turns to send garbage from fridayEvening on. The first absentCount never
	// check in.
	attackerCount, absentCount int
	minSurvivorFraction        float64
}

type weekWorkstation struct {
	// shutdownTimes holds the time in rounds at which it is switched off on each weekday, or is nil if it stays on.
	shutdownTimes []float64
	// returnTime is the end of its reimaging or revocation, after which it is enrolled with a new key, or 0.
	returnTime int
}

func (workstation *weekWorkstation) isRunning(time float64) bool {
	day := min(4, int(time)/roundsPerDay)
	return workstation.returnTime == 0 && (workstation.shutdownTimes == nil || time < workstation.shutdownTimes[day])
}

type weekCounts struct {
	credited, lostCredits, aborted, needlessAborts, skipped, guilty, wrongSuspensions, newKeys int
}

type week struct {
	weekScenario
	*round.State
	random       *rand.Rand
	workstations []weekWorkstation
	counts       weekCounts
	// falseLayer is the layer in which source hid garbage in the previous round. source is -1 if there was none.
	source, falseLayer int
	next               *round.Snapshot
}

func newWeek(scenario weekScenario, seed uint64) *week {
	created := &week{weekScenario: scenario, random: rand.New(rand.NewPCG(seed, 1)), source: -1}
	manifest, _ := model.NewFlatModel(5)
	genesis := &membership.Genesis{}
	genesis.Version = membership.GenesisVersion
	members := &genesis.Membership
	*members = membership.Membership{Study: membership.NewStudy(manifest)}
	members.Settings.MinSurvivorFraction = scenario.minSurvivorFraction
	for hospital := range weekHospitalCount {
		name := fmt.Sprint("hospital-", hospital)
		members.Hospitals = append(members.Hospitals, membership.Hospital{
			Name: name, Address: name + ":1", Key: created.drawKey(), Quota: scenario.hospitalSize,
			ShareKey: escrow.DeriveShareKey(created.drawDigest()).GetPublicKey(),
		})
		for range scenario.hospitalSize {
			members.Workstations = append(members.Workstations, membership.Workstation{
				Name: fmt.Sprint("w", len(members.Workstations)), Hospital: name,
				Key: created.drawKey(), MaxSampleCount: 1,
			})
			var workstation weekWorkstation
			// 60% of the honest workstations are switched off between 17:00 and 23:00, and for the weekend.
			if hospital >= scenario.attackerCount && created.random.Float64() < 0.6 {
				for day := range 5 {
					hour := float64(24*day+10) + 6*created.random.Float64()
					workstation.shutdownTimes = append(workstation.shutdownTimes, hour*roundsPerHour)
				}
			}
			created.workstations = append(created.workstations, workstation)
		}
	}
	created.next, _ = round.NewGenesisSnapshot(genesis)
	return created
}

func (week *week) drawDigest() wire.Digest {
	return wire.HashBytes(fmt.Append(nil, week.random.Uint64()))
}

func (week *week) drawKey() identity.PublicKey {
	return identity.NewKeyFromSeed(week.drawDigest()).GetPublicKey()
}

// executePayloads orders body once for each author in [firstAuthor, endAuthor).
func (week *week) executePayloads(firstAuthor, endAuthor int, kind protocol.PayloadKind, body any) {
	block := &protocol.FinalizedBlock{Height: week.Height + 1}
	encoded := wire.Encode(body)
	for author := firstAuthor; author < endAuthor; author++ {
		block.Payloads = append(block.Payloads, &protocol.Payload{
			Epoch: 1, Round: week.Domain.Round, Author: identity.ValidatorIndex(author), Kind: kind, Body: encoded,
		})
	}
	if week.Result == nil {
		_, week.next = week.ExecuteBlock(block)
	}
}

func (week *week) executeHonestQuorum(kind protocol.PayloadKind, body any) {
	week.executePayloads(weekHospitalCount-week.Committee.GetQuorum(), weekHospitalCount, kind, body)
}

func (week *week) runRound(time int) {
	week.State, _ = round.Open(week.next)
	week.voteOnFindings()
	// A workstation checks in at the start of the round, and uploads in its middle.
	checkedIn := week.listRunning(float64(time))
	uploaded := week.listRunning(float64(time) + 0.5)
	week.changeEnrollments(time)
	for hospital, ids := range checkedIn {
		week.checkIn(hospital, ids)
	}
	week.executeHonestQuorum(protocol.PayloadRosterNotice, protocol.Notice{})
	for hospital, ids := range uploaded {
		week.upload(hospital, ids)
	}
	week.executeHonestQuorum(protocol.PayloadDropoutNotice, protocol.Notice{})
	week.voteOnResult(time)
	week.countOutcome(uploaded)
}

// listRunning returns, by hospital, the workstations that run at time, without those of convicted attackers.
func (week *week) listRunning(time float64) [][]uint32 {
	running := make([][]uint32, weekHospitalCount)
	for id := max(week.absentCount, week.counts.guilty) * week.hospitalSize; id < len(week.workstations); id++ {
		if week.workstations[id].isRunning(time) {
			running[id/week.hospitalSize] = append(running[id/week.hospitalSize], uint32(id))
		}
	}
	return running
}

// changeEnrollments reimages or revokes an honest workstation about every two hours, right after its upload.
func (week *week) changeEnrollments(time int) {
	submitAction := func(id int, action governance.Action) {
		hospital := id / week.hospitalSize
		index := week.Governance.GetActionCount(identity.HospitalIndex(hospital))
		submission := governance.Submission{Index: index, Nonce: week.drawDigest(), Action: action}
		week.executePayloads(hospital, hospital+1, protocol.PayloadGovernance, submission)
		outcome, _ := week.Governance.FindOutcome(identity.HospitalIndex(hospital), submission.Nonce)
		if outcome.Refusal != "" {
			panic(outcome.Refusal)
		}
	}
	for id := week.attackerCount * week.hospitalSize; id < len(week.workstations); id++ {
		workstation := &week.workstations[id]
		name := week.Membership.Workstations[id].Name
		switch {
		case workstation.returnTime > 0 && workstation.returnTime <= time:
			workstation.returnTime = 0
			week.counts.newKeys++
			enrollment := governance.Enrollment{Name: name, Key: week.drawKey(), MaxSampleCount: 1}
			submitAction(id, governance.Action{Enroll: []governance.Enrollment{enrollment}})
		case workstation.returnTime == 0 && week.random.IntN(2*roundsPerHour*len(week.workstations)) == 0:
			workstation.returnTime = time + 4*roundsPerHour
			if week.random.IntN(2) == 0 {
				submitAction(id, governance.Action{Revoke: []string{name}})
			}
		}
	}
}

func (week *week) checkIn(hospital int, ids []uint32) {
	certificate := protocol.CheckInCertificate{Group: protocol.CheckInGroup{Hospital: identity.HospitalIndex(hospital)}}
	accepted := protocol.NewBitmap(len(ids))
	commitments := make([]byte, week.Scheme.GetCommitmentsLength())
	for index, id := range ids {
		accepted.Set(index)
		checkIn := protocol.CheckIn{Workstation: id, SampleCount: 1, Commitments: commitments}
		certificate.Group.CheckIns = append(certificate.Group.CheckIns, checkIn)
	}
	acknowledgement := []protocol.Acknowledgement{{Accepted: accepted}}
	certificate.Acknowledgements = slices.Repeat(acknowledgement, week.Committee.GetQuorum())
	week.executePayloads(hospital, hospital+1, protocol.PayloadCheckIns, certificate)
}

func (week *week) upload(hospital int, ids []uint32) {
	manifest := protocol.BatchManifest{Commitment: protocol.BatchCommitment{
		Gateway: identity.GatewayIndex(hospital), Hospital: identity.HospitalIndex(hospital),
	}}
	for _, id := range ids {
		// Validators acknowledge only members of the roster.
		if week.CheckIns[id] != nil {
			manifest.Commitment.Members = append(manifest.Commitment.Members, protocol.BatchMember{Workstation: id})
		}
	}
	count := len(manifest.Commitment.Members)
	manifest.Countersignatures = make([]protocol.Countersignature, count)
	if week.Scheme.MaskLayerCount > 1 {
		manifest.Layers = &layerproof.Summary{Statements: make([]layerproof.Statement, count)}
	}
	if count > 0 {
		week.executePayloads(hospital, hospital+1, protocol.PayloadBatch, protocol.BatchCertificate{Manifest: manifest})
	}
}

// voteOnResult lets one attacker falsify one layer, which voids the most rounds for each conviction.
func (week *week) voteOnResult(time int) {
	week.source = -1
	closure := week.GetClosure()
	if closure == nil {
		return
	}
	norm := closure.Budget
	if time >= fridayEvening && week.counts.guilty < week.attackerCount {
		week.source = week.counts.guilty * week.hospitalSize
		week.falseLayer = week.random.IntN(2)
		norm = math.MaxUint32
	}
	isApplied := model.NewNormTest(norm, closure.Budget, week.Roster.MaskLayerCount).IsPassed
	result := protocol.Result{Seed: week.drawDigest(), AggregateNorm: norm, IsModelApplied: isApplied}
	week.executeHonestQuorum(protocol.PayloadResult, result)
}

// voteOnFindings lets the attackers' validators vote first, and accuse an honest workstation in each part.
func (week *week) voteOnFindings() {
	current := week.Investigation
	if current == nil {
		return
	}
	var honest, forged protocol.Findings
	for partIndex := range weekHospitalCount {
		accusation := []protocol.Fault{{MemberIndex: len(current.Members) - 1}}
		forged.Parts = append(forged.Parts, protocol.PartFindings{Index: partIndex, Faults: accusation})
		part := protocol.PartFindings{Index: partIndex}
		for index, end := current.GetPartRange(partIndex); index < end; index++ {
			id := current.Roster.Members[current.Members[index].Position].Workstation
			if int(id) == week.source && current.Layer == week.falseLayer {
				part.Faults = []protocol.Fault{{MemberIndex: index}}
			}
		}
		honest.Parts = append(honest.Parts, part)
	}
	week.executePayloads(0, week.attackerCount, protocol.PayloadFindings, forged)
	week.executeHonestQuorum(protocol.PayloadFindings, honest)
	week.counts.guilty += len(current.GuiltyHospitals)
}

func (week *week) countOutcome(uploaded [][]uint32) {
	var uploadCounts []int
	for hospital, ids := range uploaded {
		uploadCounts = append(uploadCounts, len(ids))
		isConvictedAttacker := hospital < min(week.counts.guilty, week.attackerCount)
		if week.next.Membership.Hospitals[hospital].IsSuspended != isConvictedAttacker {
			week.counts.wrongSuspensions++
		}
	}
	survivorCount := membership.SumWithoutLargest(uploadCounts, identity.GetFaultLimit(weekHospitalCount))
	hasEnough := survivorCount >= week.Directory.ComputeMinSurvivorCount()
	week.counts.credited += week.CountCredits()
	if hasEnough {
		week.counts.lostCredits += len(slices.Concat(uploaded...)) - week.CountCredits()
	}
	switch {
	case week.Result.IsSkipped():
		week.counts.skipped++
	case week.Result.IsModelApplied:
	case hasEnough:
		week.counts.needlessAborts++
	default:
		week.counts.aborted++
	}
}
