package workstation

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/protocol"
)

func TestEachUploadOfAPunctualUpdateMayEndAfterTheDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newCluster(t, 4, 1)
		update := cluster.prepareUpdate()
		var actual []bool
		cluster.setBehavior(func(
			ctx context.Context, request *protocol.Request, serve func() *protocol.Response,
		) (*protocol.Response, error) {
			if request.Operation == protocol.BeginUpload {
				actual = append(actual, request.IsRepeated)
			}
			return stateLongTime(failAfter(time.Second))(ctx, request, serve)
		}, cluster.listOrder()[0])
		requireValue(update.Submit(t.Context()))
		if expected := []bool{true, true}; !slices.Equal(actual, expected) {
			t.Errorf("IsRepeated of the own gateway's uploads is %v, expected %v", actual, expected)
		}
	})
}
