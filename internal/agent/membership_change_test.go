package agent

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"testing"
	"time"

	"tavora.example/fedledger/internal/cli/founding"
	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/config"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/testing/bench/partition"
	"tavora.example/fedledger/internal/validator"
)

// Indexes of the directories of a hospital's next gateway and of its standbys.
const (
	successorIndex = joiningIndex + 1 + iota
	standbyIndex
	nextStandbyIndex
)

// changingHospital is hospital 0, or a member with joiningIndex. Its workstation may reach all its addresses.
type changingHospital struct {
	*testCluster
	index                               int
	address, newAddress, standbyAddress string
}

func newChangingHospital(t *testing.T, isMember, hasFirewall bool) *changingHospital {
	cluster := newTestCluster(t, 1, 3*time.Second, time.Second, func(settings *membership.Settings) {
		settings.RoundPeriod = membership.Duration(5 * time.Second)
	})
	hospital := &changingHospital{testCluster: cluster, address: cluster.addresses[0]}
	if isMember {
		hospital.index = joiningIndex
		cluster.firewalls = append(cluster.firewalls, partition.Firewall{DropsPackets: true})
		hospital.address = cluster.allowNewAddress(joiningIndex)
		cluster.applyChange(hospital.prepareGateway(governance.AddMember, joiningIndex, hospital.address))
		hospital.startLightGateway(joiningIndex)
		cluster.configureWorkstation(joiningIndex, hospital.address)
		cluster.enrollWorkstation(joiningIndex)
	}
	hospital.newAddress = cluster.allowNewAddress(hospital.index)
	hospital.standbyAddress = cluster.allowNewAddress(hospital.index)
	if firewall := &cluster.firewalls[hospital.index]; !hasFirewall {
		firewall.AllowedAddresses = append(firewall.AllowedAddresses, cluster.addresses...)
	}
	return hospital
}

func (hospital *changingHospital) isMemberAfter(kind governance.Kind) bool {
	return hospital.index == joiningIndex && kind != governance.PromoteMember
}

func (hospital *changingHospital) prepareGateway(kind governance.Kind, index int, address string) governance.Change {
	directory := hospital.layout.GetValidatorDirectory(index)
	request, _, err := founding.InitializeHospital(directory, founding.Application{
		Name: localcluster.GetHospitalName(hospital.index), Address: address, Quota: 1,
		IsMember: hospital.isMemberAfter(kind),
	}, address)
	requireNoError(hospital.t, err)
	hospital.configureValidator(index, address)
	genesis, err := hospital.layout.LoadGenesis()
	requireNoError(hospital.t, err)
	requireNoError(hospital.t, founding.InstallGenesis(directory, genesis))
	return governance.NewValidatorChange(kind, request.Hospital, request.Signature)
}

func (hospital *changingHospital) startLightGateway(index int) {
	directory := hospital.layout.GetValidatorDirectory(index)
	configuration, err := config.Load(directory)
	requireNoError(hospital.t, err)
	options := validator.Options{
		Directory: directory, IsLightGateway: true, Logger: slog.New(slog.DiscardHandler),
		Listener: hospital.listenInMemory(configuration.ListenAddress),
	}
	hospital.stopValidators[index] = hospital.startInBackground(func(ctx context.Context) error {
		return validator.Run(ctx, options)
	})
}

func (hospital *changingHospital) enrollStandby(index int, address string) {
	genesis, err := hospital.layout.LoadGenesis()
	requireNoError(hospital.t, err)
	directory := hospital.layout.GetValidatorDirectory(index)
	enrollment, err := founding.InitializeStandby(directory,
		founding.StandbyApplication{Hospital: localcluster.GetHospitalName(hospital.index), Address: address})
	requireNoError(hospital.t, err)
	requireNoError(hospital.t, founding.InstallGenesis(directory, genesis))
	hospital.configureValidator(index, address)
	hospital.startLightGateway(index)
	hospital.submitAction(hospital.index, governance.Action{EnrollStandby: enrollment})
	hospital.waitForGateway(index)
}

func (hospital *changingHospital) waitForGateway(index int) (round uint64) {
	ctx, cancel := context.WithTimeout(hospital.t.Context(), longTimeout)
	defer cancel()
	status, err := hospital.newOperator(index).WaitUntilReady(ctx, 0)
	requireNoError(hospital.t, err)
	return status.Round
}

// earnCredit trains for the running agent until it has a receipt.
func (hospital *changingHospital) earnCredit() {
	hospital.t.Helper()
	ctx, cancel := context.WithTimeout(hospital.t.Context(), longTimeout)
	defer cancel()
	client := hospital.newSocketClient(hospital.index)
	for record := (Record{}); record.Receipt == nil; {
		round, _, err := client.fetchTask(ctx, record.Round)
		requireNoError(hospital.t, err)
		record, err = client.sendUpdate(ctx, round, encodeModel("", 1, 1))
		requireNoError(hospital.t, err)
	}
}

// replaceGateway applies a change of kind. The old gateway stops once the next round is 2 s old.
func (hospital *changingHospital) replaceGateway(kind governance.Kind, address string) {
	nextIndex := hospital.index
	change := governance.Change{Kind: kind, Name: localcluster.GetHospitalName(hospital.index), Address: address}
	if kind != governance.SetAddress {
		nextIndex = successorIndex
		change = hospital.prepareGateway(kind, nextIndex, address)
	}
	hospital.applyChange(change)
	time.Sleep(2 * time.Second)
	hospital.stopValidators[hospital.index]()
	hospital.configureValidator(nextIndex, address)
	if hospital.isMemberAfter(kind) {
		hospital.startLightGateway(nextIndex)
	} else {
		hospital.startValidator(nextIndex)
	}
	hospital.waitForGateway(nextIndex)
}

