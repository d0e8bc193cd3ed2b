// Package nodetest runs whole validators (package node) in virtual time for scripted tests.
//
// A test drives each step of a round itself, and can record, alter, delay or inject any message. Package simulation
// complements it with random schedules. The product never links it.
package nodetest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/model"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/secagg/escrow"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/testing/virtualtime"
	"tavora.example/fedledger/internal/wire"
)

// Parameters of every cluster.
const (
	ParameterCount = 23
	SampleCount    = 10
	// PhaseTimeout is the check_in_timeout and the submit_timeout.
	PhaseTimeout = 8 * time.Second
	// Latency is the default delay of a message.
	Latency     = 5 * time.Millisecond
	jobDuration = time.Millisecond
	waitTimeout = time.Minute
)

// Envelope is a message between two validators, by index.
type Envelope struct {
	From, To  int
	Message   wire.Message
	Delay     time.Duration
	IsDropped bool
}

// Cluster is a consortium on one goroutine.
type Cluster struct {
	virtualtime.Clock
	Genesis    *membership.Genesis
	Committee  *identity.Committee
	Validators []*Validator
	// Workstations is indexed by ID. Those of one hospital are consecutive.
	Workstations []*Workstation
	// Intercept, if not nil, may change each message that a node or BroadcastPayload sends.
	Intercept func(*Envelope)
	// CountReceivedBytes, if not nil, scripts host.Progress for messages that Intercept delays.
	CountReceivedBytes func(from identity.PublicKey, to int, kind wire.Kind) int
	// Delivered lists the messages that have reached a running validator.
	Delivered []Envelope

	test           testing.TB
	parameterCount int
	initialModel   []byte
	// scriptedBatches holds what Certify was called with, by round.
	scriptedBatches map[uint64][]protocol.BatchManifest
}

var startTime = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// NewCluster starts hospitalCount validators with workstationCount workstations each, and runs until all are ready.
func NewCluster(
	test testing.TB, hospitalCount, workstationCount int, adjustments ...func(*membership.Settings),
) *Cluster {
	return NewClusterOfSize(test, hospitalCount, workstationCount, ParameterCount, adjustments...)
}

// NewClusterOfSize is NewCluster for a model of parameterCount parameters.
func NewClusterOfSize(
	test testing.TB, hospitalCount, workstationCount, parameterCount int, adjustments ...func(*membership.Settings),
) *Cluster {
	return NewClusterWithMembers(test, hospitalCount, 0, workstationCount, parameterCount, adjustments...)
}

// NewClusterWithMembers is NewClusterOfSize with memberCount further hospitals, whose elements of Validators have no
// node. The test acts as their gateways.
func NewClusterWithMembers(
	test testing.TB, validatorCount, memberCount, workstationCount, parameterCount int,
	adjustments ...func(*membership.Settings),
) *Cluster {
	manifest, initialModel := model.NewFlatModel(parameterCount)
	cluster := &Cluster{
		scriptedBatches: map[uint64][]protocol.BatchManifest{},
		test:            test,
		parameterCount:  parameterCount,
		initialModel:    initialModel,
	}
	members := membership.Membership{Study: membership.NewStudy(manifest)}
	members.Settings.RoundPeriod = 0
	members.Settings.CheckInTimeout, members.Settings.SubmitTimeout = membership.Duration(PhaseTimeout),
		membership.Duration(PhaseTimeout)
	for _, adjust := range adjustments {
		adjust(&members.Settings)
	}
	for index := range validatorCount + memberCount {
		name := fmt.Sprint("hospital-", index)
		validator := &Validator{
			Index:    index,
			Key:      identity.NewKeyFromSeed(deriveSeed(name)),
			ShareKey: escrow.DeriveShareKey(deriveSeed(name, "shares")),
			Disk:     memorystore.New(),
			cluster:  cluster,
		}
		cluster.Validators = append(cluster.Validators, validator)
		members.Hospitals = append(members.Hospitals, membership.Hospital{
			Name:     name,
			Address:  name + ":1",
			Key:      validator.Key.GetPublicKey(),
			ShareKey: validator.ShareKey.GetPublicKey(),
			Quota:    workstationCount,
		})
		if index >= validatorCount {
			members.Hospitals[index].IsMember = true
			members.Hospitals[index].ShareKey = escrow.PublicShareKey{}
		}
		for range workstationCount {
			id := uint32(len(cluster.Workstations))
			workstation := &Workstation{
				ID: id, Home: validator, Key: identity.NewKeyFromSeed(deriveSeed("workstation", id)), cluster: cluster,
			}
			cluster.Workstations = append(cluster.Workstations, workstation)
			members.Workstations = append(members.Workstations, membership.Workstation{
				Name:           fmt.Sprint("workstation-", id),
				Hospital:       name,
				Key:            workstation.Key.GetPublicKey(),
				MaxSampleCount: SampleCount,
			})
		}
	}
	cluster.Genesis = &membership.Genesis{Charter: membership.Charter{
		Version:           membership.GenesisVersion,
		Name:              "test",
		FoundedUnixMillis: cluster.GetTime().UnixMilli(),
		Model:             wire.HashBytes(initialModel),
		Membership:        members,
	}}
	cluster.RequireNoError(cluster.Genesis.Validate())
	cluster.Committee = cluster.Genesis.GetCommittee()
	for _, validator := range cluster.Validators[:validatorCount] {
		validator.Start()
	}
	cluster.WaitForAll("a checkpoint and readiness", func(validator *Validator) bool {
		status := validator.Node.GetStatus()
		return status.IsReady && status.CheckpointSize > 0
	})
	return cluster
}

