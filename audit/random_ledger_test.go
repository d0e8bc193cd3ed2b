package audit

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"filippo.io/edwards25519"

	"tavora.example/fedledger/internal/auditlog"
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

const payloadKindsPerVersion = 32

// basePoint is each commitment of a check-in. It stands for the cofactor, which is therefore each secret.
var (
	basePoint = edwards25519.NewGeneratorPoint().Bytes()
	cofactor  = escrow.Scalar{8}
)

// randomLedger executes a seeded history on the ledger's state machine. An honest quorum drives the rounds, and the
// hospitals sign arbitrary actions in each phase. Only what the auditor verifies has real signatures.
type randomLedger struct {
	*round.State
	// earlier executes a round of protocol 5 and writes its log, but exposes no state. State then only follows it.
	earlier *round.State
	t       *testing.T
	random  *rand.Rand
	log     *testLog
	// keyNames holds the argument of deriveKey for each key.
	keyNames   map[identity.PublicKey]string
	manifests  map[wire.Digest]*model.Manifest
	files      map[wire.Digest][]byte
	firstModel []byte
	unixMillis int64
	// weightFactors holds this history's factor for each case of each choice, so that histories differ in kind.
	weightFactors map[string][]int
	// counter makes nonces, keys and names unique.
	counter int
	// signedActions holds all submitted actions, and seenModels all that were ever retained.
	signedActions []signedAction
	seenModels    []modelKey
	// snapshots holds that of each round, by the index of its opening.
	snapshots map[int]*round.Snapshot
	// samples holds the credit of the ended rounds by hospital, and roundSamples that of the open round.
	samples, roundSamples map[string]uint64
}

type signedAction struct {
	hospital string
	action   governance.Action
}

func newRandomLedger(t *testing.T, seed uint64) *randomLedger {
	ledger := &randomLedger{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), keyNames: map[identity.PublicKey]string{},
		manifests: map[wire.Digest]*model.Manifest{}, samples: map[string]uint64{}, roundSamples: map[string]uint64{},
		unixMillis: testStartTime.UnixMilli(), weightFactors: map[string][]int{}, files: map[wire.Digest][]byte{},
		snapshots: map[int]*round.Snapshot{},
	}
	genesis := ledger.drawGenesis()
	snapshot, entry := round.NewGenesisSnapshot(genesis)
	ledger.log = &testLog{
		genesis: &Genesis{parsed: genesis}, entries: [][]byte{entry}, domain: snapshot.Domain, signerEpoch: 1,
	}
	ledger.openRound(snapshot)
	return ledger
}

func (ledger *randomLedger) drawGenesis() *membership.Genesis {
	change := ledger.drawModelChange()
	ledger.firstModel = ledger.files[change.Model]
	members := membership.Membership{Study: membership.NewStudy(change.Manifest)}
	members.Settings.RoundPeriod = 0
	members.Settings.InvestigationInterval = 2
	members.Settings.RetainedRounds = 2
	validatorCount := drawElement(ledger, 4, 5, 7, 7)
	for index := range validatorCount + ledger.random.IntN(3) {
		hospital := ledger.newHospital(getHospitalName(index), getHospitalName(index), index >= validatorCount)
		members.Hospitals = append(members.Hospitals, hospital)
		for offset := range ledger.drawCase("workstations", 2, 2, 3) {
			name := fmt.Sprint(hospital.Name, "-", offset)
			members.Workstations = append(members.Workstations, membership.Workstation{
				Name: name, Hospital: hospital.Name, Key: ledger.registerKey(name), MaxSampleCount: testSampleCount,
			})
		}
	}
	if values := ledger.drawPolicyValues(&members); values["privacy"] != "" && ledger.drawChance(40) {
		edited := members
		if edited.Settings.Update(values) == nil && edited.Validate() == nil && edited.CheckCohort() == nil {
			members = edited
		}
	}
	return &membership.Genesis{Charter: membership.Charter{
		Version: drawElement(ledger, firstPolicyProtocol, membership.GenesisVersion), Model: change.Model,
		Membership:        members,
		FoundedUnixMillis: ledger.unixMillis,
	}}
}

func (ledger *randomLedger) registerKey(name string) identity.PublicKey {
	key := deriveKey(name).GetPublicKey()
	ledger.keyNames[key] = name
	return key
}

func (ledger *randomLedger) getPrivateKey(key identity.PublicKey) *identity.PrivateKey {
	return deriveKey(ledger.keyNames[key])
}

