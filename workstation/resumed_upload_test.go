package workstation

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"tavora.example/fedledger/internal/protocol"
)

func TestUploadKeepsItsIDAtOneGatewayAndHasAnotherAtTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newCluster(t, 4, 1)
		update := cluster.prepareUpdate()
		uploadIDs := make([][]uint64, 2)
		for index, hospital := range cluster.listOrder()[:2] {
			cluster.setBehavior(func(
				_ context.Context, request *protocol.Request, serve func() *protocol.Response,
			) (*protocol.Response, error) {
				if request.Operation == protocol.BeginUpload {
					uploadIDs[index] = append(uploadIDs[index], request.UploadID)
				}
				if request.Operation == protocol.FinishUpload && index == 0 {
					return nil, errors.New("connection reset")
				}
				return serve(), nil
			}, hospital)
		}
		requireValue(update.Submit(t.Context()))
		own, remote := uploadIDs[0], uploadIDs[1]
		if len(own) < 2 || own[0] == 0 || own[0] != own[1] || len(remote) == 0 || remote[0] == own[0] {
			t.Errorf("the IDs are %v at the own gateway and %v at the next, expected one ID for each", own, remote)
		}
	})
}

func TestFalseReceivedBytesCostOnlyTheAttempt(t *testing.T) {
	for _, receivedBytes := range []int{-4, 1, 1 << 40} {
		synctest.Test(t, func(t *testing.T) {
			cluster := newCluster(t, 4, 1)
			update := cluster.prepareUpdate()
			cluster.setBehavior(editResponse(func(response *protocol.Response) {
				response.ReceivedBytes = receivedBytes
			}), cluster.listOrder()[0])
			requireValue(update.Submit(t.Context()))
		})
	}
}

func TestUploadStaysAtAnOwnGatewayThatKeepsAStepOfEachConnection(t *testing.T) {
	const failureCount = 3
	synctest.Test(t, func(t *testing.T) {
		cluster := newClusterOfSize(t, 4, 1, failureCount*protocol.UploadStepBytes/4)
		update := cluster.prepareUpdate()
		own, lostCount := cluster.listOrder()[0], 0
		cluster.setBehavior(func(
			_ context.Context, request *protocol.Request, serve func() *protocol.Response,
		) (*protocol.Response, error) {
			if lostCount == failureCount {
				return serve(), nil
			}
			if request.Operation == protocol.FinishUpload {
				lostCount++
				return nil, errors.New("connection reset")
			}
			response := serve()
			response.ReceivedBytes = lostCount * protocol.UploadStepBytes
			return response, nil
		}, own)
		requireValue(update.Submit(t.Context()))
		actual := cluster.receivers[protocol.BeginUpload]
		if expected := slices.Repeat([]string{own}, failureCount+1); !slices.Equal(actual, expected) {
			t.Errorf("the uploads go to %v, expected %v", actual, expected)
		}
	})
}
