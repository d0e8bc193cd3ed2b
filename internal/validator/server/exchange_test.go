package server

import (
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
)

func TestReceiptDoesNotAcceptAnUpload(t *testing.T) {
	for _, proof := range []*auditlog.Proof{nil, {}} {
		connected := &client{session: &testSession{}}
		begun := &exchange{operation: protocol.BeginUpload, replies: make(chan reply, 1)}
		connected.handleReply(begun, &protocol.Response{Proof: proof})
		result := <-begun.replies
		if isAccepted := result.upload != nil; isAccepted != (proof == nil) {
			t.Errorf("with proof=%v, isAccepted is %t, expected %t", proof, isAccepted, !isAccepted)
		}
	}
}
