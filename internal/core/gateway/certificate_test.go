package gateway

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/ledger/mempool"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

type countingLedger struct{ payloadCount int }

func (ledger *countingLedger) Submit(protocol.PayloadKind, []byte) wire.Digest {
	ledger.payloadCount++
	return wire.Digest{}
}

// A rejected batch returns its slot, so the slots alone do not bound the certificates.
func TestCertificatesOfOneAccountCannotSpendTheLedgerQuota(t *testing.T) {
	ledger := &countingLedger{}
	shared := &environment{Config: Config{Ledger: ledger, Round: &round.Context{}}}
	shared.RequestUpdate = func(time.Duration) {}
	submitter := &certifier{
		environment: shared, submissions: &submissionList{}, bundles: &bundleList{environment: shared},
		slots: &slotCounter{isExhausted: map[Account]bool{}}, certificateCounts: map[Account]int{},
	}
	for range mempool.QuotaPayloadCount {
		outgoing := &delivery{encodeCertificate: func([]protocol.Acknowledgement) []byte { return nil }}
		submitter.submitCertificate(&bundle{state: bundleDelivering, delivery: outgoing}, nil)
	}
	const accountCount = 4
	limit := mempool.QuotaPayloadCount * 3 / 4 / accountCount
	if ledger.payloadCount < mempool.MaxBatchCount || ledger.payloadCount > limit {
		t.Errorf("payloadCount is %d, expected %d to %d", ledger.payloadCount, mempool.MaxBatchCount, limit)
	}
}
