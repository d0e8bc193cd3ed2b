package workstation

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"math"
	"net/http"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/ledgertest"
)

// trainModel returns a copy of a flat model whose last parameter is value.
func trainModel(model []byte, value float32) []byte {
	return binary.LittleEndian.AppendUint32(bytes.Clone(model[:len(model)-4]), math.Float32bits(value))
}

func TestRoundOverOneTLSConnection(t *testing.T) {
	cluster, ctx := newCluster(t, 4, 1), t.Context()
	var connectionCount atomic.Int32
	client := requireValue(NewClient(Config{
		Genesis: cluster.genesis, Key: NewKeyFromSeed(ledgertest.DeriveSeed("workstation-0")),
		Address: cluster.StartServer(t, func(*protocol.Response) {}), SilenceTimeout: time.Minute,
		WrapRoundTripper: func(inner http.RoundTripper) http.RoundTripper {
			connectionCount.Add(1)
			return inner
		},
	}))
	defer client.Close()
	round := cluster.joinRound(1, client)[0]
	receipt := requireValue(round.Submit(ctx, trainModel(requireValue(round.GetModel(ctx)), 0.5)))
	if receipt.Round != 1 || receipt.Workstation != "workstation-0" || receipt.Hospital != "hospital-0" ||
		receipt.SampleCount != testSampleCount {
		t.Errorf("receipt is %+v", receipt)
	}
	cluster.EndRound(auditlog.OutcomePublished)
	if result := requireValue(round.WaitForResult(ctx)); !result.IsPublished || connectionCount.Load() != 1 {
		t.Errorf("result is %+v after %d connections, expected a published round after 1",
			result, connectionCount.Load())
	}
}

func TestReceiptVerifiesOfflineAcrossEpochs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newCluster(t, 4, 1)
		first := requireValue(cluster.prepareUpdate().Submit(t.Context()))
		cluster.EndEpoch()
		cluster.EndEpoch()
		restarted := cluster.newClient(0, Config{})
		second := requireValue(cluster.joinRound(3, restarted)[0].Submit(t.Context(), cluster.Model))
		again := requireValue(restarted.GetReceipt(t.Context(), 1))
		if again.Entry != first.Entry || len(second.Epochs) != 2 {
			t.Fatalf("the entry after a restart is %s with %d epochs, expected %s with 2",
				again.Entry, len(second.Epochs), first.Entry)
		}
		for _, receipt := range []*Receipt{first, again, second} {
			var stored Receipt
			if err := errors.Join(json.Unmarshal(requireValue(json.Marshal(receipt)), &stored),
				VerifyReceipt(cluster.genesis, &stored)); err != nil {
				t.Error(err)
			}
		}
		for name, falsify := range map[string]func(*Receipt){
			"sample count": func(receipt *Receipt) { receipt.SampleCount++ },
			"hospital":     func(receipt *Receipt) { receipt.Hospital = "hospital-1" },
			"round":        func(receipt *Receipt) { receipt.Round, receipt.Entry = 1, first.Entry },
			"epochs":       func(receipt *Receipt) { receipt.Epochs = receipt.Epochs[1:] },
		} {
			falsified := *second
			falsify(&falsified)
			if VerifyReceipt(cluster.genesis, &falsified) == nil {
				t.Errorf("a receipt with false %s verifies", name)
			}
		}
		if VerifyReceipt(newCluster(t, 4, 2).genesis, first) == nil {
			t.Error("a receipt verifies on another ledger")
		}
	})
}

func TestRefusedUpdateLeavesTheSecretsUnused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newCluster(t, 4, 1)
		client := cluster.newClient(0, Config{})
		round := cluster.joinRound(1, client)[0]
		for reason, trained := range map[string][]byte{
			"not finite":    trainModel(cluster.Model, float32(math.NaN())),
			"trained model": []byte("no safetensors file"),
		} {
			if _, err := round.Submit(t.Context(), trained); GetOutcome(err) != OutcomeRefused ||
				!strings.Contains(err.Error(), reason) {
				t.Errorf("error is %v, expected a refusal with %q", err, reason)
			}
		}
		requireValue(round.Submit(t.Context(), cluster.Model))
		if _, err := requireValue(client.WaitForRound(t.Context(), 0)).MaskEncoded(fillOnes); !errors.Is(err,
			ErrAlreadyMasked) {
			t.Errorf("error is %v, expected ErrAlreadyMasked", err)
		}
		if uploadCount, downloadCount := len(cluster.listReceivers(protocol.FinishUpload)),
			len(cluster.listReceivers(protocol.GetArtifact)); uploadCount != 1 || downloadCount != 1 {
			t.Errorf("%d uploads and %d downloads, expected 1 of each", uploadCount, downloadCount)
		}
	})
}

func TestConcurrentSubmissionsShareAReceipt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newCluster(t, 4, 1)
		update, order := cluster.prepareUpdate(), cluster.listOrder()
		cluster.setBehavior(refuseWith(protocol.RefusalLate), order[3])
		if _, err := update.SubmitTo(t.Context(), order[3]); GetOutcome(err) != OutcomeUnknown ||
			len(cluster.listReceivers(protocol.BeginUpload)) != 1 {
			t.Errorf("error is %v, expected one attempt with an unknown outcome", err)
		}
		var receipts [2]*Receipt
		var submitting sync.WaitGroup
		for index := range receipts {
			submitting.Go(func() { receipts[index] = requireValue(update.SubmitTo(t.Context(), order[index])) })
		}
		synctest.Wait()
		update.Release()
		update.mutex.Lock()
		if update.buffer == nil {
			t.Error("the buffer was recycled during a submission")
		}
		update.mutex.Unlock()
		submitting.Wait()
		if !reflect.DeepEqual(receipts[0], receipts[1]) || requireValue(update.Submit(t.Context())) != receipts[0] {
			t.Error("the receipts differ")
		}
		if _, err := update.SubmitTo(t.Context(), order[0]); !errors.Is(err, ErrReleased) || update.buffer != nil {
			t.Errorf("error is %v, expected ErrReleased and a recycled buffer", err)
		}
	})
}

func TestUnenrolledKeyIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := newCluster(t, 4, 1).newClient(1, Config{Hospital: "hospital-1"})
		if _, err := client.WaitForRound(t.Context(), 1); GetOutcome(err) != OutcomeRefused ||
			!strings.Contains(err.Error(), "not enrolled") {
			t.Errorf("error is %v, expected a refusal", err)
		}
	})
}

func TestCloseEndsCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := newCluster(t, 4, 1).newClient(0, Config{})
		time.AfterFunc(time.Hour, client.Close)
		for range 2 {
			if _, err := client.WaitForRound(t.Context(), 2); !errors.Is(err, ErrClosed) {
				t.Errorf("error is %v, expected ErrClosed", err)
			}
		}
	})
}

func TestInvalidConfigIsRefused(t *testing.T) {
	genesis, key := newCluster(t, 4, 1).genesis, NewKeyFromSeed(ledgertest.DeriveSeed("workstation-0"))
	for reason, config := range map[string]Config{
		"Genesis and Key":      {Genesis: genesis},
		"Hospital is required": {Genesis: genesis, Key: requireValue(GenerateKey())},
		`in "hospital-0"`:      {Genesis: genesis, Key: key, Hospital: "hospital-1"},
		"SilenceTimeout":       {Genesis: genesis, Key: key, SilenceTimeout: -1},
	} {
		if _, err := NewClient(config); err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("error is %v, expected %q", err, reason)
		}
	}
}
