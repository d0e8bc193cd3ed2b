package workstation

import (
	"bytes"
	"testing"
	"testing/synctest"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

func TestModelOfAnEarlierRoundDoesNotEvictTheCurrentOne(t *testing.T) {
	// With downloadIndex 0, the current round finds its model in the cache, as after a rollback of the model.
	for _, downloadIndex := range []int{2, 0} {
		synctest.Test(t, func(t *testing.T) {
			cluster := newCluster(t, 4, 1)
			client := cluster.newClient(0, Config{})
			var rounds []*Round
			for index := range uint64(2) {
				rounds = append(rounds, requireValue(client.WaitForRound(t.Context(), index+1)))
				cluster.EndRound(auditlog.OutcomeAborted)
			}
			rounds = append(rounds, cluster.joinRound(3, client)...)
			requireValue(rounds[downloadIndex].GetModel(t.Context()))
			requireValue(rounds[2].GetModel(t.Context()))

			earlierModel := trainModel(cluster.Model, 1)
			rounds[1].opening.Model = wire.HashBytes(earlierModel)
			serveModel := editResponse(func(response *protocol.Response) {
				*response = protocol.Response{Body: earlierModel}
			})
			cluster.setBehavior(restrictTo(serveModel, protocol.GetArtifact), cluster.listOrder()...)
			for range 2 {
				if !bytes.Equal(requireValue(rounds[1].GetModel(t.Context())), earlierModel) {
					t.Error("GetModel of round 2 returns another round's model")
				}
			}
			_, err := rounds[2].Mask(trainModel(cluster.Model, 1))
			if count := len(cluster.listReceivers(protocol.GetArtifact)); err != nil || count != 2 {
				t.Errorf("Mask returns %v after %d downloads, expected nil after 2", err, count)
			}
		})
	}
}
