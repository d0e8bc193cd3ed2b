package quorumloss

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/ledger"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/node/logstore"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/testing/memorystore"
	"tavora.example/fedledger/internal/testing/nodetest"
)

var (
	seedCount = flag.Uint64("seed-count", 16, "cases for each number of validators")
	firstSeed = flag.Uint64("first-seed", 0, "seed of the first case")
)

// recoveryTimeout covers the failure of a round whose shares are lost.
const recoveryTimeout = 20 * time.Minute

// recovery is a consortium after the loss.
type recovery struct {
	*consortium
	// copies holds the data of each hospital that has any, and latest the one with the most blocks.
	copies map[*nodetest.Validator]*diskCopy
	latest *nodetest.Validator
	// remaining lists the validators that start again, and goneNames the hospitals of the others.
	remaining []*nodetest.Validator
	goneNames []string
}

func (consortium *consortium) stopProcesses() {
	for _, validator := range consortium.Validators {
		validator.Stop()
	}
	consortium.RunFor(time.Second)
	consortium.hasRun = true
}

func restoreBackup(validator *nodetest.Validator, backup *diskCopy) {
	validator.Disk = backup.disk.Clone()
	validator.TrustStore = backup.trust
	ledger.SetRestored(validator.Disk, true)
}

// loseData stops all processes, and leaves fewer than f+1 validators their directories.
func (consortium *consortium) loseData(loss lossMoment) *recovery {
	consortium.stopProcesses()
	consortium.addresses = loss.addresses
	consortium.member.Disk = loss.member.disk
	consortium.member.TrustStore = loss.member.trust
	recovery := &recovery{consortium: consortium, copies: map[*nodetest.Validator]*diskCopy{}}
	random, validators := consortium.random, consortium.listValidators()
	faultLimit := identity.GetFaultLimit(consortium.member.Index)
	directoryCount, goneCount := random.IntN(faultLimit+1), random.IntN(2)*random.IntN(faultLimit+1)
	for _, index := range random.Perm(len(validators)) {
		validator := validators[index]
		directory, backup := loss.directories[validator.Index], loss.backups[validator.Index]
		validator.Disk = memorystore.New()
		validator.TrustStore = nodetest.MemoryTrustStore{}
		switch {
		case goneCount > 0:
			goneCount--
			recovery.goneNames = append(recovery.goneNames, formatName(validator.Index))
			continue
		case directoryCount > 0 && directory != nil:
			directoryCount--
			validator.Disk = directory.disk.Clone()
			recovery.addCopy(validator, directory)
		case backup != nil && (len(recovery.copies) < 2 || random.IntN(3) > 0):
			restoreBackup(validator, backup)
			recovery.addCopy(validator, backup)
		}
		recovery.remaining = append(recovery.remaining, validator)
	}
	// Each hospital installs the genesis file of the one with the most entries.
	for _, validator := range recovery.remaining {
		validator.TrustStore = recovery.copies[recovery.latest].trust
	}
	return recovery
}

func (recovery *recovery) addCopy(validator *nodetest.Validator, data *diskCopy) {
	recovery.copies[validator] = data
	if recovery.latest == nil || data.status.Height > recovery.copies[recovery.latest].status.Height {
		recovery.latest = validator
	}
}

// startValidators starts them in a random order. The one with the latest data may be silent for a while.
func (recovery *recovery) startValidators() {
	random := recovery.random
	if random.IntN(2) == 0 {
		recovery.silent = recovery.latest
	}
	recovery.startProcess(recovery.member)
	for _, index := range random.Perm(len(recovery.remaining)) {
		recovery.startProcess(recovery.remaining[index])
		recovery.RunFor(time.Duration(random.IntN(2)*random.IntN(20)) * time.Second)
		recovery.confirmGoneHospitals()
	}
	recovery.RunFor(30 * time.Second)
	recovery.silent = nil
}

