package light

import (
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/wire"
)

// getLatestHospitals returns those of the latest certified round that the process knows, entered or not.
func (light *Node) getLatestHospitals() (wire.Domain, []membership.Hospital) {
	if later := light.laterOpening; later != nil && later.Domain.Round > light.context.Domain.Round {
		return later.Domain, later.Hospitals
	}
	return light.context.Domain, light.context.Membership.Hospitals
}

// updateAddresses reads a later opening from any one validator while the process reaches no quorum, because the others
// may have moved. Entering its round still needs f+1 of them.
func (light *Node) updateAddresses() {
	committee := light.trust.verifier.GetCommittee()
	// The keys of an ended epoch could state false addresses of the validators that would prove its end.
	if light.peers.HasQuorum(committee) || !light.trust.isConfirmed() {
		return
	}
	known, _ := light.getLatestHospitals()
	isAhead := func(key identity.PublicKey) bool { return light.peers.GetStatus(key).Round > known.Round }
	if !slices.ContainsFunc(committee.Keys, isAhead) {
		return
	}
	if fetched := light.reader.readOpening(known.Round+1, 0); fetched != nil {
		light.laterOpening = &fetched.value.(*submission.Opening).Opening
	}
}

// listValidators returns those of the latest epoch, with their latest known addresses.
func (light *Node) listValidators() []auditlog.EpochValidator {
	domain, hospitals := light.getLatestHospitals()
	if domain.Epoch < light.trust.verifier.GetEpoch() {
		_, proven := light.trust.verifier.GetEpochStart()
		return slices.Clone(proven)
	}
	return auditlog.ListEpochValidators(hospitals)
}
