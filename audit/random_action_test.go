package audit

import (
	"fmt"
	"slices"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/wire"
)

// hospitalNameCount exceeds the founders, so a drawn name may be new, current or removed.
const hospitalNameCount = 11

// executeStep lets hospitals sign one or several actions, or advances the round.
func (ledger *randomLedger) executeStep() {
	if ledger.earlier != nil && ledger.random.IntN(200) == 0 {
		ledger.executeBlock(ledger.newPayload(0, protocol.PayloadUpgrade, protocol.Upgrade{}))
	}
	switch ledger.drawCase("step", 34, 6, 8, 3, 8, 4, 3, 2, 4, 2, 1, 14) {
	case 0:
		ledger.proposeChange(ledger.drawChange())
	case 1:
		ledger.submitVote()
	case 2:
		ledger.joinStudy(ledger.drawStudyID())
	case 3:
		ledger.submitConsent(ledger.drawHospital(), ledger.drawStudyID(), true)
	case 4:
		ledger.submitLeadChange()
	case 5:
		ledger.submitOwnAction(ledger.drawHospital())
	case 6:
		ledger.enrollFirstWorkstations()
	case 7:
		ledger.acceptPolicy()
	case 8:
		signed := drawElement(ledger, ledger.signedActions...)
		ledger.submitAction(ledger.findHospital(signed.hospital), signed.action)
	case 9:
		ledger.deleteStudy(ledger.drawActiveStudyID())
	case 10:
		ledger.createStudyBeforeEnrollments()
	default:
		ledger.advancePhase()
	}
	if ledger.drawChance(15) {
		ledger.finishRound()
	}
	if id := ledger.drawActiveStudyID(); len(ledger.selectStudy(id).ListUndecidedParticipants()) > 2 {
		ledger.joinStudy(id)
	}
}

func (ledger *randomLedger) drawHospital() int {
	return ledger.random.IntN(len(ledger.Membership.Hospitals))
}

// findHospital returns a random one in place of a hospital that has gone.
func (ledger *randomLedger) findHospital(name string) int {
	if index := membership.FindHospital(ledger.Membership.Hospitals, name); index >= 0 {
		return index
	}
	return ledger.drawHospital()
}

func (ledger *randomLedger) drawHospitalName() string {
	return getHospitalName(ledger.random.IntN(hospitalNameCount))
}

// drawStudyID prefers the latest studies, and may return a deleted or future one.
func (ledger *randomLedger) drawStudyID() membership.StudyID {
	count := len(ledger.Membership.Studies)
	existing := drawElement(ledger, ledger.Membership.ListStudies()...).GetID()
	ids := []int{0, count, int(existing), ledger.random.IntN(count + 2)}
	return membership.StudyID(ids[ledger.drawCase("study", 2, 2, 3, 1)])
}

// drawActiveStudyID usually returns a study with terms that has not ended.
func (ledger *randomLedger) drawActiveStudyID() membership.StudyID {
	study := drawElement(ledger, slices.DeleteFunc(ledger.Membership.ListStudies()[1:],
		func(study *membership.Study) bool { return study.IsEnded })...)
	if study == nil || ledger.drawChance(10) {
		return ledger.drawStudyID()
	}
	return study.GetID()
}

// selectStudy returns study 0 in place of one that does not exist.
func (ledger *randomLedger) selectStudy(id membership.StudyID) *membership.Membership {
	members := ledger.Governance.GetNextMembership()
	if view := members.SelectStudy(id); view != nil {
		return view
	}
	return members
}

func (ledger *randomLedger) drawProposalID() uint64 {
	if ledger.drawChance(80) {
		return drawElement(ledger, ledger.Governance.ListOpenProposals()...).ID
	}
	return ledger.random.Uint64N(ledger.Governance.GetState().ProposalCount + 2)
}

func (ledger *randomLedger) proposeChange(change governance.Change) {
	lifetime := drawElement(ledger, time.Minute, time.Hour, 7*24*time.Hour, governance.MaxLifetime)
	motion := &governance.Motion{Change: change, ExpiresUnixMillis: ledger.unixMillis + lifetime.Milliseconds()}
	proposer := ledger.random.IntN(len(ledger.Committee.Keys))
	if ledger.drawChance(10) {
		proposer = ledger.drawHospital()
	}
	action := governance.Action{Propose: motion, Accept: ledger.signProposedPolicy(proposer, &motion.Change)}
	if id := ledger.submitAction(proposer, action).Proposal; ledger.drawChance(80) {
		ledger.approveProposal(id)
	}
}