func (ledger *randomLedger) newHospital(name, keyName string, isMember bool) membership.Hospital {
	hospital := membership.Hospital{
		Name: name, Address: name + ":1", Key: ledger.registerKey(keyName), IsMember: isMember, Quota: 3,
		SampleQuota: 3 * testSampleCount,
	}
	if !isMember {
		hospital.ShareKey = escrow.DeriveShareKey(wire.HashBytes([]byte(keyName))).GetPublicKey()
	}
	return hospital
}

// openRound continues from a decoded copy of snapshot, as a restarted validator does.
func (ledger *randomLedger) openRound(snapshot *round.Snapshot) {
	decoded, err := round.DecodeSnapshot(wire.Encode(snapshot))
	requireSuccess(ledger.t, err)
	state, entry := round.Open(drawElement(ledger, snapshot, decoded))
	ledger.earlier = nil
	if state.IsMigrating() {
		ledger.earlier = state
		follower := *snapshot
		follower.Version = round.SnapshotVersion
		state, _ = round.Open(&follower)
		state.Context = ledger.earlier.Context
		state.Governance.UseProtocol5Rules()
	}
	ledger.State = state
	log := ledger.log
	ledger.snapshots[len(log.entries)] = snapshot
	log.entries = append(log.entries, entry)
	if snapshot.StartsEpoch() {
		log.proveEpoch(int64(len(log.entries) - 2))
	}
	log.signerEpoch = snapshot.Domain.Epoch
	log.signers = nil
	for _, key := range state.Committee.Keys {
		log.signers = append(log.signers, ledger.keyNames[key])
	}
	for _, view := range snapshot.ListStudies() {
		id := view.Membership.GetID()
		for _, retained := range snapshot.ListStudyModels(id) {
			if key := (modelKey{id, retained.Round, retained.Digest, retained.Manifest}); !slices.Contains(
				ledger.seenModels, key) {
				ledger.seenModels = append(ledger.seenModels, key)
			}
		}
	}
	state.ListArtifacts()
}

func (ledger *randomLedger) newPayload(author int, kind protocol.PayloadKind, body any) *protocol.Payload {
	return &protocol.Payload{
		Author: identity.ValidatorIndex(author), Epoch: ledger.Domain.Epoch, Round: ledger.Domain.Round, Kind: kind,
		Body: wire.Encode(body),
	}
}

func (ledger *randomLedger) executeBlock(payloads ...*protocol.Payload) {
	block := &protocol.FinalizedBlock{Height: ledger.Height + 1, Payloads: payloads}
	entries, next := ledger.ExecuteBlock(block)
	if ledger.earlier != nil {
		for _, payload := range payloads {
			for payload.Kind != protocol.PayloadUpgrade && payload.Kind.GetVersion() > ledger.Snapshot.Version {
				payload.Kind -= payloadKindsPerVersion
			}
		}
		entries, next = ledger.earlier.ExecuteBlock(block)
	}
	for _, entry := range entries {
		if len(entry) > auditlog.MaxEntryBytes {
			ledger.t.Fatalf("an entry has %d bytes, expected at most %d", len(entry), auditlog.MaxEntryBytes)
		}
	}
	ledger.log.entries = append(ledger.log.entries, entries...)
	if next == nil {
		return
	}
	state := cmp.Or(ledger.earlier, ledger.State)
	opened, err := round.DecodeSnapshotParts(state.EncodedSnapshot.Parts)
	if err != nil || !bytes.Equal(wire.Encode(state.Snapshot), wire.Encode(opened)) {
		ledger.t.Fatalf("round %d has modified its own snapshot (error: %v)", ledger.Domain.Round, err)
	}
	for hospital, count := range ledger.roundSamples {
		ledger.samples[hospital] += count
	}
	clear(ledger.roundSamples)
	ledger.openRound(next)
}

func (ledger *randomLedger) executeQuorum(kind protocol.PayloadKind, body any) {
	var payloads []*protocol.Payload
	for author := range ledger.Committee.GetQuorum() {
		payloads = append(payloads, ledger.newPayload(author, kind, body))
	}
	ledger.executeBlock(payloads...)
}

func (ledger *randomLedger) sendNotices(kind protocol.PayloadKind) {
	ledger.executeQuorum(kind, protocol.Notice{UnixMillis: ledger.unixMillis})
}

