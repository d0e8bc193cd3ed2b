package workstation

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/protocol"
)

// All durations in this file are on the simulated clock.

func runSimulated(t *testing.T, name string, test func(t *testing.T)) {
	t.Run(name, func(t *testing.T) { synctest.Test(t, test) })
}

func TestHospitalSharesItsGatewaysAfterOneSilenceTimeout(t *testing.T) {
	for name, test := range map[string]struct {
		faulty      behavior
		maxDuration time.Duration
	}{
		// One timeout shows the own validator's failure, and one that of the 18 after it.
		"silent": {beSilent, 2*silenceTimeout + time.Second},
		"dead":   {beDead, time.Second},
	} {
		runSimulated(t, name, func(t *testing.T) {
			cluster := newCluster(t, 60, 121)
			order := cluster.listOrder()
			rounds := cluster.joinRound(1, cluster.newClient(0, Config{}), cluster.newClient(60, Config{}),
				cluster.newClient(120, Config{}))
			cluster.setBehavior(test.faulty, order[:19]...)
			// The next gateways are slower than all later ones.
			cluster.setBehavior(restrictTo(editResponse(func(*protocol.Response) {
				time.Sleep(400 * time.Millisecond)
			}), protocol.GetStatus), order[19:19+uploadSpread]...)
			start := time.Now()
			var submitting sync.WaitGroup
			for _, round := range rounds {
				submitting.Go(func() { requireValue(requireValue(round.MaskEncoded(fillOnes)).Submit(t.Context())) })
			}
			submitting.Wait()
			t.Logf("receipts after %v", time.Since(start))
			var expected []string
			for _, id := range []int{0, 60, 120} {
				expected = append(expected, slices.DeleteFunc(cluster.listUploadOrder(id), func(hospital string) bool {
					return slices.Contains(order[:19], hospital)
				})[0])
			}
			slices.Sort(expected)
			actual := slices.Sorted(slices.Values(cluster.listReceivers(protocol.FinishUpload)))
			if !slices.Equal(actual, expected) || time.Since(start) > test.maxDuration {
				t.Errorf("uploads went to %v within %v, expected %v within %v",
					actual, time.Since(start), expected, test.maxDuration)
			}
			cluster.EndRound(auditlog.OutcomePublished)
			start = time.Now()
			requireValue(rounds[0].WaitForResult(t.Context()))
			t.Logf("result after %v", time.Since(start))
			if time.Since(start) >= silenceTimeout/2 {
				t.Errorf("the next phase took %v, so it waited for a silent validator again", time.Since(start))
			}
			cluster.setBehavior(nil, order...)
			time.Sleep(silenceTimeout)
			cluster.joinRound(2, rounds[0].client)
			if actual := cluster.listReceivers(protocol.SubmitCheckIn); actual[len(actual)-1] != order[0] {
				t.Errorf("check-ins went to %v, expected the last at the recovered own validator", actual)
			}
		})
	}
}

func TestEveryPhaseSurvivesFaultyGateways(t *testing.T) {
	operations := []protocol.Operation{
		protocol.GetOpening, protocol.GetArtifact, protocol.GetRoster, protocol.BeginUpload, protocol.FinishUpload,
		protocol.Countersign, protocol.GetResult,
	}
	withCheckIn := append([]protocol.Operation{protocol.SubmitCheckIn}, operations...)
	for name, faulty := range map[string]behavior{
		"dead":                beDead,
		"silent":              beSilent,
		"stalled":             beStalled,
		"silent after probe":  restrictTo(beSilent, withCheckIn...),
		"stalled after probe": restrictTo(beStalled, withCheckIn...),
		"unavailable":         restrictTo(refuseWith(protocol.RefusalUnavailable), withCheckIn...),
		"false late":          restrictTo(refuseWith(protocol.RefusalLate), withCheckIn...),
		"false refusal":       restrictTo(refuseWith(protocol.RefusalInvalid), withCheckIn...),
		"false abort":         restrictTo(refuseWith(protocol.RefusalAborted), withCheckIn...),
		"unknown code":        restrictTo(refuseWith("other"), withCheckIn...),
		"empty": restrictTo(editResponse(func(response *protocol.Response) {
			*response = protocol.Response{}
		}), operations...),
		"false epoch": editResponse(func(response *protocol.Response) {
			response.Epochs = []auditlog.Proof{{Entry: `{"type":"epoch","epoch":2}`}}
		}),
		"false content": editResponse(func(response *protocol.Response) {
			if response.Proof != nil {
				response.Proof.Entry = strings.Replace(response.Proof.Entry, "{", "{ ", 1)
			} else if response.Body != nil {
				response.Body[len(response.Body)-1]++
			}
		}),
		"false enrollment": restrictTo(editResponse(func(response *protocol.Response) {
			response.Enrollment = &protocol.Enrollment{ID: 1, Hospital: "hospital-0"}
		}), protocol.GetOpening),
		"false batch": restrictTo(editResponse(func(response *protocol.Response) { response.Commitment.Members = nil }),
			protocol.FinishUpload),
	} {
		runSimulated(t, name, func(t *testing.T) {
			cluster := newCluster(t, 7, 2)
			cluster.setBehavior(faulty, cluster.listOrder()[:2]...)
			round := cluster.joinRound(1, cluster.newClient(0, Config{}))[0]
			receipt, err := round.Submit(t.Context(), cluster.Model)
			if err != nil || VerifyReceipt(cluster.genesis, receipt) != nil {
				t.Fatalf("no valid receipt: %v", err)
			}
			cluster.EndRound(auditlog.OutcomePublished)
			if result, err := round.WaitForResult(t.Context()); err != nil || !result.IsPublished ||
				result.ContributionCount != 1 {
				t.Errorf("result is %v with error %v, expected one published contribution", result, err)
			}
		})
	}
}