// deleteStudy ends study id and the queries that evaluate it, and deletes it. Their hospitals then join them again.
func (ledger *randomLedger) deleteStudy(id membership.StudyID) {
	ids := []membership.StudyID{id}
	for _, study := range ledger.Membership.ListStudies() {
		if query := study.GetQuery(); query != nil && query.EvaluatedStudy == id && id != 0 {
			ids = append(ids, study.GetID())
		}
	}
	for _, ended := range ids {
		ledger.joinStudy(ended)
		ledger.proposeChange(governance.Change{Kind: governance.EndStudy, Study: ended})
	}
	ledger.finishRound()
	ledger.proposeChange(governance.Change{Kind: governance.DeleteStudy, Study: id})
	ledger.finishRound()
	for _, ended := range ids {
		ledger.joinStudy(ended)
	}
}

// createStudyBeforeEnrollments revokes all workstations until a study is created, and then changes that.
func (ledger *randomLedger) createStudyBeforeEnrollments() {
	for _, workstation := range ledger.Membership.Workstations {
		if !workstation.IsRevoked {
			revocation := governance.Action{Revoke: []string{workstation.Name}}
			ledger.submitAction(ledger.findHospital(workstation.Hospital), revocation)
		}
	}
	ledger.proposeChange(ledger.drawStudy())
	ledger.finishRound()
	ledger.enrollFirstWorkstations()
	ledger.proposeChange(governance.Change{
		Kind: governance.SetConfiguration, Study: membership.StudyID(len(ledger.Membership.Studies)),
		Settings: ledger.drawConfiguration(),
	})
}

func (ledger *randomLedger) approveProposal(id uint64) {
	proposal := governance.FindProposal(ledger.Governance.ListOpenProposals(), id)
	if proposal == nil {
		return
	}
	approvers := ledger.random.Perm(len(ledger.Committee.Keys))[:ledger.Committee.GetQuorum()-drawElement(ledger,
		0, 0, 0, 0, 0, 0, 0, 1)]
	for _, approver := range approvers {
		approval := proposal.NewApproval()
		approval.Accept = ledger.signProposedPolicy(approver, &proposal.Change)
		ledger.submitAction(approver, *approval)
	}
}

func (ledger *randomLedger) submitVote() {
	switch id := ledger.drawProposalID(); ledger.random.IntN(5) {
	case 0:
		ledger.submitAction(ledger.drawHospital(), governance.Action{Withdraw: id})
	case 1:
		ledger.submitAction(ledger.drawHospital(), governance.Action{Reject: &governance.Rejection{Proposal: id}})
	default:
		ledger.approveProposal(id)
	}
}

func (ledger *randomLedger) signProposedPolicy(hospital int, change *governance.Change) *membership.Acceptance {
	if policy, isSet := change.GetPolicy(); isSet && policy.Validate() == nil && ledger.drawChance(90) {
		return ledger.signAcceptance(hospital, policy)
	}
	return nil
}

func (ledger *randomLedger) signAcceptance(hospital int, policy membership.Policy) *membership.Acceptance {
	record := &ledger.Membership.Hospitals[hospital]
	sequence := ledger.selectStudy(0).Acceptances[record.Name].Sequence + drawElement[uint64](ledger, 0, 1, 1, 1, 1, 5)
	key := ledger.getPrivateKey(record.Key)
	if ledger.drawChance(5) {
		key = deriveKey(ledger.drawKeyName(record.Name))
	}
	return membership.SignAcceptance(key, ledger.Domain.Ledger, policy, sequence)
}

func (ledger *randomLedger) acceptPolicy() {
	policy := drawElement(ledger, membership.Policy{Privacy: membership.PrivacyExact},
		ledger.selectStudy(0).Settings.GetPolicy(), ledger.selectStudy(ledger.drawStudyID()).Settings.GetPolicy())
	for hospital := range ledger.Membership.Hospitals {
		if ledger.drawChance(60) {
			ledger.submitAction(hospital, governance.Action{Accept: ledger.signAcceptance(hospital, policy)})
		}
	}
}

// drawKeyName has few values for each owner, so a replaced key can return.
func (ledger *randomLedger) drawKeyName(owner string) string {
	return owner + drawElement(ledger, "", "#1", "#2")
}

