package workstation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/ledgertest"
	"tavora.example/fedledger/internal/transport"
)

// firewalledCluster is a cluster whose clients reach only the validator of ownHospital.
type firewalledCluster struct {
	*cluster
	ownHospital string
	// ctx ends a call that would otherwise wait for ever.
	ctx context.Context
}

// runFirewalled runs test behind a firewall that refuses connections, and behind one that drops packets.
func runFirewalled(t *testing.T, name string, test func(*testing.T, firewalledCluster)) {
	for mode, blocked := range map[string]behavior{"refused": beDead, "dropped": beSilent} {
		runSimulated(t, name+"/"+mode, func(t *testing.T) {
			cluster := newCluster(t, 10, 11)
			order := cluster.listOrder()
			cluster.setBehavior(blocked, order[1:]...)
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			test(t, firewalledCluster{cluster, order[0], ctx})
		})
	}
}

func TestOwnValidatorProvesAMissingCredit(t *testing.T) {
	outcomes := map[string]Outcome{auditlog.OutcomePublished: OutcomeLate, auditlog.OutcomeAborted: OutcomeRoundAborted}
	for roundOutcome, expected := range outcomes {
		runFirewalled(t, roundOutcome, func(t *testing.T, cluster firewalledCluster) {
			rounds := cluster.joinRound(1, cluster.newClient(0, Config{}), cluster.newClient(10, Config{}))
			requireValue(rounds[1].Submit(cluster.ctx, cluster.Model)) // It is in the same hospital, and is credited.
			cluster.EndRound(roundOutcome)
			cluster.EndEpoch()
			if _, err := cluster.newClient(0, Config{}).GetReceipt(cluster.ctx, 1); GetOutcome(err) != expected {
				t.Errorf("error is %v, expected outcome %s", err, expected)
			}
		})
	}
}

func TestOwnValidatorCannotDenyACredit(t *testing.T) {
	isCredit := func(entry []byte) bool { return strings.Contains(string(entry), `"type":"contribution"`) }
	for name, forge := range map[string]func(response *protocol.Response, openings []*auditlog.Proof){
		"true entries": func(*protocol.Response, []*auditlog.Proof) {},
		"no opening":   func(response *protocol.Response, _ []*auditlog.Proof) { response.Proof = nil },
		"opening of round 2": func(response *protocol.Response, openings []*auditlog.Proof) {
			response.Proof = openings[1]
		},
		"start at the credit": func(response *protocol.Response, openings []*auditlog.Proof) {
			response.Proof = openings[2]
		},
		"omitted credit": func(response *protocol.Response, _ []*auditlog.Proof) {
			response.Entries = slices.DeleteFunc(response.Entries, isCredit)
		},
		"replaced credit": func(response *protocol.Response, _ []*auditlog.Proof) {
			if index := slices.IndexFunc(response.Entries, isCredit); index >= 0 {
				response.Entries[index] = []byte("{}")
			}
		},
	} {
		runFirewalled(t, name, func(t *testing.T, cluster firewalledCluster) {
			update := cluster.prepareUpdate()
			session := cluster.OpenSession(update.round.client.key.GetPublicKey())
			getOpening := func() *auditlog.Proof {
				return session.HandleRequest(cluster.ctx, &protocol.Request{Operation: protocol.GetOpening}, nil).Proof
			}
			receipt := requireValue(update.Submit(cluster.ctx))
			openings := []*auditlog.Proof{getOpening()}
			cluster.EndEpoch()
			openings = append(openings, getOpening(), &auditlog.Proof{Entry: receipt.Entry, Text: receipt.Proof})
			cluster.setBehavior(restrictTo(editResponse(func(response *protocol.Response) {
				if response.Proof != nil {
					response.Refusal = &protocol.Refusal{Code: protocol.RefusalLate}
					response.Proof = openings[0]
				}
				forge(response, openings)
			}), protocol.GetReceipt, protocol.GetEntries), cluster.ownHospital)
			if _, err := update.round.client.GetReceipt(cluster.ctx, 1); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("error is %v, expected a timeout", err)
			}
		})
	}
}