// submitAction orders action whatever its dry run says, and requires that this predicts the outcome.
func (ledger *randomLedger) submitAction(hospital int, action governance.Action) governance.Outcome {
	index := identity.HospitalIndex(hospital)
	name := ledger.Membership.Hospitals[hospital].Name
	ledger.signedActions = append(ledger.signedActions, signedAction{name, action})
	ledger.counter++
	submission := governance.Submission{
		Index: ledger.Governance.GetActionCount(index), Nonce: wire.HashBytes(wire.Encode(ledger.counter)),
		Action: action,
	}
	checkError := ledger.Governance.CheckAction(index, &action)
	if action.Validate() != nil {
		return governance.Outcome{}
	}
	ledger.executeBlock(ledger.newPayload(hospital, protocol.PayloadGovernance, submission))
	outcome, isFound := ledger.Governance.FindOutcome(index, submission.Nonce)
	if isFound && (checkError == nil) != (outcome.Refusal == "") {
		ledger.t.Fatalf("the outcome of %+v is %+v, but CheckAction has returned %v", action, outcome, checkError)
	}
	ledger.GetOverview(name, ledger.drawStudyID(), ledger.drawProposalID())
	return outcome
}

// advancePhase ends the current phase of the round.
func (ledger *randomLedger) advancePhase() {
	ledger.unixMillis += drawElement(ledger, time.Second, time.Second, time.Minute, time.Hour).Milliseconds()
	if ledger.drawChance(2) {
		ledger.unixMillis += drawElement(ledger, 8*24*time.Hour, 8*24*time.Hour, -time.Hour).Milliseconds()
	}
	switch {
	case ledger.drawChance(5):
		// A single validator may send any notice.
		kind := drawElement(ledger, protocol.PayloadFailureNotice, protocol.PayloadIdleNotice,
			protocol.PayloadEarlyNotice)
		ledger.executeBlock(ledger.newPayload(len(ledger.Committee.Keys)-1, kind,
			protocol.Notice{AwaitedStudies: []membership.StudyID{ledger.drawStudyID()}}))
	case ledger.Investigation.IsOpen():
		ledger.endInvestigation()
	case ledger.Snapshot.IsHalted, ledger.Phase == protocol.PhaseCheckIn && ledger.drawChance(15):
		ledger.sendNotices(protocol.PayloadIdleNotice)
	case ledger.Phase == protocol.PhaseCheckIn && len(ledger.CheckIns) > 0:
		ledger.sendNotices(protocol.PayloadRosterNotice)
	case ledger.Phase == protocol.PhaseCheckIn:
		ledger.checkInWorkstations()
	case ledger.drawChance(6):
		ledger.sendNotices(protocol.PayloadFailureNotice)
	case ledger.Phase == protocol.PhaseSubmit:
		ledger.closeUploads()
	default:
		ledger.voteForResult()
	}
}

func (ledger *randomLedger) finishRound() {
	for number := ledger.Domain.Round; ledger.Domain.Round == number; {
		ledger.advancePhase()
	}
}

func (ledger *randomLedger) checkInWorkstations() {
	acknowledgements := slices.Repeat([]protocol.Acknowledgement{{Accepted: protocol.Bitmap{1}}},
		ledger.Committee.GetQuorum())
	absencePercent := drawElement(ledger, 0, 0, 0, 20)
	for id, workstation := range ledger.Membership.Workstations {
		hospital := ledger.Directory.GetEligibleHospital(uint32(id))
		if hospital < 0 || ledger.drawChance(absencePercent) {
			continue
		}
		checkIn := protocol.CheckIn{
			Workstation: uint32(id), SampleCount: 1 + ledger.random.Uint32N(workstation.MaxSampleCount),
			Commitments: bytes.Repeat(basePoint, ledger.Scheme.GetCommitmentsLength()/len(basePoint)),
		}
		group := protocol.CheckInGroup{
			Hospital: identity.HospitalIndex(hospital), CheckIns: []protocol.CheckIn{checkIn},
		}
		ledger.executeBlock(ledger.newPayload(0, protocol.PayloadCheckIns,
			protocol.CheckInCertificate{Group: group, Acknowledgements: acknowledgements}))
	}
	if len(ledger.CheckIns) == 0 {
		ledger.sendNotices(protocol.PayloadRosterNotice)
	}
}

func (ledger *randomLedger) closeUploads() {
	dropoutPercent := drawElement(ledger, 0, 0, 0, 20)
	isClipped := ledger.Study.Settings.HasAdaptiveLimits() && ledger.drawChance(20)
	for _, member := range ledger.Roster.Members {
		if _, isCredited := ledger.FindCredit(member.Workstation); !isCredited && !ledger.drawChance(dropoutPercent) {
			ledger.creditWorkstation(member.Hospital, member.Workstation, isClipped)
		}
	}
	if ledger.drawChance(80) {
		ledger.sendNotices(protocol.PayloadDropoutNotice)
	}
}