func (ledger *randomLedger) joinStudy(id membership.StudyID) {
	view := ledger.selectStudy(id)
	for index, hospital := range ledger.Membership.Hospitals {
		isInvited := membership.FindHospital(view.ListParticipants(), hospital.Name) >= 0
		if isInvited && view.GetID() != 0 && ledger.drawChance(97) {
			ledger.submitConsent(index, id, false)
		}
	}
}

func (ledger *randomLedger) submitConsent(hospital int, id membership.StudyID, isArbitrary bool) {
	record := &ledger.Membership.Hospitals[hospital]
	view := ledger.selectStudy(id)
	previous := view.Consents[record.Name]
	consent := &membership.Consent{Study: id, Terms: view.TermsDigest, Sequence: previous.Sequence + 1}
	if isArbitrary {
		consent.HasLeft = ledger.drawChance(50)
		consent.Sequence -= drawElement[uint64](ledger, 0, 0, 0, 1)
		consent.Terms = drawElement(ledger, consent.Terms, consent.Terms, previous.Terms)
		if !consent.HasLeft {
			consent.Workstations = []string{ledger.drawWorkstationName(record.Name)}
		}
	}
	consent.Sign(ledger.getPrivateKey(record.Key), ledger.Domain.Ledger)
	ledger.submitAction(hospital, governance.Action{Consent: consent})
}

func (ledger *randomLedger) drawWorkstationName(hospital string) string {
	if ledger.drawChance(5) {
		hospital = ledger.drawHospitalName()
	}
	return fmt.Sprint(hospital, "-", ledger.random.IntN(3))
}

func (ledger *randomLedger) enrollFirstWorkstations() {
	samples := ledger.Membership.SumEnrolledSamples()
	for index, hospital := range ledger.Membership.Hospitals {
		if name := hospital.Name + "-0"; samples[hospital.Name] == 0 {
			enrollment := governance.Enrollment{Name: name, Key: ledger.registerKey(name), MaxSampleCount: 50}
			ledger.submitAction(index, governance.Action{Enroll: []governance.Enrollment{enrollment}})
		}
	}
}

func (ledger *randomLedger) submitOwnAction(hospital int) {
	name := ledger.Membership.Hospitals[hospital].Name
	workstation := ledger.drawWorkstationName(name)
	keyName := ledger.drawKeyName(workstation)
	if ledger.drawChance(10) {
		keyName = ledger.drawKeyName(drawElement(ledger, ledger.drawHospitalName(),
			ledger.drawWorkstationName(ledger.drawHospitalName())))
	}
	key := ledger.registerKey(keyName)
	proof := governance.ProvePossession(deriveKey(keyName), name)
	enrollment := governance.Action{Enroll: []governance.Enrollment{{
		Name: workstation, Key: key, MaxSampleCount: 1 + ledger.random.Uint32N(testSampleCount), PossessionProof: proof,
	}}}
	standby := membership.Standby{
		Key: key, Address: "standby:1", WorkstationKey: drawElement(ledger, ledger.Membership.Workstations...).Key,
	}
	ledger.submitAction(hospital, drawElement(ledger, enrollment, enrollment, enrollment, enrollment, enrollment,
		governance.Action{Revoke: []string{workstation}},
		governance.Action{ShareKey: new(escrow.DeriveShareKey(wire.HashBytes([]byte(keyName))).GetPublicKey())},
		governance.Action{EnrollStandby: &governance.StandbyEnrollment{Standby: standby, PossessionProof: proof}},
		drawElement(ledger, governance.Action{RevokeStandby: true}, governance.Action{EndHalt: true})))
}

func (ledger *randomLedger) submitLeadChange() {
	id := ledger.drawActiveStudyID()
	view := ledger.selectStudy(id)
	var change governance.Change
	switch ledger.random.IntN(8) {
	case 0:
		change = ledger.drawChange()
	case 1:
		change.Kind = drawElement(ledger, governance.PauseTraining, governance.ResumeTraining,
			governance.ResumeTraining, governance.EndStudy)
	case 2:
		change = governance.Change{Kind: governance.SetConfiguration, Settings: ledger.drawConfiguration()}
	case 3, 4:
		change = governance.NewLeadRollback(id, ledger.drawModelReference(id))
	default:
		change = ledger.drawQuery(id)
	}
	change.Study = id
	lead := ledger.drawHospital()
	if view.Terms != nil && ledger.drawChance(90) {
		lead = ledger.findHospital(view.Terms.Lead)
	}
	ledger.submitAction(lead, governance.Action{Lead: &change})
}
