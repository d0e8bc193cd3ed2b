package nodetest

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

// StudyOptions describes a study with a flat model, privacy=exact and collusion_limit=1.
type StudyOptions struct {
	Name string
	// Hospitals holds the participants' indexes. The first is the lead.
	Hospitals      []int
	ParameterCount int
	Settings       map[string]string
	Trainer        []byte
	QueryLimit     int
}

// NewStudyChange returns the change that creates the study of options, and the body of its upload.
func NewStudyChange(options StudyOptions) (change governance.Change, body []byte) {
	plan := membership.Plan{Name: options.Name, CollusionLimit: 1, QueryLimit: options.QueryLimit}
	for _, index := range options.Hospitals {
		plan.Participants = append(plan.Participants, fmt.Sprint("hospital-", index))
	}
	plan.Lead = plan.Participants[0]
	if options.Trainer != nil {
		plan.Trainer = wire.HashBytes(options.Trainer)
		plan.TrainerSizeBytes = len(options.Trainer)
	}
	settings := map[string]string{"privacy": "exact"}
	maps.Copy(settings, options.Settings)
	manifest, file := model.NewFlatModel(options.ParameterCount)
	return governance.NewStudyChange(plan, manifest, file, settings, nil), slices.Concat(file, options.Trainer)
}

// UploadProposal proposes change with body as the validator's operator, and returns the last response.
func (validator *Validator) UploadProposal(change governance.Change, body []byte) (response *protocol.Response) {
	cluster := validator.cluster
	session := validator.Node.OpenSession(validator.Key.GetPublicKey())
	sendRequest := func(request protocol.Request) {
		response = nil
		session.HandleRequest(&request, func(received *protocol.Response) { response = received })
		cluster.WaitUntil("the response to the upload", func() bool { return response != nil })
	}
	motion := &governance.Motion{Change: change, ExpiresUnixMillis: cluster.GetTime().Add(time.Hour).UnixMilli()}
	sendRequest(protocol.Request{Operation: protocol.BeginModelUpload, Action: &governance.Action{Propose: motion}})
	if response.Refusal == nil {
		_, err := session.GetUpload().ReadFrom(bytes.NewReader(body))
		cluster.RequireNoError(err)
		sendRequest(protocol.Request{Operation: protocol.FinishUpload})
	}
	return response
}

// ApproveUpload has the first quorum of running validators propose change with body, and approve it.
func (cluster *Cluster) ApproveUpload(change governance.Change, body []byte) {
	running := cluster.listRunning()
	response := running[0].UploadProposal(change, body)
	if response.Refusal != nil || response.Outcome.Refusal != "" {
		cluster.test.Fatalf("the proposal gets %+v and %+v, expected no refusal", response.Refusal, response.Outcome)
	}
	cluster.RunFor(time.Second)
	for _, approver := range running[1:running[0].Node.GetStatus().Quorum] {
		approver.ApproveProposal(response.Outcome.Proposal)
	}
}

// GetSnapshot returns that of the first running validator's round.
func (cluster *Cluster) GetSnapshot() *round.Snapshot {
	return cluster.listRunning()[0].Access.Context.Snapshot
}

// CreateStudy has a quorum approve the study of options, and waits until it exists. Nobody has joined it.
func (cluster *Cluster) CreateStudy(options StudyOptions) (id membership.StudyID) {
	cluster.ApproveUpload(NewStudyChange(options))
	cluster.WaitUntil("the study", func() (isFound bool) {
		id, isFound = cluster.GetSnapshot().Membership.FindStudy(options.Name)
		return isFound
	})
	return id
}

// SubmitConsent completes and signs consent for the hospital with index, a validator's or a member's, and waits until
// it is in effect.
func (cluster *Cluster) SubmitConsent(index int, consent membership.Consent) {
	hospital := cluster.Validators[index]
	name := fmt.Sprint("hospital-", index)
	study := cluster.GetSnapshot().Membership.GetStudy(consent.Study)
	consent.Terms = study.TermsDigest
	consent.Sequence = study.Consents[name].Sequence + 1
	consent.Sign(hospital.Key, cluster.Committee.Ledger)
	action := governance.Action{Consent: &consent}
	if hospital.Node != nil {
		hospital.SubmitAction(&action)
	} else {
		submission := governance.Submission{Nonce: wire.Digest(consent.Signature[:]), Action: action}
		hospital.BroadcastPayload(cluster.GetSnapshot().Domain.Round, protocol.PayloadGovernance, submission)
	}
	cluster.WaitUntil("the consent", func() bool {
		return cluster.GetSnapshot().Membership.GetStudy(consent.Study).Consents[name].Sequence == consent.Sequence
	})
	cluster.RunFor(20 * Latency) // The gateways enter the round.
}

// JoinStudy has each of hospitals join study id with all its workstations. It returns copies of those with that Study.
func (cluster *Cluster) JoinStudy(id membership.StudyID, hospitals ...int) (joined []*Workstation) {
	for _, index := range hospitals {
		cluster.SubmitConsent(index, membership.Consent{Study: id})
		for _, workstation := range cluster.Workstations {
			if workstation.Home.Index == index {
				joined = append(joined, new(*workstation))
				joined[len(joined)-1].Study = id
			}
		}
	}
	return joined
}