func TestRefusedUploadEndsWithItsRound(t *testing.T) {
	for _, code := range []protocol.RefusalCode{protocol.RefusalLate, protocol.RefusalInvalid} {
		runFirewalled(t, string(code), func(t *testing.T, cluster firewalledCluster) {
			update := cluster.prepareUpdate()
			cluster.setBehavior(restrictTo(refuseWith(code), protocol.FinishUpload), cluster.ownHospital)
			time.AfterFunc(time.Minute, func() { cluster.EndRound(auditlog.OutcomePublished) })
			start := time.Now()
			_, err := update.Submit(cluster.ctx)
			duration := time.Since(start).Round(time.Second)
			uploadCount := len(cluster.listReceivers(protocol.FinishUpload))
			if GetOutcome(err) != finalOutcomes[code] || duration != time.Minute || uploadCount > 2 {
				t.Errorf("error is %v after %v and %d uploads, expected %s after 1m and 2",
					err, duration, uploadCount, code)
			}
		})
	}
}

func TestOwnValidatorIsAskedAgainAfterARefusal(t *testing.T) {
	for _, isBootstrapPeer := range []bool{false, true} {
		runFirewalled(t, fmt.Sprint("isBootstrapPeer=", isBootstrapPeer), func(
			t *testing.T, cluster firewalledCluster,
		) {
			var config Config
			target := cluster.ownHospital
			if isBootstrapPeer {
				cluster.setBehavior(beDead, target)
				config.BootstrapPeer = ledgertest.DeriveKey(target).GetPublicKey().String() + "@127.0.0.1:1"
				target = "127.0.0.1:1"
			}
			cluster.setBehavior(restrictTo(refuseWith(protocol.RefusalInvalid), protocol.GetOpening), target)
			time.AfterFunc(time.Minute, func() { cluster.setBehavior(nil, target) })
			if _, err := cluster.newClient(0, config).WaitForRound(cluster.ctx, 1); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestUncertifiedServerAtTheOwnAddressGetsNoUpdate(t *testing.T) {
	runFirewalled(t, "impostor", func(t *testing.T, cluster firewalledCluster) {
		update := cluster.prepareUpdate()
		pool := update.round.client.pool
		impostor := validator{Hospital: "impostor", Key: ledgertest.DeriveKey("impostor").GetPublicKey()}
		dial := pool.dial
		cluster.setBehavior(beDead, cluster.ownHospital)
		pool.dial = func(ctx context.Context, target validator) (connection, error) {
			switch {
			case target.Hospital != cluster.ownHospital:
				return dial(ctx, target)
			case target.Key != impostor.Key:
				return nil, &transport.WrongServerKeyError{Actual: impostor.Key, Expected: target.Key}
			}
			return dial(ctx, impostor) // It relays true answers.
		}
		_, err := update.Submit(cluster.ctx)
		receivers := cluster.listReceivers(protocol.BeginUpload)
		if err == nil || !strings.Contains(err.Error(), impostor.Key.String()) ||
			slices.Contains(receivers, "impostor") {
			t.Errorf("error is %v after uploads to %v, expected the server's key and none to it", err, receivers)
		}
	})
}

func TestSubmitResumesSoonAfterTheOwnValidatorReturns(t *testing.T) {
	for _, outage := range []time.Duration{200 * time.Millisecond, 5 * time.Second, time.Minute} {
		runFirewalled(t, outage.String(), func(t *testing.T, cluster firewalledCluster) {
			update := cluster.prepareUpdate()
			cluster.setBehavior(beDead, cluster.ownHospital)
			time.AfterFunc(outage, func() { cluster.setBehavior(nil, cluster.ownHospital) })
			start := time.Now()
			_, err := update.Submit(cluster.ctx)
			// One backoff, one probe and the three calls of an upload. The dropped probes of others add nothing.
			const maxDelay = maxBackoff + 4*callLatency
			delay := time.Since(start) - outage
			t.Logf("receipt %v after the outage", delay)
			if err != nil || delay > maxDelay {
				t.Errorf("error is %v after a delay of %v, expected a receipt within %v", err, delay, maxDelay)
			}
		})
	}
}
