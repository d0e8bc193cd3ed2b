package workstation

import (
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/protocol"
)

// After the deadline other hospitals only refuse, so a request to them adds load and then cancels the punctual upload.
func TestPunctualUploadStaysAtAnOverloadedGatewayAfterTheDeadline(t *testing.T) {
	runSimulated(t, "receipt after 100s", func(t *testing.T) {
		cluster := newCluster(t, 7, 1)
		update, order := cluster.prepareUpdate(), cluster.listOrder()
		cluster.setBehavior(restrictTo(refuseWith(protocol.RefusalLate), protocol.BeginUpload), order[1:]...)
		cluster.setBehavior(restrictTo(answerAfter(100*time.Second), protocol.Countersign), order[0])
		update.round.uploadEnd.Store(new(time.Now().Add(time.Second)))
		requireValue(update.Submit(t.Context()))
		if actual := cluster.listReceivers(protocol.BeginUpload); !slices.Equal(actual, order[:1]) {
			t.Errorf("the upload was offered to %v, expected %v", actual, order[:1])
		}
	})
}
