package light_test

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/core/peers"
	"tavora.example/fedledger/internal/host"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/store"
	"tavora.example/fedledger/internal/testing/nodetest"
)

// hangingDisk holds back the completion of each job that reads or writes a blob while isHung is set.
type hangingDisk struct {
	host.Host
	store.Store
	isHung, wasUsed bool
	completions     []func()
}

func (disk *hangingDisk) WriteBlob(name string, parts ...[]byte) {
	disk.wasUsed = true
	disk.Store.WriteBlob(name, parts...)
}

func (disk *hangingDisk) ReadBlob(name string) ([]byte, bool) {
	disk.wasUsed = true
	return disk.Store.ReadBlob(name)
}

func (disk *hangingDisk) Go(work func() func()) {
	disk.Host.Go(func() func() {
		disk.wasUsed = false
		completion := work()
		if disk.isHung && disk.wasUsed {
			disk.completions = append(disk.completions, completion)
			return nil
		}
		return completion
	})
}

func startMemberWithHungDisk(t *testing.T) (*fixture, *hangingDisk) {
	fixture := newFixture(t)
	disk := &hangingDisk{}
	fixture.member.AdjustConfig = func(config *core.Config) {
		*disk = hangingDisk{Host: config.Host, Store: config.Store}
		config.Host = disk
		config.Store = disk
	}
	fixture.startMember().RunFor(time.Second)
	disk.isHung = true
	return fixture, disk
}

func (fixture *fixture) requireUnreadyUntilDiskReturns(t *testing.T, disk *hangingDisk) {
	t.Helper()
	fixture.RunFor(peers.ContactTimeout + time.Second)
	if fixture.member.Core.IsReady() {
		t.Error("the gateway is ready although its disk hangs")
	}
	disk.isHung = false
	for _, completion := range disk.completions {
		completion()
	}
	fixture.WaitUntil("the member's readiness", fixture.member.Core.IsReady)
}

func TestGatewayWithAHungWriteServesModelsAndIsNotReady(t *testing.T) {
	fixture, disk := startMemberWithHungDisk(t)
	for range 3 {
		fixture.requireModel(t, fixture.RunRound(fixture.Workstations...).ModelDigest)
		fixture.RunFor(peers.ContactTimeout)
	}
	if count := len(disk.completions); count != 1 {
		t.Errorf("%d jobs wait for the disk, each with a model in memory, expected 1", count)
	}
	fixture.requireUnreadyUntilDiskReturns(t, disk)
}

func TestGatewayWithAHungReadIsNotReady(t *testing.T) {
	fixture, disk := startMemberWithHungDisk(t)
	session := nodetest.OpenSession(fixture.member.Core, fixture.own[0].Key.GetPublicKey())
	request := &protocol.Request{Operation: protocol.GetArtifact, Digest: &fixture.Genesis.Model}
	session.HandleRequest(request, func(*protocol.Response) {})
	fixture.requireUnreadyUntilDiskReturns(t, disk)
}