type gatewayChange struct {
	isMember, hasStandby, keepsAddress bool
	kind                               governance.Kind
}

func TestWorkstationEarnsAfterEachChangeOfItsGateway(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]gatewayChange{
		"validator moves":                {kind: governance.SetAddress},
		"validator is replaced":          {kind: governance.ReplaceKey},
		"validator with a standby":       {kind: governance.ReplaceKey, hasStandby: true},
		"member moves":                   {kind: governance.SetAddress, isMember: true},
		"member is replaced":             {kind: governance.ReplaceKey, isMember: true},
		"member is promoted":             {kind: governance.PromoteMember, isMember: true},
		"replaced member with a standby": {kind: governance.ReplaceKey, isMember: true, hasStandby: true},
		"promoted member with a standby": {kind: governance.PromoteMember, isMember: true, hasStandby: true},
		"replaced member at its address": {kind: governance.ReplaceKey, isMember: true, keepsAddress: true},
		"promoted member at its address": {kind: governance.PromoteMember, isMember: true, keepsAddress: true},
	} {
		// A running agent without a firewall has the means of both others.
		agents := []struct{ isRunning, hasFirewall bool }{{false, true}, {true, true}, {false, false}}
		if change.hasStandby || change.keepsAddress {
			agents = agents[:1] // Even this one needs no help then.
		}
		for _, agent := range agents {
			t.Run(fmt.Sprintf("%s/%+v", name, agent), func(t *testing.T) {
				runInVirtualTime(t, func(t *testing.T) { change.requireCredit(t, agent.isRunning, agent.hasFirewall) })
			})
		}
	}
}

func (change gatewayChange) requireCredit(t *testing.T, isRunning, hasFirewall bool) {
	hospital := newChangingHospital(t, change.isMember, hasFirewall)
	hospital.startOtherAgents(hospital.index)
	if change.hasStandby {
		hospital.enrollStandby(standbyIndex, hospital.standbyAddress)
	}
	stopAgent := hospital.startAgent(hospital.index)
	hospital.earnCredit()
	stopAgent()
	hospital.configureWorkstation(hospital.index, "")
	if isRunning {
		hospital.startAgent(hospital.index)
	}
	if change.keepsAddress {
		hospital.newAddress = hospital.address
	}
	hospital.replaceGateway(change.kind, hospital.newAddress)
	if !isRunning {
		if hasFirewall && !change.hasStandby && !change.keepsAddress {
			// No address that the workstation knows and reaches has a server.
			hospital.configureWorkstation(hospital.index, hospital.newAddress)
		}
		hospital.startAgent(hospital.index)
	}
	hospital.earnCredit()
	if change.hasStandby {
		hospital.stopValidators[successorIndex]()
		hospital.earnCredit()
	}
}

func TestWorkstationFindsAReplacedStandbyWhileItsValidatorIsDown(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		hospital := newChangingHospital(t, false, true)
		hospital.startOtherAgents(hospital.index)
		hospital.enrollStandby(standbyIndex, hospital.standbyAddress)
		stopAgent := hospital.startAgent(hospital.index)
		hospital.earnCredit()
		stopAgent()
		hospital.stopValidators[standbyIndex]()
		hospital.enrollStandby(nextStandbyIndex, hospital.standbyAddress)
		hospital.stopValidators[hospital.index]()
		hospital.startAgent(hospital.index)
		hospital.earnCredit()
	})
}

func TestWipedLightGatewayNeedsOneCurrentAddress(t *testing.T) {
	t.Parallel()
	for _, movedCount := range []int{hospitalCount - 1, hospitalCount} {
		t.Run(fmt.Sprint("movedCount=", movedCount), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				member := newChangingHospital(t, true, true)
				member.stopValidators[joiningIndex]()
				for index := range movedCount {
					address := member.allowNewAddress(index)
					member.configureWorkstation(index, address)
					member.addresses[index] = address
					name := localcluster.GetHospitalName(index)
					member.applyChange(governance.Change{Kind: governance.SetAddress, Name: name, Address: address})
					member.stopValidators[index]()
					member.configureValidator(index, address)
					member.startValidator(index)
					member.waitForGateway(index)
				}
				directory := member.layout.GetValidatorDirectory(joiningIndex)
				configuration, err := config.Load(directory)
				requireNoError(t, err)
				requireNoError(t, os.RemoveAll(config.ResolvePath(directory, configuration.DataDirectory)))
				if movedCount == hospitalCount {
					genesis, err := member.layout.LoadGenesis()
					requireNoError(t, err)
					key := genesis.Membership.Hospitals[0].Key
					configuration.BootstrapPeer = key.FormatWithChecksum() + "@" + member.addresses[0]
					requireNoError(t, config.Write(directory, configuration))
				}
				member.startLightGateway(joiningIndex)
				member.startAgent(joiningIndex)
				member.startOtherAgents(joiningIndex)
				member.waitForGateway(joiningIndex)
				member.earnCredit()
			})
		})
	}
}
