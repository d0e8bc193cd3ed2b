package round_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/model/safetensors"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/wire"
)

type failer interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

type values = map[string]string

// studyLedger executes many rounds without cryptography. Hospital INDEX is "hINDEX", and its workstations are
// "hINDEX-0" and so on. Study 0 is paused.
type studyLedger struct {
	t failer
	*round.State
	keys map[string]*identity.PrivateKey
	// budgetReports accompany the check-ins, by workstation ID.
	budgetReports map[uint32]*protocol.BudgetReport
	unixMillis    int64
	nonceCount    int
	entries       [][]byte
	// result is that of the last round that has ended.
	result *auditlog.RoundResult
	// reportLevels, if not nil, returns what a gateway states in a batch.
	reportLevels func(gateway int) model.NormLevels
	// skipsChecks leaves out the checks of each snapshot.
	skipsChecks bool
}

func formatHospital(index int) string { return fmt.Sprint("h", index) }

func listHospitals(indexes ...int) (names []string) {
	for _, index := range indexes {
		names = append(names, formatHospital(index))
	}
	return names
}

func deriveKey(name string) *identity.PrivateKey {
	return identity.NewKeyFromSeed(wire.HashBytes([]byte(name)))
}

func newStudyLedger(t failer, validatorCount, memberCount, workstationsPerHospital int) *studyLedger {
	manifest, file := model.NewFlatModel(8)
	members := membership.Membership{Study: membership.NewStudy(manifest)}
	members.IsPaused = true
	members.Settings.RoundPeriod = 0
	ledger := &studyLedger{t: t, keys: map[string]*identity.PrivateKey{}}
	for index := range validatorCount + memberCount {
		name := formatHospital(index)
		ledger.keys[name] = deriveKey(name)
		hospital := membership.Hospital{
			Name: name, Address: name + ":1", Key: ledger.keys[name].GetPublicKey(), IsMember: index >= validatorCount,
			Quota: workstationsPerHospital + 1, SampleQuota: 1 << 30,
		}
		if !hospital.IsMember {
			hospital.ShareKey = escrow.DeriveShareKey(wire.HashBytes([]byte(name))).GetPublicKey()
		}
		members.Hospitals = append(members.Hospitals, hospital)
		for offset := range workstationsPerHospital {
			workstation := fmt.Sprint(name, "-", offset)
			members.Workstations = append(members.Workstations, membership.Workstation{
				Name: workstation, Hospital: name, Key: deriveKey(workstation).GetPublicKey(), MaxSampleCount: 10_000,
			})
		}
	}
	snapshot, _ := round.NewGenesisSnapshot(&membership.Genesis{Charter: membership.Charter{
		Version: membership.GenesisVersion, Model: wire.HashBytes(file), Membership: members,
	}})
	ledger.openRound(snapshot)
	return ledger
}

// openRound continues from a decoded copy of snapshot in every other round, as a restarted validator does.
func (ledger *studyLedger) openRound(snapshot *round.Snapshot) {
	ledger.t.Helper()
	if !ledger.skipsChecks {
		decoded := ledger.checkSnapshot(snapshot)
		if snapshot.Domain.Round%2 == 0 {
			snapshot = decoded
		}
	}
	state, entry := round.Open(snapshot)
	ledger.State = state
	ledger.entries = append(ledger.entries, entry)
}

func (ledger *studyLedger) checkSnapshot(snapshot *round.Snapshot) (decoded *round.Snapshot) {
	ledger.t.Helper()
	decoded, err := round.DecodeSnapshot(wire.Encode(snapshot))
	if err != nil || !bytes.Equal(encodeDeeply(decoded), encodeDeeply(snapshot)) {
		ledger.t.Fatalf("the snapshot differs from its encoding (error: %v)", err)
	}
	for _, view := range snapshot.ListStudies() {
		task := snapshot.EncodeTask(view.Membership.GetID())
		if task != nil && wire.HashBytes(task) != view.Task.Digest {
			ledger.t.Fatalf("the task of study %d differs from the logged one", view.Membership.GetID())
		}
	}
	return decoded
}

// encodeDeeply ignores the stored encodings of the studies, which would hide a modification.
func encodeDeeply(snapshot *round.Snapshot) []byte {
	parts := []any{snapshot}
	for index, study := range snapshot.Membership.Studies {
		parts = append(parts, study.Get(), snapshot.StudyStates[index].Get())
	}
	return wire.Encode(parts)
}

func (ledger *studyLedger) newPayload(author int, kind protocol.PayloadKind, body any) *protocol.Payload {
	payload := newPayload(author, kind, body)
	payload.Epoch = ledger.Domain.Epoch
	payload.Round = ledger.Domain.Round
	return payload
}