// confirmGoneHospitals runs 'validator confirm-loss' wherever a validator waits for one of them, or for a block.
func (recovery *recovery) confirmGoneHospitals() {
	for _, validator := range recovery.remaining {
		if validator.Node == nil {
			continue
		}
		var names []string
		status := validator.Node.GetStatus()
		for _, peer := range status.Peers {
			if slices.Contains(recovery.goneNames, peer.Hospital) {
				names = append(names, peer.Hospital)
			}
		}
		isGone := func(name string) bool { return slices.Contains(names, name) }
		if len(names) > 0 && status.IsBlockMissing || slices.ContainsFunc(status.AwaitedHospitals, isGone) {
			validator.Call(validator.Key, protocol.Request{Operation: protocol.ConfirmLoss, Hospitals: names})
		}
	}
}

// setBootstrapPeers restarts each validator that waits for a moved one with its new address.
func (recovery *recovery) setBootstrapPeers() {
	for index, address := range recovery.addresses {
		key := recovery.Validators[index].Key.GetPublicKey()
		recovery.bootstrapPeer = &auditlog.EpochValidator{Key: key, Address: address}
		for _, validator := range recovery.remaining {
			if !validator.Node.IsReady() {
				recovery.startProcess(validator)
			}
		}
	}
}

// resetMember takes the steps for a gateway that has reported a lost round, which it must do only with a reason, or
// whose fingerprint is that of a lost change of validators.
func (recovery *recovery) resetMember(saved *diskCopy) {
	member, latest := recovery.member, recovery.copies[recovery.latest]
	conflict := member.TrustStore.Conflict
	if conflict != nil && saved.status.Round <= latest.status.Round &&
		len(saved.trust.Epochs) <= len(latest.trust.Epochs) {
		recovery.t.Fatalf("the member of round %d reports %q, although the ledger continues from round %d",
			saved.status.Round, conflict.Reason, latest.status.Round)
	}
	if conflict != nil || recovery.hasOtherFingerprint(member) {
		recovery.resetProcess(member)
	}
}

func (recovery *recovery) hasOtherFingerprint(member *nodetest.Validator) bool {
	own, err := core.LoadVerifier(recovery.Genesis, member.TrustStore.Epochs)
	recovery.RequireNoError(err)
	current, err := core.LoadVerifier(recovery.Genesis, recovery.findFounder().TrustStore.Epochs)
	recovery.RequireNoError(err)
	return own.GetEpoch() == current.GetEpoch() && own.ComputeFingerprint() != current.ComputeFingerprint()
}

// findFounder returns the remaining founder with the most blocks.
func (recovery *recovery) findFounder() (founder *nodetest.Validator) {
	for _, validator := range recovery.remaining {
		if validator.Index < recovery.member.Index &&
			(founder == nil || validator.Node.GetStatus().Height > founder.Node.GetStatus().Height) {
			founder = validator
		}
	}
	return founder
}

func (recovery *recovery) resetProcess(process *nodetest.Validator) {
	process.Disk = memorystore.New()
	process.TrustStore = nodetest.MemoryTrustStore{}
	recovery.startProcess(process)
}

// resetUnprovenValidator handles an added validator whose copy has no checkpoint, and so no receipt and no proof of its
// addition. The founders cannot know to wait for it, and may stay in their epoch or end it differently.
func (recovery *recovery) resetUnprovenValidator() {
	added := recovery.Validators[len(recovery.Validators)-1]
	data := recovery.copies[added]
	if data == nil || data.status.CheckpointSize > 0 {
		return
	}
	founder := recovery.findFounder().Node.GetStatus()
	if added.TrustStore.Conflict != nil || founder.IsReady && founder.Height < added.Node.GetStatus().Height {
		data.isAbandoned = true
		recovery.resetProcess(added)
	}
}

// adoptLedgerAddresses completes a move that the loss interrupted, and undoes one that is lost.
func (recovery *recovery) adoptLedgerAddresses() {
	for index, hospital := range recovery.findFounder().Node.Inspect().Membership.Hospitals[:recovery.member.Index] {
		recovery.addresses[index] = hospital.Address
	}
}