func (ledger *randomLedger) creditWorkstation(hospital identity.HospitalIndex, id uint32, isClipped bool) {
	manifest := protocol.BatchManifest{
		Commitment: protocol.BatchCommitment{
			Gateway: hospital.GetGateway(), Hospital: hospital, Members: []protocol.BatchMember{{Workstation: id}},
		},
		Countersignatures: make([]protocol.Countersignature, 1),
	}
	if head := ledger.GetHead(hospital.GetGateway(), hospital); head != nil {
		manifest.Commitment.Parent = head.Digest
	}
	if ledger.Study.Settings.HasAdaptiveLimits() && ledger.drawChance(90) {
		manifest.NormLevels = ledger.Study.Manifest.BuildNormLevels(func(int) model.NormLevel {
			return model.UnitNormLevel + drawElement[model.NormLevel](ledger, 0, 8, 16) - 8
		})
	}
	if isClipped {
		manifest.ClippedMembers = protocol.Bitmap{1}
	}
	if ledger.Roster.HasTwoLayers() {
		roster := ledger.Roster
		position, _ := roster.FindPosition(id)
		member := roster.NewLayerMember(roster.Graph, position, ledger.Layout, roster.GetMemberBudget(position))
		manifest.Layers = &layerproof.Summary{
			Statements: []layerproof.Statement{{MemberDigest: member.ComputeDigest()}},
		}
	}
	workstation := &ledger.Membership.Workstations[id]
	sampleCount := ledger.CheckIns[id].SampleCount
	digest := protocol.ComputeEntryDigest(ledger.Domain, &auditlog.Contribution{
		SampleCount: sampleCount, Study: ledger.Study.GetID(), IsClipped: isClipped,
		BatchBinding: manifest.ComputeBinding(ledger.Domain, manifest.Commitment.ComputeChallenge(ledger.Domain), 0),
	})
	manifest.Countersignatures[0].Signature = ledger.getPrivateKey(workstation.Key).Sign(digest)
	ledger.executeBlock(ledger.newPayload(0, protocol.PayloadBatch, protocol.BatchCertificate{Manifest: manifest}))
	if _, isCredited := ledger.FindCredit(id); isCredited {
		ledger.roundSamples[workstation.Hospital] += uint64(sampleCount)
	}
}

// voteForResult sometimes skips the round, or applies a step that is too small to change the model's digest.
func (ledger *randomLedger) voteForResult() {
	result := protocol.Result{
		Aggregate: ledger.Domain.Hash("test-aggregate"), Model: ledger.StudyState.Model,
		Seed: ledger.Domain.Hash("test-seed"), IsModelApplied: !ledger.drawChance(8),
	}
	if !result.IsModelApplied {
		result.AggregateNorm = ledger.GetClosure().Budget + 1
	} else if !ledger.drawChance(15) {
		result.Model = ledger.Domain.Hash("test-model")
	}
	ledger.executeQuorum(protocol.PayloadResult, result)
}

// endInvestigation can convict any member, because each has signed a zero commitment, which is false.
func (ledger *randomLedger) endInvestigation() {
	findings := protocol.Findings{AreSharesLost: ledger.drawChance(20)}
	for index := range ledger.Committee.Keys {
		part := protocol.PartFindings{Index: index}
		if start, end := ledger.Investigation.GetPartRange(index); start < end && ledger.drawChance(4) {
			part.Faults = []protocol.Fault{{MemberIndex: start, MaskKey: cofactor, SelfMaskSeed: cofactor}}
		}
		if index > 0 || !findings.AreSharesLost {
			findings.Parts = append(findings.Parts, part)
		}
	}
	ledger.executeQuorum(protocol.PayloadFindings, findings)
}

func (ledger *randomLedger) drawChance(percent int) bool { return ledger.random.IntN(100) < percent }

// drawCase returns an index into weights. Each history scales them once for each choice, so that some cases dominate.
func (ledger *randomLedger) drawCase(choice string, weights ...int) int {
	if ledger.weightFactors[choice] == nil {
		for range weights {
			ledger.weightFactors[choice] = append(ledger.weightFactors[choice], drawElement(ledger, 1, 8, 8, 8, 32))
		}
	}
	var cumulativeWeights []int
	total := 0
	for index, weight := range weights {
		total += weight * ledger.weightFactors[choice][index]
		cumulativeWeights = append(cumulativeWeights, total)
	}
	index, _ := slices.BinarySearch(cumulativeWeights, 1+ledger.random.IntN(total))
	return index
}

// drawElement returns the zero value if there is no element.
func drawElement[T any](ledger *randomLedger, elements ...T) (element T) {
	if len(elements) == 0 {
		return element
	}
	return elements[ledger.random.IntN(len(elements))]
}

func drawSubset[T any](ledger *randomLedger, elements []T, percent int) []T {
	return slices.DeleteFunc(slices.Clone(elements), func(T) bool { return !ledger.drawChance(percent) })
}
