package workstation

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"testing/synctest"

	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/wire"
)

// checkInStore keeps each content in order.
type checkInStore [][]byte

func (store *checkInStore) appendContent(content []byte) error {
	*store = append(*store, content)
	return nil
}

// maskWithStoredCheckIn returns the masked bytes of trained, and the contents from before and after the masking.
func (cluster *cluster) maskWithStoredCheckIn(trained []byte) (masked []byte, store checkInStore) {
	ctx := cluster.t.Context()
	round := requireValue(cluster.newClient(0, Config{}).WaitForRound(ctx, 1))
	if err := errors.Join(round.StoreCheckIn(trained, testSampleCount, store.appendContent),
		round.CheckIn(ctx, testSampleCount)); err != nil {
		cluster.t.Fatal(err)
	}
	cluster.SealRoster()
	return requireValue(cluster.maskToBytes(round, trained)), store
}

func (cluster *cluster) maskToBytes(round *Round, trained []byte) ([]byte, error) {
	requireValue(round.WaitForRoster(cluster.t.Context()))
	requireValue(round.GetModel(cluster.t.Context()))
	update, err := round.Mask(trained)
	if err != nil {
		return nil, err
	}
	var masked bytes.Buffer
	requireValue(update.masked.WriteTo(&masked))
	return masked.Bytes(), nil
}

func (cluster *cluster) restoreRound(trained, content []byte) (*Round, error) {
	round := requireValue(cluster.newClient(0, Config{}).WaitForRound(cluster.t.Context(), 1))
	_, err := round.RestoreCheckIn(trained, content, new(checkInStore).appendContent)
	return round, err
}

// The first content is what a copy of the directory from before the masking holds.
func TestEachRestoredCheckInMasksTheSameBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newCluster(t, 4, 1)
		trained := trainModel(cluster.Model, 0.3)
		expected, store := cluster.maskWithStoredCheckIn(trained)
		for attempt := range 16 {
			round := requireValue(cluster.restoreRound(trained, store[attempt%2]))
			if !bytes.Equal(requireValue(cluster.maskToBytes(round, trained)), expected) {
				t.Fatalf("attempt %d has masked other bytes, expected those of the first process", attempt)
			}
		}
	})
}

func TestStoredCheckInMasksNoOtherVector(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newCluster(t, 4, 1)
		trained, other := trainModel(cluster.Model, 0.3), trainModel(cluster.Model, 0.4)
		_, store := cluster.maskWithStoredCheckIn(trained)
		for expected, change := range map[string]func(*storedCheckIn){
			"not of the opening":     func(stored *storedCheckIn) { stored.Opening[0]++ },
			"another trained file":   func(stored *storedCheckIn) { stored.Trained[0]++ },
			"another executable":     func(stored *storedCheckIn) { stored.Program[0]++ },
			"masked for the roster":  func(stored *storedCheckIn) { stored.Roster[0]++ },
			"has other commitments ": func(stored *storedCheckIn) { stored.Seed[0]++ },
		} {
			stored := requireValue(wire.Decode[storedCheckIn](store[1]))
			change(stored)
			round, err := cluster.restoreRound(trained, wire.Encode(stored))
			if err == nil {
				_, err = cluster.maskToBytes(round, trained)
			}
			if err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("the error is %v, expected one with %q", err, expected)
			}
		}
		round := requireValue(cluster.restoreRound(trained, store[0]))
		_, maskErr := cluster.maskToBytes(round, other)
		_, encodedErr := round.MaskEncoded(fillOnes)
		if GetOutcome(maskErr) != OutcomeRefused || GetOutcome(encodedErr) != OutcomeRefused {
			t.Errorf("other updates give the errors %v and %v, expected two refusals", maskErr, encodedErr)
		}
	})
}

// A ledger that has lost the roster would admit the check-in again, and then release the secret of a dropout.
func TestRestoredCheckInIsSentOnlyBeforeItsFirstMasking(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newCluster(t, 4, 1)
		trained := trainModel(cluster.Model, 0.3)
		_, store := cluster.maskWithStoredCheckIn(trained)
		for index, isExpected := range []bool{true, false} {
			previousCount := len(cluster.listReceivers(protocol.SubmitCheckIn))
			err := requireValue(cluster.restoreRound(trained, store[index])).CheckIn(t.Context(), testSampleCount)
			if isSent := len(cluster.listReceivers(protocol.SubmitCheckIn)) > previousCount; isSent != isExpected ||
				err != nil {
				t.Errorf("content %d: isSent=%t with error %v, expected %t", index, isSent, err, isExpected)
			}
		}
	})
}
