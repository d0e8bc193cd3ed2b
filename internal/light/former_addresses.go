package light

import (
	"slices"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/identity"
)

// Without a quorum, the gateway dials former addresses for the last formerAddressTimeout of each addressSearchPeriod.
const (
	addressSearchPeriod  = 12 * time.Second
	formerAddressTimeout = 3 * time.Second
)

// addressSearch finds the validators whose moves a return to older backups has undone.
type addressSearch struct {
	// former holds the validators' addresses from before the round of Node.context.
	former []auditlog.EpochValidator
	// startedAt is zero while the gateway does not search.
	startedAt time.Time
	// selected holds the former address that is dialed instead of the latest one.
	selected map[identity.PublicKey]string
}

// listFormerAddresses returns the other addresses that the process has known for validators.
func (light *Node) listFormerAddresses(validators []auditlog.EpochValidator) []auditlog.EpochValidator {
	entered := auditlog.ListEpochValidators(light.context.Membership.Hospitals)
	return submission.ListFormerAddresses(slices.Concat(light.addressSearch.former, entered), validators)
}

// applyFormerAddresses replaces addresses in validators. A validator keeps the one at which it is connected.
func (light *Node) applyFormerAddresses(validators []auditlog.EpochValidator) {
	search, now := &light.addressSearch, light.Host.Now()
	// The wait for later epochs must reach each honest validator at its latest address.
	if light.peers.HasQuorum(light.trust.verifier.GetCommittee()) || !light.trust.isConfirmed() {
		search.startedAt = time.Time{}
	} else if search.startedAt.IsZero() {
		search.startedAt = now
	}
	elapsed, period := now.Sub(search.startedAt), light.TimeoutFactor.Scale(addressSearchPeriod)
	candidates := map[identity.PublicKey][]string{}
	if !search.startedAt.IsZero() && elapsed%period >= period-light.TimeoutFactor.Scale(formerAddressTimeout) {
		for _, former := range slices.Backward(light.listFormerAddresses(validators)) {
			candidates[former.Key] = append(candidates[former.Key], former.Address)
		}
	}
	for index, validator := range validators {
		switch addresses := candidates[validator.Key]; {
		case light.peers.IsConnectedAt(validator.Key, now):
		case len(addresses) > 0:
			search.selected[validator.Key] = addresses[int(elapsed/period)%len(addresses)]
		default:
			delete(search.selected, validator.Key)
		}
		if address, isSelected := search.selected[validator.Key]; isSelected {
			validators[index].Address = address
		}
	}
}
