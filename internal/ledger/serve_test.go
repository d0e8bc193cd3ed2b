package ledger

import (
	"testing"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/wire"
)

type lookupCountingStore struct {
	store.Store
	lookupCount int
}

func (counting *lookupCountingStore) Get([]byte) ([]byte, bool) {
	counting.lookupCount++
	return nil, false
}

func TestPayloadRequestCostsAtMostOneMissAndNoRepetition(t *testing.T) {
	locators, held := make([]Locator, 100), make([]*protocol.Payload, 100)
	for index := range locators {
		if index%2 == 0 {
			locators[index].Digest = wire.Digest{1, byte(index)}
		} else {
			held[index] = &protocol.Payload{}
		}
	}
	records := &lookupCountingStore{}
	payloads := archive{records, &identity.Committee{}}.collectPayloads(locators, held)
	if len(payloads) != 1 || records.lookupCount != 1 {
		t.Errorf("the answer has %d payloads after %d lookups, expected 1 and 1", len(payloads), records.lookupCount)
	}
}
