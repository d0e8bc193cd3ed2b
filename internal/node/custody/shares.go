package custody

import (
	"errors"
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/core/gateway"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/secagg/merkle"
	"tavora.example/fedledger/internal/wire"
)

// HandleCheckIns verifies and stores this validator's shares of a group from gateway from.
func (custodian *Custodian) HandleCheckIns(from identity.GatewayIndex, delivery *protocol.CheckInDelivery) error {
	state, group := custodian.State, &delivery.Group
	if delivery.Round > state.Domain.Round {
		return ErrEarly
	}
	if delivery.Round < state.Domain.Round || state.Phase == protocol.PhaseRecovery {
		return nil
	}
	if count := len(group.CheckIns); group.Gateway != from || len(delivery.Ciphertexts) != count ||
		len(delivery.Proofs) != count {
		return fmt.Errorf("group of gateway %d has %d check-ins, %d ciphertexts and %d proofs, expected gateway %d "+
			"and equal counts",
			group.Gateway, count, len(delivery.Ciphertexts), len(delivery.Proofs), from)
	}
	if err := round.CheckGroupShape(state.Committee, group); err != nil {
		return err
	}
	sender := &state.Membership.Hospitals[from.GetHospital()]
	if sender.IsMember && len(group.CheckIns) > sender.Quota {
		return fmt.Errorf("group has %d check-ins, expected at most the member's quota of %d",
			len(group.CheckIns), sender.Quota)
	}
	account := gateway.Account{
		Phase: protocol.PhaseCheckIn, Gateway: group.Gateway, IsRemote: group.Hospital != group.Gateway.GetHospital(),
	}
	held := custodian.reserveSlot(account, group.ComputeDigest(state.Domain), nil)
	if held != nil {
		custodian.keepGroup(held, *group)
		custodian.verifyAndStore(held, func() (*record, error) { return custodian.openShares(delivery) })
	}
	return nil
}

// WatchGroups returns a function that reports whether one of the groups that are now being verified or synced is still
// unanswered.
func (custodian *Custodian) WatchGroups() (isAnyPending func() bool) {
	var watched []*storedDelivery
	for _, held := range custodian.deliveries {
		if held.account.Phase == protocol.PhaseCheckIn {
			watched = append(watched, held)
		}
	}
	return func() bool {
		return slices.ContainsFunc(watched, func(held *storedDelivery) bool {
			return held.stored == nil && custodian.deliveries[held.subject] == held
		})
	}
}

// openShares judges each check-in separately, so that one bad workstation does not block its group.
func (custodian *Custodian) openShares(delivery *protocol.CheckInDelivery) (*record, error) {
	if custodian.ShareKey == nil {
		return nil, errors.New("the validator lacks its share key")
	}
	context, group := custodian.State.Context, &delivery.Group
	var (
		positions []int
		claims    []identity.Claim
		sealed    []escrow.SealedShares
	)
	for position := range group.CheckIns {
		checkIn, ciphertext := &group.CheckIns[position], delivery.Ciphertexts[position]
		claim, err := context.GetCheckInClaim(group, checkIn)
		if err == nil && merkle.VerifyLeaf(checkIn.CiphertextRoot, len(context.Committee.Keys), int(custodian.Self),
			wire.HashBytes(ciphertext), delivery.Proofs[position]) {
			positions, claims = append(positions, position), append(claims, claim)
			entry := escrow.SealedShares{
				Workstation: checkIn.Workstation, Commitments: checkIn.Commitments, Ciphertext: ciphertext,
			}
			if position < len(delivery.Hints) {
				entry.Hints = delivery.Hints[position]
			}
			sealed = append(sealed, entry)
		}
	}
	forged := identity.FindInvalidClaims(claims)
	verified := &record{Accepted: protocol.NewBitmap(len(group.CheckIns))}
	for index, shares := range escrow.OpenShares(custodian.ShareKey, context.Domain, context.Scheme,
		int(custodian.Self), sealed) {
		if shares != nil && !slices.Contains(forged, index) {
			verified.Accepted.Set(positions[index])
			verified.Shares = append(verified.Shares, storedShares{
				CheckIn: claims[index].Digest,
				MaskKey: shares[escrow.MaskKey], SelfMaskSeed: shares[escrow.SelfMaskSeed],
			})
			if context.Scheme.MaskLayerCount > 1 {
				verified.SecondKeyShares = append(verified.SecondKeyShares, shares[escrow.SecondMaskKey])
			}
		}
	}
	return verified, nil
}
