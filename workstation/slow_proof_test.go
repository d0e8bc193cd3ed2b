package workstation

import (
	"testing"
	"testing/synctest"

	"tavora.example/fedledger/internal/protocol"
)

func TestSlowProofStartsNoSearchForTheOwnGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newCluster(t, 4, 1)
		update := cluster.prepareUpdate()
		// The proof of this refusal waits for the round's result, and so times out.
		cluster.setBehavior(restrictTo(refuseWith(protocol.RefusalLate), protocol.BeginUpload), cluster.listOrder()[0])
		requireValue(update.Submit(t.Context()))
		if err := update.round.client.recoverOwnValidator(t.Context()); err != nil {
			t.Errorf("error is %v, expected that the own gateway counts as reachable", err)
		}
	})
}
