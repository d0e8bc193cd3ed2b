package node

import (
	"fmt"
	"slices"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// modelFetchTimeout is the least time without a byte of a proposed model after which a request for it is refused.
const modelFetchTimeout = 30 * time.Second

// operatorTask is the state of an operator's request that waits for a model or for the ledger.
type operatorTask struct {
	nonce wire.Digest
	// member is nil unless the task is the action of that hospital.
	member *identity.HospitalIndex
	// model is the change whose file must be held and checked first, or nil.
	model *governance.Change
	// uploadedFile is the file of model until it is stored, if the operator sent it.
	uploadedFile   []byte
	isModelChecked bool
	// progressAt is when the fetch of model began or last progressed, after passCount passes over all peers.
	progressAt time.Time
	passCount  int
	outcome    *governance.Outcome
}

func (node *Node) iterateOperatorTasks(yield func(*operatorTask) bool) {
	for waiting := range node.sessions.IterateRequests {
		if task := waiting.Source.(*logSource).task; task != nil && !yield(task) {
			return
		}
	}
}

func (node *Node) newOperatorTask(change *governance.Change) *operatorTask {
	task := &operatorTask{}
	node.Host.ReadRandom(task.nonce[:])
	if change != nil && change.Kind == governance.SetModel {
		task.model = new(*change)
	}
	node.requestUpdate(0)
	return task
}

func (source *logSource) AnswerGovernance() {
	node := source.node
	state := node.state
	var hospital string
	if self := state.Committee.FindIndex(node.self); self >= 0 {
		if node.isEpochUnproven() {
			// An operator who sees a change as applied may stop the departed validator, whose signature is needed.
			return
		}
		hospital = state.Membership.Hospitals[self].Name
	}
	if member, isMember := node.access.FindMember(source.request.Key); isMember {
		hospital = state.Membership.Hospitals[member].Name
	}
	overview := state.GetOverview(hospital, source.request.Study, source.request.Proposal)
	if overview == nil {
		source.request.Refuse(protocol.RefusalInvalid, "study %d does not exist", source.request.Study)
		return
	}
	source.request.Respond(&protocol.Response{Overview: overview})
}

// AdvanceOperatorTask serves a request of the operator that waits for a model or for the ledger.
func (source *logSource) AdvanceOperatorTask() {
	node := source.node
	request := source.request
	state := node.state
	self := state.Committee.FindIndex(node.self)
	switch {
	case source.task != nil && source.task.outcome != nil:
		request.Respond(&protocol.Response{Outcome: source.task.outcome})
	case self < 0:
		request.Refuse(protocol.RefusalInvalid, "key %v is not that of a hospital in epoch %d",
			node.self, state.Domain.Epoch)
	case node.roleManager.roles == nil:
		// The request waits until the validator has taken up its roles.
	case source.task == nil:
		if err := source.startOperatorTask(); err != nil {
			request.Refuse(protocol.RefusalInvalid, "%v", err)
		}
	case source.task.model != nil && !source.task.isModelChecked:
		source.checkProposedModel()
	default:
		node.actions.submitAction(node.roleManager.roles.self.GetHospital(), source.task.nonce, request.Action)
	}
}

func (source *logSource) startOperatorTask() error {
	node := source.node
	request := source.request
	executor := node.state.Governance
	if request.Operation == protocol.GetProposedModel {
		proposal := governance.FindProposal(executor.ListOpenProposals(), request.Proposal)
		if proposal == nil || proposal.Change.Kind != governance.SetModel {
			return fmt.Errorf("proposal %d is not an open proposal of a model", request.Proposal)
		}
		source.task = node.newOperatorTask(&proposal.Change)
		return nil
	}
	action := request.Action
	if action == nil || action.ShareKey != nil {
		return fmt.Errorf("operation %d needs an action, and the validator alone rotates its share key",
			request.Operation)
	}
	if err := executor.CheckAction(node.roleManager.roles.self.GetHospital(), action); err != nil {
		return err
	}
	var change *governance.Change
	motion := action.Propose
	if action.Approve != 0 {
		motion = &governance.FindProposal(executor.ListOpenProposals(), action.Approve).Motion
	}
	if motion != nil {
		remaining := motion.GetExpiry().Sub(node.Host.Now())
		if remaining <= 0 || remaining > governance.MaxLifetime {
			return fmt.Errorf("the proposal's expiry is %v, expected a time within the next %v",
				motion.GetExpiry(), governance.MaxLifetime)
		}
		change = &motion.Change
		if err := node.checkRollbackIsStored(change); err != nil {
			return err
		}
	}
	isUpload := request.Operation == protocol.BeginModelUpload
	proposesModel := action.Propose != nil && change.Kind == governance.SetModel
	switch {
	case isUpload != proposesModel:
		return fmt.Errorf("operation %d does not fit the action: a model is proposed with operation %d",
			request.Operation, protocol.BeginModelUpload)
	case isUpload:
		request.AcceptModelUpload()
	default:
		source.task = node.newOperatorTask(change)
	}
	return nil
}

// checkProposedModel checks and stores the task's model, once it is uploaded or package catchup has fetched it.
// Every approval of a model comes from a validator that holds it, so an applied model is always available.
func (source *logSource) checkProposedModel() {
	node := source.node
	request := source.request
	task := source.task
	resume := func(isChecked bool) {
		task.isModelChecked = isChecked
		request.IsAnswering = false
		node.requestUpdate(0)
	}
	check := func(file []byte) {
		if file == nil {
			resume(false)
			return
		}
		node.Host.Go(func() func() {
			if err := task.model.CheckModel(file); err != nil {
				return func() { request.Refuse(protocol.RefusalInvalid, "%v", err) }
			}
			if request.Operation == protocol.GetProposedModel {
				return func() { request.Respond(&protocol.Response{Body: file}) }
			}
			return func() { node.artifacts.Write(task.model.Model, file, func() { resume(true) }) }
		})
	}
	if file := task.uploadedFile; file != nil {
		request.IsAnswering = true
		task.uploadedFile = nil
		check(file)
	} else if node.artifacts.Has(task.model.Model) {
		request.IsAnswering = true
		node.artifacts.Read(task.model.Model, check)
	} else {
		source.refuseStalledFetch()
	}
}

// refuseStalledFetch ends a task whose model no peer sends. A transfer may take any time while its bytes arrive.
func (source *logSource) refuseStalledFetch() {
	node := source.node
	task := source.task
	now := node.Host.Now()
	passCount, isArriving := node.catchup.Downloads.GetProgress(task.model.Model)
	if isArriving || task.progressAt.IsZero() {
		task.progressAt = now
		task.passCount = passCount
	}
	// Silent peers can make a pass outlast the timeout. The first pass may have begun before progressAt.
	timeout := node.TimeoutFactor.Scale(modelFetchTimeout)
	// A round's data can keep a holder's link from carrying any byte of its answer.
	if now.Sub(task.progressAt) >= timeout && passCount >= task.passCount+2 &&
		!node.catchup.MayPeerHoldArtifact(task.model.Model, node.listModelApprovers(task.model.Model)) {
		source.request.Refuse(protocol.RefusalUnavailable, "no reachable validator has sent model %v for %v; only "+
			"those of the proposer and the approvers hold it, so repeat the command once one of them runs, or have "+
			"the model proposed again", task.model.Model, timeout)
	}
}

// listModelApprovers returns the keys of the hospitals that have made or approved an open proposal of the model.
func (node *Node) listModelApprovers(digest wire.Digest) (keys []identity.PublicKey) {
	for _, proposal := range node.state.Governance.ListOpenProposals() {
		if proposal.Change.Model != digest {
			continue
		}
		for _, hospital := range node.state.Membership.Hospitals {
			if slices.Contains(proposal.Approvers, hospital.Name) {
				keys = append(keys, hospital.Key)
			}
		}
	}
	return keys
}