func deriveSeed(values ...any) [32]byte { return wire.Domain{}.Hash("test-seed", values...) }

// RequireNoError ends the test if err is not nil.
func (cluster *Cluster) RequireNoError(err error) {
	if err != nil {
		cluster.test.Helper()
		cluster.test.Fatal(err)
	}
}

// GetTime returns the virtual time.
func (cluster *Cluster) GetTime() time.Time { return startTime.Add(cluster.Elapsed) }

// WaitUntil runs until isReached, and ends the test after a virtual minute.
func (cluster *Cluster) WaitUntil(description string, isReached func() bool) {
	cluster.test.Helper()
	for deadline := cluster.GetTime().Add(waitTimeout); !isReached(); cluster.RunFor(Latency) {
		if cluster.GetTime().After(deadline) {
			cluster.test.Fatalf("waited %v for %s", waitTimeout, description)
		}
	}
}

// WaitForAll is WaitUntil for a condition on each running validator.
func (cluster *Cluster) WaitForAll(description string, isReached func(*Validator) bool) {
	cluster.test.Helper()
	cluster.WaitUntil(description, func() bool {
		return !slices.ContainsFunc(cluster.Validators, func(validator *Validator) bool {
			return validator.Node != nil && !isReached(validator)
		})
	})
}

// Inject delivers message as if validator from had sent it, without Intercept.
func (cluster *Cluster) Inject(from, to int, message wire.Message) {
	cluster.transmit(Envelope{From: from, To: to, Message: message, Delay: Latency})
}

func (cluster *Cluster) transmit(envelope Envelope) {
	cluster.RunAfter(envelope.Delay, func() {
		key := cluster.Validators[envelope.To].Key.GetPublicKey()
		receiver := cluster.Validators[envelope.To].Core
		isMember := membership.FindLightGateway(cluster.Genesis.Membership.Hospitals, key) >= 0
		if (receiver != nil || isMember) && !envelope.IsDropped {
			cluster.Delivered = append(cluster.Delivered, envelope)
		}
		if receiver != nil && !envelope.IsDropped {
			validator := cluster.Validators[envelope.To]
			validator.extraWorkTime = validator.ExtraWorkTimes[envelope.Message.Kind]
			receiver.HandleMessage(cluster.Validators[envelope.From].Key.GetPublicKey(), envelope.Message)
			validator.extraWorkTime = 0
		}
	})
}

// Decode parses data that a node encoded.
func Decode[T any](data []byte) *T {
	value, err := wire.Decode[T](data)
	if err != nil {
		panic(err)
	}
	return value
}
