package node

import (
	"errors"
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
)

// listAwaitedHospitals returns the hospitals whose validators may hold, or have shown, blocks that this one needs
// before it votes.
func (node *Node) listAwaitedHospitals() (names []string) {
	keys := node.ledger.ListAwaited()
	// A validator that takes part in the ledger often lags for a moment.
	holder, isFound := node.catchup.FindLongerLog()
	if isFound && (!node.ledger.IsReady() || node.ledger.IsBlockMissing()) {
		keys = append(keys, holder)
	}
	for _, hospital := range membership.ListValidators(node.state.Membership.Hospitals) {
		if slices.Contains(keys, hospital.Key) {
			names = append(names, hospital.Name)
		}
	}
	return names
}

// logAwaitedHospitals logs each change of the awaited hospitals, once the peers have had the time to connect.
func (node *Node) logAwaitedHospitals() {
	if node.ledger.IsReady() || node.Host.Now().Sub(node.openedAt) < node.peers.GetContactTimeout() {
		return
	}
	names := node.listAwaitedHospitals()
	if len(names) > 0 && !slices.Equal(names, node.loggedAwaitedHospitals) {
		node.Logger.Warn("not voting, because other validators may hold later entries; run 'fedledger doctor'",
			"awaited_hospitals", names)
	}
	node.loggedAwaitedHospitals = names
}

func (source *logSource) AnswerLossConfirmation() {
	err := source.node.confirmLoss(source.request.Hospitals)
	if err != nil {
		source.request.Refuse(protocol.RefusalInvalid, "%v", err)
		return
	}
	source.request.Respond(&protocol.Response{Status: source.node.GetStatus()})
}

// confirmLoss lets the validator go on without the data of the hospitals with names, or of those named earlier.
func (node *Node) confirmLoss(names []string) error {
	if len(node.listAwaitedHospitals()) == 0 && !node.ledger.IsBlockMissing() {
		return errors.New("the validator waits for no hospital and no block, so there is no loss to confirm")
	}
	if node.firstStart.hasLostLedger || node.isEpochEnded() {
		return errors.New("the validator holds no ledger of the latest epoch to continue; run 'fedledger doctor'")
	}
	hospitals := membership.ListValidators(node.state.Membership.Hospitals)
	// The checks below apply to the union, because a hospital that was named earlier may have returned with its data.
	for _, hospital := range hospitals {
		if node.ledger.IsConfirmedLost(hospital.Key) && !slices.Contains(names, hospital.Name) {
			names = append(slices.Clip(names), hospital.Name)
		}
	}
	var keys []identity.PublicKey
	for _, name := range names {
		index := slices.IndexFunc(hospitals, func(hospital membership.Hospital) bool { return hospital.Name == name })
		if index < 0 || hospitals[index].Key == node.self {
			return fmt.Errorf("%q is not another hospital with a validator in epoch %d", name, node.state.Domain.Epoch)
		}
		keys = append(keys, hospitals[index].Key)
		height := node.peers.GetStatus(hospitals[index].Key).Height
		if node.peers.IsConnected(hospitals[index].Key) && height > node.state.Height {
			return fmt.Errorf("the validator of %q is running at height %d, and this one is at %d: set bootstrap_peer "+
				"to its current address, or have it stopped to abandon its entries", name, height, node.state.Height)
		}
	}
	node.Logger.Warn("the operator has confirmed a loss of data", "lost_hospitals", names,
		"round", node.state.Domain.Round, "log_size", node.state.Frontier.Size)
	holder, _ := node.catchup.FindLongerLog()
	if slices.Contains(keys, holder) || node.peers.GetStatus(holder).Height <= node.state.Height {
		node.catchup.ForgetLongerLog()
	}
	node.ledger.ConfirmLoss(keys)
	node.requestUpdate(0)
	return nil
}
