package quorumloss

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/node/custody"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/testing/nodetest"
	"tavora.example/fedledger/internal/wire"
)

// diskCopy is one validator's data at one moment.
type diskCopy struct {
	disk   *memorystore.Store
	trust  nodetest.MemoryTrustStore
	status *protocol.Status
	// isAbandoned is set once the operators have moved the copy away.
	isAbandoned bool
}

// lossMoment is what exists when the data is lost. Its maps are by index, and lack the copies with a gap.
type lossMoment struct {
	directories, backups map[int]*diskCopy
	addresses            map[int]string
	member               *diskCopy
}

// consortium is a cluster with one member, whose network delivers only to a validator's current address.
type consortium struct {
	*nodetest.Cluster
	t      *testing.T
	random *rand.Rand
	member *nodetest.Validator
	// addresses holds where each moved validator listens, and accesses the addresses that each process knows.
	addresses map[int]string
	accesses  map[int]*core.Access
	// silent is the validator that is cut off, or nil.
	silent           *nodetest.Validator
	bootstrapPeer    *auditlog.EpochValidator
	hasRun, hasStudy bool
	// accounts is indexed by workstation ID.
	accounts []account
}

func newConsortium(
	t *testing.T, validatorCount int, seed uint64, adjustments ...func(*membership.Settings),
) *consortium {
	cluster := nodetest.NewClusterWithMembers(t, validatorCount, 1, 1, nodetest.ParameterCount, adjustments...)
	consortium := &consortium{
		Cluster: cluster, t: t, random: rand.New(rand.NewPCG(seed, uint64(validatorCount))),
		accounts:  make([]account, len(cluster.Workstations)),
		member:    cluster.Validators[validatorCount],
		addresses: map[int]string{}, accesses: map[int]*core.Access{},
	}
	cluster.Intercept = consortium.routeMessage
	consortium.startProcess(consortium.member)
	cluster.WaitUntil("the member's readiness", consortium.member.Core.IsReady)
	return consortium
}

func (consortium *consortium) startProcess(validator *nodetest.Validator) {
	validator.AdjustConfig = func(config *core.Config) {
		config.IsFirstStartForbidden = consortium.hasRun
		config.BootstrapPeer = consortium.bootstrapPeer
		config.SetAccess = func(access *core.Access) { consortium.accesses[validator.Index] = access }
	}
	validator.Start()
	for _, peer := range consortium.listValidators() {
		if _, isDialed := consortium.findAddress(peer.Index, validator); isDialed && peer.Node != nil {
			peer.Node.HandlePeerConnected(validator.Key.GetPublicKey())
		}
	}
}

// findAddress returns the address at which the process with index dials peer.
func (consortium *consortium) findAddress(index int, peer *nodetest.Validator) (address string, isDialed bool) {
	if access := consortium.accesses[index]; access != nil {
		address, isDialed = access.Peers[peer.Key.GetPublicKey()]
	}
	return address, isDialed
}

func (consortium *consortium) routeMessage(envelope *nodetest.Envelope) {
	dialed, _ := consortium.findAddress(envelope.From, consortium.Validators[envelope.To])
	silent := consortium.silent
	envelope.IsDropped = dialed != "" && dialed != consortium.getAddress(envelope.To) ||
		silent != nil && (envelope.From == silent.Index || envelope.To == silent.Index)
}

func (consortium *consortium) getAddress(index int) string {
	if address, hasMoved := consortium.addresses[index]; hasMoved {
		return address
	}
	return formatName(index) + ":1"
}

func formatName(index int) string { return fmt.Sprint("hospital-", index) }

func (consortium *consortium) listValidators() []*nodetest.Validator {
	return slices.Delete(slices.Clone(consortium.Validators), consortium.member.Index, consortium.member.Index+1)
}

// copyDisk returns nil if validator is stopped, or if its data is incomplete, which 'validator backup' refuses.
func copyDisk(validator *nodetest.Validator) *diskCopy {
	if validator.Core == nil {
		return nil
	}
	status := validator.Core.GetStatus()
	if status.MissingEntryCount > 0 || status.MissingArtifactCount > 0 {
		return nil
	}
	return &diskCopy{disk: validator.Disk.Clone(), trust: validator.TrustStore, status: status}
}

func takeBackup(validator *nodetest.Validator) *diskCopy {
	backup := copyDisk(validator)
	if backup != nil {
		custody.DeleteEndedRounds(backup.disk, math.MaxUint64)
	}
	return backup
}

