package gateway

import (
	"errors"
	"fmt"
	"slices"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/secagg/escrow"
)

// checkInRequest is a signed check-in with each validator's ciphertext. It is immutable.
type checkInRequest struct {
	signed      *protocol.CheckIn
	ciphertexts [][]byte
	// budgetReport may be nil. The ledger verifies it.
	budgetReport *protocol.BudgetReport
}

// addCheckIn queues a check-in that its own workstation sent. The gateway answers connection only to refuse it.
//
// The deadline refuses no check-in, because only the roster tells whether one is late. An own one may have waited in
// the queue of a busy process, and a remote one at its own gateway, which has failed since.
func (gateway *Gateway) addCheckIn(connection *Connection, request *checkInRequest) {
	workstation := request.signed.Workstation
	if original := gateway.submissions.findEqualCheckIn(request); original != nil {
		connection.attachSubmission(original)
		return
	}
	if gateway.submissions.isSuperseded(request.signed) {
		connection.respond(refuseAsReplaced(workstation))
		return
	}
	submission := gateway.admit(connection, workstation, submissionVerifying, false)
	if submission == nil {
		return
	}
	submission.checkIn = request
	gateway.runWork(func() func() {
		err := request.verify(gateway.Round, gateway.Index, submission.hospital)
		return func() {
			if err != nil {
				gateway.submissions.dropSubmission(submission, protocol.Refuse(protocol.RefusalInvalid, "%v", err))
			} else if submission.state == submissionVerifying {
				gateway.submissions.selectCheckIn(submission)
			}
		}
	})
}

// verify checks all that does not need a validator's share key.
func (request *checkInRequest) verify(
	context *round.Context, gateway identity.GatewayIndex, hospital identity.HospitalIndex,
) error {
	group := protocol.CheckInGroup{Gateway: gateway, Hospital: hospital, CheckIns: []protocol.CheckIn{*request.signed}}
	if err := round.CheckGroupShape(context.Committee, &group); err != nil {
		return err
	}
	isTooLong := func(ciphertext []byte) bool { return len(ciphertext) > escrow.CiphertextLength }
	if len(request.ciphertexts) != len(context.Committee.Keys) || slices.ContainsFunc(request.ciphertexts, isTooLong) {
		return fmt.Errorf("check-in has %d ciphertexts, expected %d of at most %d bytes",
			len(request.ciphertexts), len(context.Committee.Keys), escrow.CiphertextLength)
	}
	claim, err := context.GetCheckInClaim(&group, request.signed)
	if err != nil {
		return err
	}
	root := protocol.BuildCiphertextTree(request.ciphertexts).GetRoot()
	if root != request.signed.CiphertextRoot || !claim.Key.Verify(claim.Digest, claim.Signature) {
		return errors.New("the check-in's signature does not cover this round and these ciphertexts")
	}
	return nil
}