func (ledger *studyLedger) execute(payloads ...*protocol.Payload) {
	ledger.t.Helper()
	entries, next := ledger.ExecuteBlock(&protocol.FinalizedBlock{Height: ledger.Height + 1, Payloads: payloads})
	for _, entry := range entries {
		if len(entry) > auditlog.MaxEntryBytes {
			ledger.t.Fatalf("an entry has %d bytes", len(entry))
		}
	}
	ledger.entries = append(ledger.entries, entries...)
	if next == nil {
		return
	}
	if !ledger.skipsChecks {
		opened, err := round.DecodeSnapshotParts(ledger.EncodedSnapshot.Parts)
		if err != nil || !bytes.Equal(wire.Encode(ledger.checkSnapshot(ledger.Snapshot)), wire.Encode(opened)) {
			ledger.t.Fatalf("round %d has modified its own snapshot (error: %v)", ledger.Domain.Round, err)
		}
	}
	ledger.result = ledger.Result
	ledger.openRound(next)
}

func (ledger *studyLedger) executeQuorum(kind protocol.PayloadKind, body any) {
	ledger.t.Helper()
	var payloads []*protocol.Payload
	for author := range ledger.Committee.GetQuorum() {
		payloads = append(payloads, ledger.newPayload(author, kind, body))
	}
	ledger.execute(payloads...)
}

func (ledger *studyLedger) sendNotices(kind protocol.PayloadKind) {
	ledger.t.Helper()
	ledger.executeQuorum(kind, protocol.Notice{UnixMillis: ledger.unixMillis})
}

func (ledger *studyLedger) advanceTime(duration time.Duration) {
	ledger.unixMillis += duration.Milliseconds()
}

// submit also requires that CheckAction predicts the outcome.
func (ledger *studyLedger) submit(hospital int, action governance.Action) governance.Outcome {
	ledger.t.Helper()
	index := identity.HospitalIndex(hospital)
	checkErr := ledger.Governance.CheckAction(index, &action)
	ledger.nonceCount++
	nonce := wire.HashBytes(wire.Encode(ledger.nonceCount))
	payload := ledger.newPayload(hospital, protocol.PayloadGovernance,
		governance.Submission{Index: ledger.Governance.GetActionCount(index), Nonce: nonce, Action: action})
	if err := round.ValidatePayload(ledger.Committee, payload); err != nil {
		return governance.Outcome{Refusal: err.Error()}
	}
	ledger.execute(payload)
	outcome, isFound := ledger.Governance.FindOutcome(index, nonce)
	if !isFound || (checkErr == nil) != (outcome.Refusal == "") {
		ledger.t.Fatalf("the outcome is %+v (found: %t), but CheckAction returned %v", outcome, isFound, checkErr)
	}
	return outcome
}

// requireOutcome requires a refusal that contains expected or, if that is empty, none.
func (ledger *studyLedger) requireOutcome(hospital int, action governance.Action, expected string) governance.Outcome {
	ledger.t.Helper()
	outcome := ledger.submit(hospital, action)
	requireText(ledger.t, "the refusal", outcome.Refusal, expected)
	return outcome
}

func requireText(t failer, description, actual, expected string) {
	t.Helper()
	if !strings.Contains(actual, expected) || (actual == "") != (expected == "") {
		t.Fatalf("%s is %q, expected %q", description, actual, expected)
	}
}

func requireEqual[T comparable](t failer, description string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", description, actual, expected)
	}
}

func newProposal(change governance.Change) governance.Action {
	return governance.Action{Propose: &governance.Motion{Change: change, ExpiresUnixMillis: auditlog.MaxUnixMillis}}
}

// approveChange gives change a quorum. proposer is one of its hospitals.
func (ledger *studyLedger) approveChange(proposer int, change governance.Change) {
	ledger.t.Helper()
	ledger.approveProposal(ledger.requireOutcome(proposer, newProposal(change), "").Proposal)
}

func (ledger *studyLedger) approveProposal(id uint64) {
	ledger.t.Helper()
	approval := governance.FindProposal(ledger.Governance.ListOpenProposals(), id).NewApproval()
	for hospital := range ledger.Committee.GetQuorum() {
		ledger.requireOutcome(hospital, *approval, "")
	}
}

func (ledger *studyLedger) endForChange() {
	ledger.t.Helper()
	number := ledger.Domain.Round
	ledger.sendNotices(protocol.PayloadIdleNotice)
	requireEqual(ledger.t, "the round after the idle notices", ledger.Domain.Round, number+1)
}

func (ledger *studyLedger) applyChange(change governance.Change) {
	ledger.t.Helper()
	ledger.approveChange(0, change)
	ledger.endForChange()
	requireText(ledger.t, "the reason of the decision", findLast[auditlog.Decision](ledger, "decision").Reason, "")
}