func TestMissedReceiptTimeAddsAnAttempt(t *testing.T) {
	runSimulated(t, "the second gateway answers", func(t *testing.T) {
		cluster := newCluster(t, 4, 1)
		update, order := cluster.prepareUpdate(), cluster.listUploadOrder(0)
		update.round.uploadEnd.Store(nil) // The deadline is then the grace period.
		cluster.setBehavior(stateLongTime(beStalled), order[0])
		start := time.Now()
		requireValue(update.Submit(t.Context()))
		if actual := cluster.listReceivers(protocol.FinishUpload); !slices.Equal(actual, order[:2]) ||
			time.Since(start).Round(time.Second) != statedTime {
			t.Errorf("uploads went to %v within %v, expected %v after %v",
				actual, time.Since(start), order[:2], statedTime)
		}
	})
	runSimulated(t, "the first gateway answers after all", func(t *testing.T) {
		cluster := newCluster(t, 4, 1)
		update, order := cluster.prepareUpdate(), cluster.listUploadOrder(0)
		update.round.uploadEnd.Store(nil) // The deadline is then the grace period.
		cluster.setBehavior(restrictTo(editResponse(func(*protocol.Response) {
			time.Sleep(2 * time.Duration(cluster.Genesis.Membership.Settings.GracePeriod))
		}), protocol.FinishUpload), order[0])
		cluster.setBehavior(restrictTo(beStalled, protocol.FinishUpload), order[1:]...)
		requireValue(update.Submit(t.Context()))
		if actual := cluster.listReceivers(protocol.FinishUpload); !slices.Equal(actual, order[:2]) {
			t.Errorf("uploads went to %v, expected %v", actual, order[:2])
		}
	})
	runSimulated(t, "a stated time is capped", func(t *testing.T) {
		cluster := newCluster(t, 7, 1)
		update, order := cluster.prepareUpdate(), cluster.listUploadOrder(0)
		update.round.uploadEnd.Store(nil) // The deadline is then the grace period.
		cluster.setBehavior(beDead, order[0])
		cluster.setBehavior(func(
			ctx context.Context, request *protocol.Request, serve func() *protocol.Response,
		) (*protocol.Response, error) {
			if request.Operation == protocol.BeginUpload {
				return &protocol.Response{ReceiptWithin: 1 << 62}, nil
			}
			return restrictTo(beStalled, protocol.FinishUpload)(ctx, request, serve)
		}, order[1])
		start := time.Now()
		requireValue(update.Submit(t.Context()))
		if expected := submission.GetMaxReceiptWithin(&cluster.Genesis.Membership.Settings,
			false); time.Since(start).Round(time.Second) != expected {
			t.Errorf("the receipt took %v, expected %v", time.Since(start), expected)
		}
	})
}

func TestSubmitOutlastsATotalOutage(t *testing.T) {
	notReady := editResponse(func(response *protocol.Response) {
		if response.Status != nil {
			response.Status.IsReady = false
		} else {
			*response = *protocol.Refuse(protocol.RefusalUnavailable, "catching up")
		}
	})
	for name, faulty := range map[string]behavior{"dead": beDead, "silent": beSilent, "not ready": notReady} {
		runSimulated(t, name, func(t *testing.T) {
			const outage = 2 * time.Minute
			cluster := newCluster(t, 60, 1)
			update, order := cluster.prepareUpdate(), cluster.listOrder()
			cluster.setBehavior(faulty, order...)
			time.AfterFunc(outage, func() { cluster.setBehavior(nil, order...) })
			start := time.Now()
			requireValue(update.Submit(t.Context()))
			delay, probeCount := time.Since(start)-outage, len(cluster.listReceivers(protocol.GetStatus))
			t.Logf("receipt %v after the outage, with %d probes", delay, probeCount)
			// Two probes follow each backoff, which is at least half of maxBackoff after the first four.
			if maxProbeCount := 2*len(order) + 2*int(outage/(maxBackoff/2)); delay > 2*maxBackoff+2*silenceTimeout ||
				probeCount > maxProbeCount {
				t.Errorf("the receipt came %v after the outage, with %d probes of at most %d",
					delay, probeCount, maxProbeCount)
			}
		})
	}
}

