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
	// round is the one in which the task began.
	round uint64
	// member is nil unless the task is the action of that hospital.
	member *identity.HospitalIndex
	// files lists those of change, which must be held and checked first. The first checkedCount of them are.
	change       governance.Change
	files        []proposedFile
	checkedCount int
	// uploaded holds the contents of the other files, if the operator sent them.
	uploaded []byte
	// body holds those of the checked files for GetProposedModel.
	body []byte
	// progressAt is when the fetch of a file began or last progressed, after passCount passes over all peers.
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
	task := &operatorTask{round: node.state.Domain.Round}
	node.Host.ReadRandom(task.nonce[:])
	if change != nil {
		task.change = *change
		task.files = node.actions.listFiles(change)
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
	case source.task.checkedCount < len(source.task.files):
		source.checkProposedFile()
	case request.Operation == protocol.GetProposedModel:
		request.Respond(&protocol.Response{Body: source.task.body})
	case request.Action.EndHalt:
		source.advanceHaltVote()
	case state.Snapshot.IsHalted && !request.Action.IsRevocation():
		request.Refuse(protocol.RefusalInvalid, "%v", governance.ErrHalted)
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
		if proposal == nil || len(node.actions.listFiles(&proposal.Change)) == 0 {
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
	uploadBytes := 0
	if action.Propose != nil {
		for _, file := range node.actions.listFiles(change) {
			uploadBytes += file.sizeBytes
		}
	}
	switch {
	// New terms need no upload if they keep the trainer.
	case isUpload && uploadBytes == 0, !isUpload && action.Propose != nil && change.CarriesModel():
		return fmt.Errorf("operation %d does not fit the action: a model is proposed with operation %d",
			request.Operation, protocol.BeginModelUpload)
	case isUpload:
		request.AcceptModelUpload(uploadBytes)
	default:
		source.task = node.newOperatorTask(change)
	}
	return nil
}

// checkProposedFile checks and stores the task's next file, once it is uploaded or package catchup has fetched it.
// Every approval comes from a validator that holds the files, so those of an applied change are always available.
func (source *logSource) checkProposedFile() {
	node := source.node
	request := source.request
	task := source.task
	file := task.files[task.checkedCount]
	resume := func() {
		request.IsAnswering = false
		node.requestUpdate(0)
	}
	finish := func() {
		task.checkedCount++
		resume()
	}
	check := func(content []byte) {
		if content == nil {
			resume()
			return
		}
		node.Host.Go(func() func() {
			if err := task.checkContent(file, content); err != nil {
				return func() { request.Refuse(protocol.RefusalInvalid, "%v", err) }
			}
			if request.Operation == protocol.GetProposedModel {
				task.body = append(task.body, content...)
				return finish
			}
			return func() { node.artifacts.Write(file.digest, content, finish) }
		})
	}
	switch {
	case len(task.uploaded) > 0:
		request.IsAnswering = true
		check(task.uploaded[:file.sizeBytes:file.sizeBytes])
		// A subslice would keep the model in memory while the task waits for the ledger.
		task.uploaded = append([]byte(nil), task.uploaded[file.sizeBytes:]...)
	case node.artifacts.Has(file.digest):
		request.IsAnswering = true
		node.artifacts.Read(file.digest, check)
	default:
		source.refuseStalledFetch(file.digest)
	}
}

// checkContent runs outside the event loop.
func (task *operatorTask) checkContent(file proposedFile, content []byte) error {
	if file.isModel {
		return task.change.CheckModel(content)
	}
	if actual := wire.HashBytes(content); actual != file.digest || len(content) != file.sizeBytes {
		return fmt.Errorf("the trainer's archive has digest %v and %d bytes, expected %v and %d",
			actual, len(content), file.digest, file.sizeBytes)
	}
	return nil
}

// refuseStalledFetch ends a task whose model no peer sends. A transfer may take any time while its bytes arrive.
func (source *logSource) refuseStalledFetch(digest wire.Digest) {
	node := source.node
	task := source.task
	now := node.Host.Now()
	passCount, isArriving := node.catchup.Downloads.GetProgress(digest)
	if isArriving || task.progressAt.IsZero() {
		task.progressAt = now
		task.passCount = passCount
	}
	// Silent peers can make a pass outlast the timeout. The first pass may have begun before progressAt.
	timeout := node.TimeoutFactor.Scale(modelFetchTimeout)
	// A round's data can keep a holder's link from carrying any byte of its answer.
	if now.Sub(task.progressAt) >= timeout && passCount >= task.passCount+2 &&
		!node.catchup.MayPeerHoldArtifact(digest, node.listModelApprovers(digest)) {
		source.request.Refuse(protocol.RefusalUnavailable, "no reachable validator has sent model %v for %v; only "+
			"those of the proposer and the approvers hold it, so repeat the command once one of them runs, or have "+
			"the model proposed again", digest, timeout)
	}
}

// listModelApprovers returns the keys of the hospitals that have made or approved an open proposal of the file.
func (node *Node) listModelApprovers(digest wire.Digest) (keys []identity.PublicKey) {
	for _, proposal := range node.state.Governance.ListOpenProposals() {
		if plan := proposal.Change.Plan; proposal.Change.Model != digest && (plan == nil || plan.Trainer != digest) {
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