func (ledger *studyLedger) applyLeadChange(change governance.Change) {
	ledger.t.Helper()
	lead := membership.FindHospital(ledger.Membership.Hospitals, ledger.getStudy(change.Study).Membership.Terms.Lead)
	ledger.requireOutcome(lead, governance.Action{Lead: &change}, "")
	ledger.endForChange()
}

func (ledger *studyLedger) getStudy(id membership.StudyID) round.StudyView {
	ledger.t.Helper()
	view, isFound := ledger.Snapshot.GetStudy(id)
	requireEqual(ledger.t, fmt.Sprint("the existence of study ", id), isFound, true)
	return view
}

// newStudyChange has the first of hospitals as the lead, who may set learning_rate and schedule.
func newStudyChange(name string, hospitals []int, settings values) governance.Change {
	manifest, file := model.NewFlatModel(16 + len(name))
	plan := membership.Plan{
		Name: name, Participants: listHospitals(hospitals...), Lead: formatHospital(hospitals[0]), CollusionLimit: 1,
		QueryLimit: 2,
		Delegations: []membership.Delegation{
			{Key: "learning_rate", Min: "1e-5", Max: "0.01"}, {Key: "schedule", Choices: []string{"cosine", "step"}},
		},
	}
	return governance.NewStudyChange(plan, manifest, file, settings, values{"learning_rate": "0.001", "epochs": "1"})
}

func newExactSettings() values { return values{"privacy": "exact"} }

func newDifferentialSettings(roundCount int) values {
	return values{
		"privacy": "differential", "privacy_unit": "patient", "clip_norm": "1", "round_rho": "1",
		"max_rho": fmt.Sprint(roundCount),
	}
}

// newQueryChange is exact over the first workstation of each of hospitals, unless isDifferential.
func newQueryChange(name string, hospitals []int, isDifferential bool) governance.Change {
	sums := model.TensorSpec{Name: "count", DType: safetensors.I64, Shape: []int{4}, Rule: model.Summed, Bound: 1}
	manifest := &model.Manifest{Tensors: []model.TensorSpec{sums}, MaxRowCount: 1000}
	query := &membership.Query{Definition: []byte("{}")}
	settings := newExactSettings()
	if isDifferential {
		settings = newDifferentialSettings(1)
		settings["round_rho"] = "0.25"
		settings["max_rho"] = "0.25"
		manifest.Tensors[0].DType = safetensors.F64
		manifest.Tensors = append(manifest.Tensors, model.TensorSpec{
			Name: model.NoiseTensorName, DType: safetensors.F64, Rule: model.Summed,
		})
	} else {
		for _, hospital := range listHospitals(hospitals...) {
			query.Workstations = append(query.Workstations, hospital+"-0")
		}
	}
	plan := membership.Plan{
		Name: name, Participants: listHospitals(hospitals...), Lead: formatHospital(hospitals[0]), CollusionLimit: 1,
		RoundLimit: 1, Query: query,
	}
	return governance.NewStudyChange(plan, manifest, manifest.NewZeroFile(), settings, nil)
}

// newConsent returns the next consent of hospital to the current terms, unsigned.
func (ledger *studyLedger) newConsent(hospital int, id membership.StudyID) *membership.Consent {
	study := ledger.Governance.GetNextMembership().GetStudy(id)
	previous := study.Consents[formatHospital(hospital)]
	return &membership.Consent{Study: id, Terms: study.TermsDigest, Sequence: previous.Sequence + 1}
}

func (ledger *studyLedger) signConsent(hospital int, consent *membership.Consent) governance.Action {
	consent.Sign(ledger.keys[formatHospital(hospital)], ledger.Domain.Ledger)
	return governance.Action{Consent: consent}
}

func (ledger *studyLedger) joinStudy(id membership.StudyID, hospitals ...int) {
	ledger.t.Helper()
	for _, hospital := range hospitals {
		ledger.requireOutcome(hospital, ledger.signConsent(hospital, ledger.newConsent(hospital, id)), "")
	}
}

func (ledger *studyLedger) leaveStudy(id membership.StudyID, hospital int) {
	ledger.t.Helper()
	consent := ledger.newConsent(hospital, id)
	consent.HasLeft = true
	ledger.requireOutcome(hospital, ledger.signConsent(hospital, consent), "")
}

// startStudy applies change, and lets all participants join.
func (ledger *studyLedger) startStudy(change governance.Change) membership.StudyID {
	ledger.t.Helper()
	ledger.applyChange(change)
	id, _ := ledger.Membership.FindStudy(change.Plan.Name)
	for _, name := range change.Plan.Participants {
		ledger.joinStudy(id, membership.FindHospital(ledger.Membership.Hospitals, name))
	}
	ledger.endForChange()
	return id
}

