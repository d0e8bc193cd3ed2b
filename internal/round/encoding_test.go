package round_test

import (
	"testing"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
)

func TestOnlyTheDeterministicEncodingOfABodyIsValid(t *testing.T) {
	committee := newFixture(4).Committee
	payload := newPayload(0, protocol.PayloadResult, protocol.Result{})
	if err := round.ValidatePayload(committee, payload); err != nil {
		t.Fatal(err)
	}
	for name, body := range map[string]byte{"null": 0xf6, "undefined": 0xf7, "an empty map": 0xa0} {
		payload.Body = []byte{body}
		if round.ValidatePayload(committee, payload) == nil {
			t.Errorf("%s is a valid result vote", name)
		}
	}
}
