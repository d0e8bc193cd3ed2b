package nodetest

import (
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// MakeCheckInCertificate delivers the check-ins of the workstations of one member as its gateway would, and returns
// their certificate with all acknowledgements.
func (cluster *Cluster) MakeCheckInCertificate(workstations ...*Workstation) *protocol.CheckInCertificate {
	hospital := identity.HospitalIndex(workstations[0].Home.Index)
	group := protocol.CheckInGroup{Gateway: hospital.GetGateway(), Hospital: hospital}
	for _, workstation := range workstations {
		workstation.Prepare(cluster.listRunning()[0])
		group.CheckIns = append(group.CheckIns, *workstation.CheckIn.CheckIn)
	}
	domain := workstations[0].Opening.Domain
	delivered := &Batch{Subject: group.ComputeDigest(domain)}
	delivered.Manifest.Commitment.Gateway = group.Gateway
	for index := range cluster.Committee.Keys {
		delivery := protocol.CheckInDelivery{Round: domain.Round, Group: group}
		for _, workstation := range workstations {
			ciphertexts := workstation.CheckIn.Ciphertexts
			delivery.Ciphertexts = append(delivery.Ciphertexts, ciphertexts[index])
			delivery.Proofs = append(delivery.Proofs, protocol.BuildCiphertextTree(ciphertexts).ProveLeaf(index))
		}
		delivered.Deliveries = append(delivered.Deliveries, wire.NewMessage(wire.KindCheckInDelivery, delivery))
	}
	return &protocol.CheckInCertificate{Group: group, Acknowledgements: cluster.DeliverToAll(delivered)}
}

// DeliverToAll is Deliver to each validator. It returns the acknowledgements in order of signer.
func (cluster *Cluster) DeliverToAll(batch *Batch) []protocol.Acknowledgement {
	recipients := make([]int, len(cluster.Committee.Keys))
	for index := range recipients {
		recipients[index] = index
	}
	acknowledgements := cluster.Deliver(batch, recipients...)
	slices.SortFunc(acknowledgements, func(left, right protocol.Acknowledgement) int {
		return int(left.Attestation.Signer) - int(right.Attestation.Signer)
	})
	return acknowledgements
}

// CheckInWithMembers admits all workstations, those of members by their certificates, and masks their updates.
func (cluster *Cluster) CheckInWithMembers() {
	hospitalSize := len(cluster.Workstations) / len(cluster.Validators)
	firstOfMember := hospitalSize * len(cluster.Committee.Keys)
	for group := range slices.Chunk(cluster.Workstations[firstOfMember:], hospitalSize) {
		certificate := cluster.MakeCheckInCertificate(group...)
		group[0].Home.BroadcastPayload(group[0].GetRound(), protocol.PayloadCheckIns, certificate)
	}
	cluster.CheckIn(cluster.Workstations[:firstOfMember]...)
	for _, workstation := range cluster.Workstations {
		cluster.RequireNoError(workstation.Mask(workstation.FetchRoster(cluster.listRunning()[0])))
	}
}

// UploadAsMember orders one batch of the workstations of one member.
func (cluster *Cluster) UploadAsMember(workstations ...*Workstation) {
	batch := cluster.MakeBatch(workstations[0].Home.Index, nil, workstations...)
	cluster.Certify(workstations[0].GetRound(), batch, cluster.DeliverToAll(batch)...)
}