// checkIn admits each eligible workstation whose result of getSampleCount is not 0.
func (ledger *studyLedger) checkIn(getSampleCount func(workstation *membership.Workstation) uint32) {
	acceptance := protocol.Acknowledgement{Accepted: protocol.Bitmap{1}}
	acknowledgements := repeatValue(acceptance, ledger.Committee.GetQuorum())
	for id := range uint32(len(ledger.Membership.Workstations)) {
		hospital := ledger.Directory.GetEligibleHospital(id)
		if hospital < 0 {
			continue
		}
		checkIn := protocol.CheckIn{
			Workstation: id, SampleCount: getSampleCount(&ledger.Membership.Workstations[id]),
			Commitments: make([]byte, ledger.Scheme.GetCommitmentsLength()),
		}
		if checkIn.SampleCount != 0 {
			group := protocol.CheckInGroup{Hospital: identity.HospitalIndex(hospital)}
			group.AddCheckIn(&checkIn, ledger.budgetReports[id])
			ledger.execute(ledger.newPayload(0, protocol.PayloadCheckIns,
				protocol.CheckInCertificate{Group: group, Acknowledgements: acknowledgements}))
		}
	}
}

func getEqualSampleCount(*membership.Workstation) uint32 { return 10 }

func (ledger *studyLedger) sealFullRoster() {
	ledger.t.Helper()
	ledger.checkIn(getEqualSampleCount)
	ledger.sendNotices(protocol.PayloadRosterNotice)
}

// newManifest returns the next batch of gateway, with the one member workstation.
func (ledger *studyLedger) newManifest(gateway identity.GatewayIndex, workstation uint32) protocol.BatchManifest {
	hospital := gateway.GetBundleHospital(identity.HospitalIndex(ledger.Directory.GetEligibleHospital(workstation)))
	manifest := protocol.BatchManifest{
		Commitment: protocol.BatchCommitment{
			Gateway: gateway, Hospital: hospital, Members: []protocol.BatchMember{{Workstation: workstation}},
		},
		Countersignatures: make([]protocol.Countersignature, 1),
	}
	if head := ledger.GetHead(gateway, hospital); head != nil {
		manifest.Commitment.Parent = head.Digest
	}
	if ledger.reportLevels != nil {
		manifest.NormLevels = ledger.reportLevels(int(gateway))
	}
	return manifest
}

func (ledger *studyLedger) creditBatch(manifest protocol.BatchManifest) {
	ledger.execute(ledger.newPayload(0, protocol.PayloadBatch, protocol.BatchCertificate{Manifest: manifest}))
}

// closeUploads credits all of the roster but the workstations or hospitals in dropouts. It returns the abort reason.
func (ledger *studyLedger) closeUploads(dropouts ...string) string {
	ledger.t.Helper()
	if ledger.Roster != nil {
		for _, member := range ledger.Roster.Members {
			workstation := &ledger.Membership.Workstations[member.Workstation]
			if !slices.Contains(dropouts, workstation.Name) && !slices.Contains(dropouts, workstation.Hospital) {
				ledger.creditBatch(ledger.newManifest(member.Hospital.GetGateway(), member.Workstation))
			}
		}
		ledger.sendNotices(protocol.PayloadDropoutNotice)
	}
	if ledger.Phase == protocol.PhaseRecovery {
		return ""
	}
	return ledger.result.AbortReason
}

func (ledger *studyLedger) voteForResult() {
	ledger.t.Helper()
	ledger.executeQuorum(protocol.PayloadResult, protocol.Result{
		Aggregate: ledger.Domain.Hash("test-aggregate"), Model: ledger.Domain.Hash("test-model"), IsModelApplied: true,
	})
}

// publishRound runs the open round, which must be one of study id.
func (ledger *studyLedger) publishRound(id membership.StudyID) {
	ledger.t.Helper()
	requireEqual(ledger.t, "the open study", ledger.Study.GetID(), id)
	ledger.sealFullRoster()
	requireText(ledger.t, "the abort reason", ledger.closeUploads(), "")
	ledger.voteForResult()
}

// findLast decodes the last entry of entryType.
func findLast[T any](ledger *studyLedger, entryType string) (entry T) {
	ledger.t.Helper()
	for _, data := range slices.Backward(ledger.entries) {
		if bytes.HasPrefix(data, []byte(`{"type":"`+entryType+`"`)) {
			requireEqual(ledger.t, "the error of decoding", json.Unmarshal(data, &entry), nil)
			return entry
		}
	}
	ledger.t.Fatalf("the log has no entry of type %s", entryType)
	return entry
}
