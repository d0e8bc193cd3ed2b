package workstation

import (
	"errors"
	"testing"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/knownissue"
	"tavora.example/fedledger/internal/testing/ledgertest"
)

func TestGatewayCannotHideARewriteByWithholdingThePrefix(t *testing.T) {
	runSimulated(t, "faulty own validator", func(t *testing.T) {
		original, rewritten := newCluster(t, 4, 2), newCluster(t, 4, 2)
		config := Config{LastReceipt: original.creditRound(1, original.newClient(0, Config{}))[0]}
		rewritten.creditRound(1, rewritten.newClient(1, Config{}))
		checkConflict := func() error {
			_, err := rewritten.newClient(0, config).WaitForRound(t.Context(), 2)
			if err == nil {
				return errors.New("WaitForRound enters round 2, expected a *ConflictError")
			}
			if _, isConflict := errors.AsType[*ConflictError](err); !isConflict {
				t.Fatalf("WaitForRound returns %v, expected a *ConflictError", err)
			}
			return nil
		}
		if err := checkConflict(); err != nil {
			t.Fatalf("with the prefix: %v", err)
		}
		omitPrefix := editResponse(func(response *protocol.Response) { response.Prefix = nil })
		rewritten.setBehavior(omitPrefix, ledgertest.FormatHospital(0))
		knownissue.ExpectFailure(t, "a client accepts an opening without the requested prefix", checkConflict)
	})
}
