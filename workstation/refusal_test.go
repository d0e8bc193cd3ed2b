package workstation

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
)

func TestOneValidatorProvesALateCheckIn(t *testing.T) {
	for name, test := range map[string]struct {
		endCheckIn func(*cluster)
		expected   Outcome
	}{
		"sealed":    {func(cluster *cluster) { cluster.SealRoster() }, OutcomeLate},
		"published": {func(cluster *cluster) { cluster.EndRound(auditlog.OutcomePublished) }, OutcomeLate},
		"aborted":   {func(cluster *cluster) { cluster.EndRound(auditlog.OutcomeAborted) }, OutcomeRoundAborted},
		"sealed after the refusal": {func(cluster *cluster) {
			cluster.setBehavior(restrictTo(refuseWith(protocol.RefusalLate), protocol.SubmitCheckIn),
				cluster.listOrder()...)
			time.AfterFunc(time.Second, func() { cluster.SealRoster() })
		}, OutcomeLate},
	} {
		runSimulated(t, name, func(t *testing.T) {
			cluster := newCluster(t, 10, 1)
			round := requireValue(cluster.newClient(0, Config{}).WaitForRound(t.Context(), 1))
			test.endCheckIn(cluster)
			if err := round.CheckIn(t.Context(), testSampleCount); GetOutcome(err) != test.expected ||
				cluster.dialCount != 1 {
				t.Errorf("error is %v after %d connections, expected outcome %s after 1",
					err, cluster.dialCount, test.expected)
			}
		})
	}
}

func TestOneValidatorProvesALateUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newCluster(t, 10, 1)
		update := cluster.prepareUpdate()
		cluster.EndRound(auditlog.OutcomePublished)
		if _, err := update.Submit(t.Context()); GetOutcome(err) != OutcomeLate || cluster.dialCount != 1 {
			t.Errorf("error is %v after %d connections, expected late after 1", err, cluster.dialCount)
		}
	})
}

func TestFalseRefusalsCostOneProofTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newCluster(t, 60, 1)
		update := cluster.prepareUpdate()
		cluster.setBehavior(restrictTo(refuseWith(protocol.RefusalLate), protocol.BeginUpload),
			cluster.listOrder()[:19]...)
		start := time.Now()
		if _, err := update.Submit(t.Context()); err != nil || time.Since(start) > silenceTimeout+time.Second {
			t.Errorf("error is %v after %v, expected a receipt within %v",
				err, time.Since(start), silenceTimeout+time.Second)
		}
	})
}

func TestForgedResultDoesNotProveARefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newCluster(t, 10, 1)
		update := cluster.prepareUpdate()
		// The other ledger has the same ID, but only the faulty validators' signatures are left on its result.
		other := newCluster(t, 10, 1)
		other.prepareUpdate()
		other.EndRound(auditlog.OutcomePublished)
		var forged auditlog.Proof
		other.setBehavior(restrictTo(editResponse(func(response *protocol.Response) { forged = *response.Proof }),
			protocol.GetResult), other.listOrder()...)
		requireValue(other.newClient(0, Config{}).WaitForResult(t.Context(), 1))
		lines := strings.SplitAfter(forged.Text, "\n")
		forged.Text = strings.Join(lines[:slices.IndexFunc(lines, func(line string) bool {
			return strings.HasPrefix(line, "— ")
		})+3], "")
		cluster.setBehavior(restrictTo(func(
			_ context.Context, request *protocol.Request, _ func() *protocol.Response,
		) (*protocol.Response, error) {
			if request.Operation == protocol.GetResult {
				return &protocol.Response{Proof: &forged}, nil
			}
			return protocol.Refuse(protocol.RefusalLate, "false refusal"), nil
		}, protocol.BeginUpload, protocol.GetResult), cluster.listOrder()[:3]...)
		if _, err := update.Submit(t.Context()); err != nil || len(cluster.listReceivers(protocol.GetResult)) != 1 {
			t.Errorf("error is %v after requests for the result to %v, expected a receipt after one",
				err, cluster.listReceivers(protocol.GetResult))
		}
	})
}

func TestUnprovenRefusalsAreCollectedConcurrently(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newCluster(t, 60, 1)
		update := cluster.prepareUpdate()
		cluster.setBehavior(restrictTo(refuseWith(protocol.RefusalInvalid), protocol.BeginUpload),
			cluster.listOrder()...)
		start := time.Now()
		_, err := update.Submit(t.Context())
		// 1, 1, 2, 4, 8 and 4 validators are asked at a time, each after a probe. One at a time would take 39 calls.
		callCount, requestCount := int(time.Since(start)/callLatency), len(cluster.listReceivers(protocol.BeginUpload))
		t.Logf("%d sequential calls", callCount)
		if GetOutcome(err) != OutcomeRefused || callCount > 14 || requestCount != 20 {
			t.Errorf("error is %v after %d sequential calls and %d requests, expected a refusal after at most 14 and "+
				"exactly 20", err, callCount, requestCount)
		}
		cluster.requireOpenCount(1)
	})
}

func TestOnlyTheLastGatewayStaysConnected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newCluster(t, 60, 1)
		update, order := cluster.prepareUpdate(), cluster.listOrder()
		cluster.setBehavior(beDead, order[:16]...) // The last wave of probes then finds several healthy validators.
		requireValue(update.Submit(t.Context()))
		cluster.requireOpenCount(1)
		cluster.EndRound(auditlog.OutcomePublished)
		cluster.joinRound(2, update.round.client)
		cluster.requireOpenCount(1)
	})
}

// requireOpenCount checks the number of connections once all probes have ended.
func (cluster *cluster) requireOpenCount(expected int) {
	cluster.t.Helper()
	time.Sleep(time.Second)
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	if cluster.openCount != expected {
		cluster.t.Errorf("%d connections are open, expected %d", cluster.openCount, expected)
	}
}

func TestRevocationBeforeTheReceiptLeavesTheOutcomeUnknown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newCluster(t, 4, 1)
		update, order := cluster.prepareUpdate(), cluster.listOrder()
		refuseKey := restrictTo(refuseWith(protocol.RefusalInvalid), protocol.BeginUpload, protocol.GetReceipt)
		cluster.setBehavior(restrictTo(func(
			_ context.Context, _ *protocol.Request, serve func() *protocol.Response,
		) (*protocol.Response, error) {
			serve() // The update is credited.
			cluster.setBehavior(refuseKey, order...)
			return nil, errors.New("connection reset")
		}, protocol.Countersign), order[0])
		_, submitErr := update.Submit(t.Context())
		_, receiptErr := update.round.client.GetReceipt(t.Context(), 1)
		for _, err := range []error{submitErr, receiptErr} {
			if GetOutcome(err) != OutcomeUnknown || !errors.Is(err, ErrReceiptDenied) {
				t.Errorf("error is %v, expected ErrReceiptDenied and an unknown outcome", err)
			}
		}
	})
}
