package gateway_test

import (
	"bytes"
	"io"
	"iter"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/core/session"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/field"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// localNetwork shares its rate equally among the uploads that are not paused, and loses no packet.
type localNetwork struct {
	isRepeating  bool
	cluster      *nodetest.Cluster
	flows        []*localFlow
	startedCount int
}

// localFlow is the body of an upload. Each call of resume lets it read availableBytes.
type localFlow struct {
	body           io.Reader
	upload         session.Upload
	availableBytes int
	// index is the position in the order of the starts.
	index  int
	yield  func(struct{}) bool
	resume func() (struct{}, bool)
}

func (flow *localFlow) Read(buffer []byte) (int, error) {
	if flow.availableBytes == 0 && !flow.yield(struct{}{}) {
		return 0, io.ErrClosedPipe
	}
	count, err := flow.body.Read(buffer[:min(len(buffer), flow.availableBytes)])
	flow.availableBytes -= count
	return count, err
}

func (network *localNetwork) startUpload(t *testing.T, own *nodetest.Workstation, gateway *nodetest.Validator) {
	connection := nodetest.OpenSession(gateway.Core, own.Key.GetPublicKey())
	own.Response = nil
	request := protocol.Request{Operation: protocol.BeginUpload, Round: own.GetRound(), IsRepeated: network.isRepeating}
	connection.HandleRequest(&request, func(reply *protocol.Response) {
		if reply.Refusal != nil {
			own.Response = reply
			return
		}
		flow := &localFlow{body: bytes.NewReader(field.AsBytes(own.Update.GetVector())), upload: connection.GetUpload()}
		flow.index = network.startedCount
		network.startedCount++
		var stop func()
		flow.resume, stop = iter.Pull(func(yield func(struct{}) bool) {
			flow.yield = yield
			if _, err := flow.upload.ReadFrom(flow); err == nil {
				network.cluster.RunAfter(0, func() { own.FinishUpload(connection) })
			}
		})
		t.Cleanup(stop)
		network.flows = append(network.flows, flow)
	})
}

// restartValidator repeats the uploads that validator has lost.
func (network *localNetwork) restartValidator(
	t *testing.T, validator *nodetest.Validator, workstations []*nodetest.Workstation,
) {
	validator.Stop()
	validator.Start()
	if validator != workstations[0].Home {
		return
	}
	network.flows = nil
	network.isRepeating = true
	network.cluster.RunAfter(time.Second, func() {
		for _, own := range workstations {
			if own.Response == nil {
				network.startUpload(t, own, validator)
			}
		}
	})
}

func (network *localNetwork) sendBytes(sizeBytes int) {
	network.advanceFlows(func(_, runningCount int) int { return sizeBytes / runningCount })
}

// advanceFlows lets each upload that is not paused read the result of getSizeBytes.
func (network *localNetwork) advanceFlows(getSizeBytes func(index, runningCount int) int) {
	running := slices.DeleteFunc(slices.Clone(network.flows), func(flow *localFlow) bool {
		return flow.upload.IsPaused()
	})
	for _, flow := range running {
		flow.availableBytes = getSizeBytes(flow.index, len(running))
		if _, isReading := flow.resume(); !isReading {
			network.flows = slices.DeleteFunc(network.flows, func(other *localFlow) bool { return other == flow })
		}
	}
}

// All uploads start 1 s before the deadline, and need 50 s at 100 Mbit/s. The bound is 32 s at first.
func TestCreditsExtendTheBoundOfALargeHospitalOnASlowLocalNetwork(t *testing.T) {
	const workstationCount, parameterCount, stepsPerSecond = 256, 550_000, 10
	for name, test := range map[string]struct {
		bytesPerSecond, minCreditCount int
		usesStandby                    bool
		// restarted lists the validators that restart, 6 s apart, after the first extension.
		restarted []int
	}{
		"100 Mbit/s":          {11_250_000, workstationCount, false, nil},
		"through the standby": {11_250_000, workstationCount, true, nil},
		"own restart":         {11_250_000, workstationCount, false, []int{0}},
		"rolling restart":     {11_250_000, workstationCount, false, []int{1, 2, 3}},
		// The link carries 157 updates until the last batch of the longest bound.
		"50 Mbit/s": {5_625_000, 150, false, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := nodetest.NewClusterOfSize(t, 4, workstationCount, parameterCount,
				func(settings *membership.Settings) { settings.MinSurvivorFraction = 0.01 })
			all, gateway := cluster.Workstations, cluster.Validators[0]
			if test.usesStandby {
				gateway = gateway.AddStandby()
			}
			// A restarted validator also allows the time of all uploads on the hospital's link, unless that is fast.
			if len(test.restarted) > 0 {
				for _, hospital := range cluster.Genesis.Membership.Hospitals {
					cluster.ApproveChange(
						governance.Change{Kind: governance.SetLinkRate, Name: hospital.Name, LinkMbitPerSecond: 10_000})
					cluster.RunFor(2 * nodetest.PhaseTimeout)
				}
			}
			own := all[:workstationCount]
			cluster.CheckIn(append(slices.Clone(all[:workstationCount+8]),
				all[2*workstationCount], all[3*workstationCount])...)
			cluster.Mask(own...)
			runUntilBeforeDeadline(cluster, time.Second)
			network := &localNetwork{cluster: cluster}
			for _, workstation := range own {
				network.startUpload(t, workstation, gateway)
			}
			firstRestart := 47 - 10*len(test.restarted)
			for order, index := range test.restarted {
				cluster.RunAfter(time.Duration(firstRestart+6*order)*time.Second, func() {
					network.restartValidator(t, cluster.Validators[index], own)
				})
			}
			for slices.ContainsFunc(own, func(waiting *nodetest.Workstation) bool { return waiting.Response == nil }) {
				cluster.RunFor(time.Second / stepsPerSecond)
				network.sendBytes(test.bytesPerSecond / stepsPerSecond)
			}
			// A restarted gateway that sealed each few updates would spend its slots in a larger hospital.
			if sizes := listBatchSizes(cluster); len(test.restarted) > 0 && len(sizes) > 6 {
				t.Errorf("the batches have %v members, expected at most 6 batches", sizes)
			}
			credited := slices.DeleteFunc(slices.Clone(own), func(answered *nodetest.Workstation) bool {
				return answered.Response.Refusal != nil
			})
			if len(credited) < test.minCreditCount {
				t.Errorf("%d workstations are credited, expected at least %d", len(credited), test.minCreditCount)
			}
		})
	}
}
