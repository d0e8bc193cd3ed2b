package workstation

import (
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/protocol"
)

func TestUploadDoesNotWaitForAGatewayThatHasLongBeenSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newCluster(t, 4, 1)
		update := cluster.prepareUpdate()
		cluster.setBehavior(beSilent, cluster.listOrder()[0])
		time.Sleep(time.Until(update.round.getUploadEnd()) - time.Second)
		requireValue(update.Submit(t.Context()))
		if delay := time.Since(update.round.getUploadEnd()); delay >= 0 {
			t.Errorf("the upload ends %v after the deadline, expected before it", delay)
		}
	})
}

func TestOwnGatewayIsNotProbedAfterTheUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newCluster(t, 4, 1)
		update := cluster.prepareUpdate()
		requireValue(update.Submit(t.Context()))
		time.Sleep(time.Until(update.round.getUploadEnd()))
		if receivers := cluster.listReceivers(protocol.GetStatus); len(receivers) > 0 {
			t.Errorf("%v have been probed, expected nobody", receivers)
		}
	})
}