func TestLateNeedsMoreValidatorsThanCanLie(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newCluster(t, 10, 1)
		update, order := cluster.prepareUpdate(), cluster.listOrder()
		cluster.EndRound(auditlog.OutcomePublished)
		withholdResult := restrictTo(beStalled, protocol.GetResult) // The result would prove the refusal.
		cluster.setBehavior(withholdResult, order[:3]...)
		cluster.setBehavior(beDead, order[3:]...)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := update.Submit(ctx); GetOutcome(err) != OutcomeUnknown ||
			!errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("with 3 refusals the error is %v, expected a timeout", err)
		}
		cluster.setBehavior(withholdResult, order[9])
		if _, err := update.Submit(t.Context()); GetOutcome(err) != OutcomeLate ||
			!strings.Contains(err.Error(), "the round has ended") {
			t.Errorf("with 4 refusals the error is %v, expected late with the reason", err)
		}
		if uploads := cluster.listReceivers(protocol.FinishUpload); len(uploads) > 0 {
			t.Errorf("the update was uploaded to %v", uploads)
		}
	})
}

func TestCountersignedBatchIsAwaitedAfterTheDeadline(t *testing.T) {
	for outcome, finishRound := range map[Outcome]func(cluster *cluster, finalizeBatch func() *protocol.Response){
		OutcomeFinalized: func(cluster *cluster, finalizeBatch func() *protocol.Response) {
			finalizeBatch()
			cluster.EndRound(auditlog.OutcomeAborted)
		},
		OutcomeLate: func(cluster *cluster, _ func() *protocol.Response) {
			cluster.EndRound(auditlog.OutcomePublished)
		},
		OutcomeRoundAborted: func(cluster *cluster, _ func() *protocol.Response) {
			cluster.EndRound(auditlog.OutcomeAborted)
		},
	} {
		runSimulated(t, string(outcome), func(t *testing.T) {
			cluster := newCluster(t, 4, 1)
			update, order := cluster.prepareUpdate(), cluster.listOrder()
			cluster.setBehavior(restrictTo(refuseWith(protocol.RefusalLate), protocol.BeginUpload), order[1:]...)
			cluster.setBehavior(restrictTo(func(
				_ context.Context, _ *protocol.Request, serve func() *protocol.Response,
			) (*protocol.Response, error) {
				cluster.setBehavior(beDead, order[0])
				time.AfterFunc(10*time.Second, func() { finishRound(cluster, serve) })
				return nil, errors.New("connection reset")
			}, protocol.Countersign), order[0])
			if _, err := update.Submit(t.Context()); GetOutcome(err) != outcome {
				t.Errorf("error is %v, expected outcome %s", err, outcome)
			}
		})
	}
}

func TestCertifiedAnswerNeedsOneValidator(t *testing.T) {
	for outcome, endCheckIn := range map[Outcome]func(*cluster){
		OutcomeRoundAborted: func(cluster *cluster) { cluster.EndRound(auditlog.OutcomeAborted) },
		OutcomeRefused: func(cluster *cluster) {
			cluster.SealRoster(func(roster *protocol.Roster) {
				roster.Members = nil
				roster.GuiltyHospitals = []string{"hospital-0"}
			})
		},
		OutcomeLate: func(cluster *cluster) {
			cluster.SealRoster(func(roster *protocol.Roster) { roster.Members = nil })
		},
	} {
		runSimulated(t, string(outcome), func(t *testing.T) {
			cluster := newCluster(t, 4, 1)
			round := requireValue(cluster.newClient(0, Config{}).WaitForRound(t.Context(), 1))
			if err := round.CheckIn(t.Context(), testSampleCount); err != nil {
				t.Fatal(err)
			}
			endCheckIn(cluster)
			if _, err := round.WaitForRoster(t.Context()); GetOutcome(err) != outcome || cluster.dialCount != 1 {
				t.Errorf("error is %v after %d connections, expected outcome %s after 1",
					err, cluster.dialCount, outcome)
			}
		})
	}
}

func TestLostConnectionReturnsToTheOwnGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newCluster(t, 4, 1)
		update, own := cluster.prepareUpdate(), cluster.listOrder()[0]
		cluster.setBehavior(restrictTo(func(
			_ context.Context, _ *protocol.Request, serve func() *protocol.Response,
		) (*protocol.Response, error) {
			serve()
			return nil, errors.New("connection reset")
		}, protocol.Countersign), own)
		requireValue(update.Submit(t.Context()))
		if begun, uploaded := cluster.listReceivers(protocol.BeginUpload),
			cluster.listReceivers(protocol.FinishUpload); !slices.Equal(begun, []string{own, own}) ||
			len(uploaded) != 1 {
			t.Errorf("attempts went to %v with %d uploads, expected two to %s with one", begun, len(uploaded), own)
		}
	})
}
