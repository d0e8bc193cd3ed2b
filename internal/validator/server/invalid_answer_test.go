package server

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
)

func TestOnlyInvalidOrAbandonedProofsAreCharged(t *testing.T) {
	invalid := protocol.Refuse(protocol.RefusalInvalid, "invalid norm proof")
	for _, test := range []struct {
		operation protocol.Operation
		response  *protocol.Response
		isCharged bool
	}{
		{protocol.SubmitAnswer, invalid, true},
		{protocol.SubmitRefutations, invalid, true},
		{protocol.SubmitAnswer, nil, true},
		{protocol.SubmitAnswer, &protocol.Response{}, false},
		{protocol.SubmitAnswer, protocol.Refuse(protocol.RefusalUnavailable, "no quota"), false},
		{protocol.GetRoster, invalid, false},
	} {
		if cost := priceVerification(test.operation, test.response); (cost >= 7*time.Millisecond) != test.isCharged {
			t.Errorf("operation %d with response %+v costs %v", test.operation, test.response, cost)
		}
	}
}