// runRound takes the workstations of all running hospitals through a published round.
func (consortium *consortium) runRound() {
	consortium.waitForOpenRound()
	workstations := consortium.listServedWorkstations()
	consortium.waitForTurn(workstations)
	consortium.CheckIn(workstations...)
	consortium.Mask(workstations...)
	consortium.chargeUpdates(workstations)
	consortium.Upload(workstations...)
	consortium.RequirePublished(workstations...)
}

func (consortium *consortium) listServedWorkstations() []*nodetest.Workstation {
	isStopped := func(workstation *nodetest.Workstation) bool { return workstation.Home.Core == nil }
	return slices.DeleteFunc(slices.Clone(consortium.Workstations), isStopped)
}

func (consortium *consortium) waitForOpenRound() {
	consortium.WaitUntil("all processes to be ready in one round", consortium.isRoundOpen)
}

func (consortium *consortium) isRoundOpen() bool {
	rounds := map[uint64]bool{}
	for _, validator := range consortium.Validators {
		if validator.Core == nil {
			continue
		}
		// A validator whose addition is lost has no hospital.
		if status := validator.Core.GetStatus(); status.Hospital != "" {
			rounds[status.Round] = true
			if !status.IsReady || status.Phase != protocol.PhaseCheckIn {
				return false
			}
		}
	}
	return len(rounds) == 1
}

func (consortium *consortium) applyChange(change governance.Change) {
	consortium.ApproveChange(change)
	consortium.RunFor(3 * time.Second)
	consortium.waitForOpenRound()
}

// runHistory returns a moment of a random history, which ends with lastSteps.
func (consortium *consortium) runHistory(lastSteps ...func()) (loss lossMoment) {
	random := consortium.random
	consortium.runRound()
	backups := map[int]*diskCopy{}
	saveBackup := func(validator *nodetest.Validator) {
		if backup := takeBackup(validator); backup != nil {
			backups[validator.Index] = backup
		}
	}
	saveLoss := func() {
		loss = lossMoment{map[int]*diskCopy{}, maps.Clone(backups), maps.Clone(consortium.addresses), nil}
		loss.member = copyDisk(consortium.member)
		for _, validator := range consortium.listValidators() {
			loss.directories[validator.Index] = copyDisk(validator)
		}
	}
	for _, validator := range consortium.listValidators() {
		saveBackup(validator)
	}
	saveLoss()
	consortium.Intercept = func(envelope *nodetest.Envelope) {
		consortium.routeMessage(envelope)
		// The copies are taken between two events, as a synced disk would be. Few messages belong to a catch-up.
		period := 200
		if kind := envelope.Message.Kind; kind == wire.KindEntries || kind == wire.KindArtifact {
			period = 2
		}
		receiver := consortium.Validators[envelope.To]
		if random.IntN(period) == 0 && receiver != consortium.member {
			consortium.RunAfter(2*nodetest.Latency, func() { saveBackup(receiver) })
		}
		if random.IntN(4*period) == 0 {
			consortium.RunAfter(2*nodetest.Latency, saveLoss)
		}
	}
	steps := []func(){
		consortium.runRound, consortium.runOutage, consortium.runPause, consortium.moveValidator,
		func() { consortium.AddHospital() },
	}
	for _, step := range random.Perm(len(steps))[:1+random.IntN(len(steps))] {
		consortium.waitForOpenRound()
		steps[step]()
	}
	for _, step := range lastSteps {
		step()
	}
	consortium.Intercept = consortium.routeMessage
	consortium.RunFor(time.Second)
	return loss
}

// runOutage makes one validator catch up, by blocks or by a snapshot.
func (consortium *consortium) runOutage() {
	validator := consortium.Validators[consortium.random.IntN(consortium.member.Index)]
	validator.Stop()
	for range 1 + consortium.random.IntN(3) {
		consortium.runRound()
	}
	consortium.startProcess(validator)
	consortium.waitForOpenRound()
}

func (consortium *consortium) runPause() {
	consortium.applyChange(governance.Change{Kind: governance.PauseTraining})
	consortium.applyChange(governance.Change{Kind: governance.ResumeTraining})
}

func (consortium *consortium) moveValidator() {
	index := consortium.random.IntN(consortium.member.Index)
	address := formatName(index) + ":2"
	consortium.applyChange(governance.Change{Kind: governance.SetAddress, Name: formatName(index), Address: address})
	consortium.addresses[index] = address
	consortium.runRound()
}
