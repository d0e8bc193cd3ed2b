package gateway

import (
	"errors"
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/parallel"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/secagg/merkle"
	"tavora.example/fedledger/internal/wire"
)

// maxHintBytes bounds the hints that one hospital's check-ins add to a gateway's egress: 2 s at 100 Mbit/s.
// A larger hospital's check-ins go without, and cost each validator twice the time (journal/share-escrow.md).
const maxHintBytes = 24 << 20

// AddCheckIn queues a check-in that its own workstation sent. The gateway calls reply only to refuse it; the
// member is nil if it did so at once.
func (gateway *Gateway) AddCheckIn(
	checkIn *protocol.CheckIn, ciphertexts [][]byte, reply func(*protocol.Response),
) *Member {
	member, refusal := gateway.admit(checkIn.Workstation)
	if refusal != nil {
		reply(refusal)
		return nil
	}
	member.reply, member.checkIn, member.ciphertexts = reply, checkIn, ciphertexts
	context := gateway.State.Context
	gateway.runWork(func() func() {
		if err := verifyCheckIn(context, member.hospital, checkIn, ciphertexts); err != nil {
			return func() { gateway.dropMember(member, protocol.Refuse(protocol.RefusalInvalid, "%v", err)) }
		}
		return func() { gateway.recordArrival(member) }
	})
	return member
}

// verifyCheckIn checks all that does not need another validator's share key.
func verifyCheckIn(context *round.Context, hospital int, checkIn *protocol.CheckIn, ciphertexts [][]byte) error {
	group := protocol.CheckInGroup{Hospital: uint16(hospital), CheckIns: []protocol.CheckIn{*checkIn}}
	if err := round.CheckGroupShape(context.Committee, &group); err != nil {
		return err
	}
	if len(ciphertexts) != len(context.Committee.Keys) ||
		slices.ContainsFunc(ciphertexts, func(ciphertext []byte) bool {
			return len(ciphertext) > escrow.CiphertextLength
		}) {
		return fmt.Errorf("check-in has %d ciphertexts, expected %d of at most %d bytes",
			len(ciphertexts), len(context.Committee.Keys), escrow.CiphertextLength)
	}
	claim, err := context.GetCheckInClaim(hospital, checkIn)
	if err != nil {
		return err
	}
	if protocol.BuildCiphertextTree(ciphertexts).GetRoot() != checkIn.CiphertextRoot ||
		!claim.Key.Verify(claim.Digest, claim.Signature) {
		return errors.New("the check-in's signature does not cover this round and these ciphertexts")
	}
	return nil
}

// deliverGroup sends each validator the check-ins of sealed with its own ciphertexts.
func (gateway *Gateway) deliverGroup(sealed *bundle) {
	context := gateway.State.Context
	group := protocol.CheckInGroup{Gateway: uint16(gateway.Self), Hospital: uint16(sealed.hospital)}
	var ciphertexts [][][]byte
	for _, member := range sealed.members {
		group.CheckIns, ciphertexts = append(group.CheckIns, *member.checkIn), append(ciphertexts, member.ciphertexts)
	}
	var hints []escrow.Hints
	if gateway.State.CountExpected(sealed.hospital)*len(context.Committee.Keys)*len(group.CheckIns[0].Commitments) <=
		maxHintBytes {
		hints = make([]escrow.Hints, len(group.CheckIns))
	}
	gateway.runWork(func() func() {
		trees := make([]*merkle.Tree, len(ciphertexts))
		parallel.ForEach(len(trees), func(position int) {
			trees[position] = protocol.BuildCiphertextTree(ciphertexts[position])
			if hints != nil {
				hints[position] = group.CheckIns[position].Commitments.ComputeHints()
			}
		})
		outgoing := &delivery{
			subject:     group.ComputeDigest(context.Domain),
			probeKind:   wire.KindCheckInProbe,
			payloadKind: protocol.PayloadCheckIns,
			encodeCertificate: func(acknowledgements []protocol.Acknowledgement) []byte {
				return wire.Encode(protocol.CheckInCertificate{Group: group, Acknowledgements: acknowledgements})
			},
		}
		for index := range context.Committee.Keys {
			part := protocol.CheckInDelivery{Round: context.Domain.Round, Group: group, Hints: hints}
			for position, tree := range trees {
				part.Ciphertexts = append(part.Ciphertexts, ciphertexts[position][index])
				part.Proofs = append(part.Proofs, tree.ProveLeaf(index))
			}
			outgoing.recipients = append(outgoing.recipients,
				recipient{message: wire.NewMessage(wire.KindCheckInDelivery, part)})
		}
		return func() { gateway.startDelivery(sealed, outgoing) }
	})
}