func (recovery *recovery) describeValidators() string {
	var text strings.Builder
	for _, validator := range append(slices.Clip(recovery.remaining), recovery.member) {
		status := validator.Core.GetStatus()
		saved := cmp.Or(recovery.copies[validator], &diskCopy{status: &protocol.Status{}}).status
		fmt.Fprintf(&text, "%d: from height %d, certified %d of %d: ready=%t epoch=%d round=%d phase=%v height=%d "+
			"awaited=%q block_missing=%t lost=%t conflict=%q\n", validator.Index, saved.Height, saved.CheckpointSize,
			saved.LogSize, status.IsReady, status.Epoch, status.Round, status.Phase, status.Height,
			status.AwaitedHospitals, status.IsBlockMissing, status.HasLostLedger, status.Conflict)
	}
	return fmt.Sprintf("%sgone: %q, moved: %v", &text, recovery.goneNames, recovery.addresses)
}

// waitForLedger takes the operators' steps until a round has stayed open for longer than its check-in phase lasts.
func (recovery *recovery) waitForLedger(savedMember *diskCopy) {
	recovery.RunFor(10 * time.Second)
	recovery.setBootstrapPeers()
	for start, openCount := recovery.Elapsed, 0; openCount < 2; recovery.RunFor(20 * time.Second) {
		if recovery.Elapsed-start > recoveryTimeout {
			recovery.t.Fatalf("the ledger has not continued after %v\n%s",
				recoveryTimeout, recovery.describeValidators())
		}
		recovery.confirmGoneHospitals()
		recovery.resetMember(savedMember)
		recovery.resetUnprovenValidator()
		if recovery.Elapsed-start > time.Minute {
			recovery.adoptLedgerAddresses()
		}
		openCount++
		if !recovery.isRoundOpen() || recovery.latest.Node.GetStatus().IsBlockMissing {
			openCount = 0
		}
	}
}

// requireOneLog audits each validator's log, which must have every entry of every copy.
func (recovery *recovery) requireOneLog() {
	t := recovery.t
	for _, validator := range recovery.remaining {
		isAdded := validator.Index > recovery.member.Index
		if isAdded && recovery.member.Core.GetStatus().Epoch == recovery.Committee.Epoch {
			continue // The ledger continues from before its addition.
		}
		inspection := validator.Node.Inspect()
		verifier, err := auditlog.NewGenesisVerifier(recovery.Genesis)
		recovery.RequireNoError(err)
		verifier, err = verifier.Extend(inspection.Epochs)
		recovery.RequireNoError(err)
		head, err := verifier.VerifyCheckpoint(inspection.Checkpoint)
		recovery.RequireNoError(err)
		entries := validator.Node.GetLog().ReadEntries(0, head.Size)
		var frontier auditlog.Frontier
		for _, entry := range entries {
			frontier.Append(entry)
		}
		if frontier.GetRoot() != head.Root || inspection.Status.Conflict != "" {
			t.Fatalf("validator %d lacks its certified log\n%s", validator.Index, recovery.describeValidators())
		}
		for owner, data := range recovery.copies {
			saved := logstore.New(data.disk).ReadEntries(0, data.status.LogSize)
			isExtended := len(saved) < len(entries) && slices.EqualFunc(saved, entries[:len(saved)], bytes.Equal)
			if !isExtended && !data.isAbandoned {
				t.Fatalf("the log of validator %d does not extend the %d entries that validator %d had kept",
					validator.Index, len(saved), owner.Index)
			}
		}
	}
}

func runCase(t *testing.T, validatorCount int, seed uint64, adjustments ...func(*membership.Settings)) *recovery {
	consortium := newConsortium(t, validatorCount, seed, adjustments...)
	loss := consortium.runHistory()
	recovery := consortium.loseData(loss)
	recovery.startValidators()
	recovery.waitForLedger(loss.member)
	if recovery.latest.Node.Inspect().Membership.IsPaused {
		recovery.applyChange(governance.Change{Kind: governance.ResumeTraining})
	}
	recovery.runRound()
	recovery.RunFor(5 * time.Second)
	recovery.requireOneLog()
	return recovery
}

func TestQuorumLoss(t *testing.T) {
	for _, validatorCount := range []int{4, 7} {
		for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
			t.Run(fmt.Sprintf("n=%d/seed=%d", validatorCount, seed), func(t *testing.T) {
				t.Parallel()
				runCase(t, validatorCount, seed)
			})
		}
	}
}
