package audit

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
	"time"

	cosignature "github.com/transparency-dev/formats/note"
	"golang.org/x/mod/sumdb/note"

	"tavora.example/fedledger/internal/auditlog"
)

// maxWitnessClockLead is how far a witness's clock may be ahead of the local one.
const maxWitnessClockLead = 5 * time.Minute

// witnessedFile is the content of witnessed.json.
type witnessedFile struct {
	// CosignedCheckpoint is a C2SP checkpoint without extension lines, signed by the submitter and the witnesses.
	CosignedCheckpoint string `json:"cosigned_checkpoint"`
	// Checkpoint and Epochs prove that a quorum signed the same head, so that no witness can invent a fork.
	Checkpoint string           `json:"checkpoint"`
	Epochs     []auditlog.Proof `json:"epochs,omitempty"`
}

// WitnessOptions configures Genesis.RequireWitnesses.
type WitnessOptions struct {
	Policy *WitnessPolicy
	// Files holds the content of each witnessed.json, by a name for messages. Fetch them before Sync.
	Files map[string][]byte
	// NotBefore bounds what can be rewritten unnoticed. Earlier cosignatures do not satisfy Policy, and each round that
	// ended earlier must be witnessed.
	NotBefore time.Time
}

// witnessRequirement is what the witnesses say about the log. The zero value requires nothing.
type witnessRequirement struct {
	isRequired bool
	notBefore  time.Time
	// heads holds each head with a cosignature of any age. The log must extend them all.
	heads []*source
	// witnessedHeads is parallel to heads.
	witnessedHeads []witnessedHead
	quorum         *policyNode
	// size is the number of entries that recent cosignatures cover under the policy.
	size int64
	// timestampErrors names each cosignature that is not recent because it is or was dated in the future.
	timestampErrors []error
}

// RequireWitnesses returns a root of trust with which Sync, Verify and the operations that include it also require the
// log to extend what the witnesses have cosigned. A contradiction is ErrFork, or ErrIncomplete if it rests
// on the keys of an ended epoch and on too few witnesses for the policy.
func (genesis *Genesis) RequireWitnesses(options WitnessOptions) (*Genesis, error) {
	if options.Policy == nil || options.NotBefore.IsZero() {
		return nil, errors.New("WitnessOptions.Policy and WitnessOptions.NotBefore are required")
	}
	requirement := witnessRequirement{isRequired: true, notBefore: options.NotBefore.Truncate(time.Second)}
	requirement.quorum = options.Policy.quorum
	cosignedSizes := map[*policyNode]int64{}
	for _, name := range slices.Sorted(maps.Keys(options.Files)) {
		file, witnessed, err := genesis.parseWitnessedFile(options.Files[name])
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		head := witnessed.head
		var cosigners []string
		for _, witness := range options.Policy.witnesses {
			_, signedAt, err := witness.verifyCosignature(head, file.CosignedCheckpoint)
			if err != nil {
				continue
			}
			cosigners = append(cosigners, witness.name)
			witnessed.cosigners = append(witnessed.cosigners, witness)
			if err := witness.checkTimestamp(head, signedAt); err != nil {
				requirement.timestampErrors = append(requirement.timestampErrors, err)
			} else if !signedAt.Before(requirement.notBefore) {
				cosignedSizes[witness] = max(cosignedSizes[witness], head.Size)
			}
		}
		if len(cosigners) == 0 {
			return nil, fmt.Errorf("%s has no valid cosignature by a witness of the policy", name)
		}
		witnessed.name = "witness " + strings.Join(cosigners, ", ")
		requirement.heads = append(requirement.heads, witnessed.source)
		requirement.witnessedHeads = append(requirement.witnessedHeads, witnessed)
	}
	requirement.size = options.Policy.quorum.computeWitnessedSize(cosignedSizes)
	return &Genesis{parsed: genesis.parsed, witnessed: requirement}, nil
}

// parseWitnessedFile verifies the validators' signatures. Their epoch may have ended, or be one that a rewritten log
// no longer holds, so they are followed from the founders on.
func (genesis *Genesis) parseWitnessedFile(content []byte) (file witnessedFile, witnessed witnessedHead, err error) {
	if err := json.Unmarshal(content, &file); err != nil {
		return file, witnessed, fmt.Errorf("expected the JSON file that 'fedledger audit witness' writes: %w", err)
	}
	if err := genesis.requireOwnLedger(file.Checkpoint); err != nil {
		return file, witnessed, err
	}
	verifier, err := auditlog.NewVerifier(genesis.parsed.GetCommittee()).Extend(file.Epochs)
	if err != nil {
		return file, witnessed, err
	}
	stated, _ := auditlog.ParseHead(file.Checkpoint) // VerifyCheckpoint reports a malformed checkpoint.
	witnessed = witnessedHead{source: &source{checkpoint: file.Checkpoint}, signers: verifier.Rewind(stated.Epoch)}
	witnessed.head, err = witnessed.signers.VerifyCheckpoint(file.Checkpoint)
	return file, witnessed, err
}

// formatWitnessText returns the text that witnesses cosign. Some refuse a checkpoint with the epoch line.
func formatWitnessText(head auditlog.Head) string {
	checkpoint := newCheckpoint(head)
	return fmt.Sprintf("%s\n%d\n%s\n", checkpoint.Origin, checkpoint.Size, checkpoint.Root)
}

// verifyCosignature returns the witness's signature of head in signedNote, and its timestamp.
func (node *policyNode) verifyCosignature(head auditlog.Head, signedNote string) (note.Signature, time.Time, error) {
	opened, err := auditlog.OpenNote(signedNote, node.verifier)
	if err != nil || opened.Text != formatWitnessText(head) {
		return note.Signature{}, time.Time{}, errors.New("no cosignature verifies under its key in the policy")
	}
	signedAt, err := cosignature.CoSigV1Timestamp(opened.Sigs[0])
	return opened.Sigs[0], signedAt, err
}

// checkTimestamp refuses a time in the future, with which one cosignature would count as recent until then. It
// records the refusal, because that cosignature says nothing about the log once its time has come either.
func (node *policyNode) checkTimestamp(head auditlog.Head, signedAt time.Time) error {
	// The timestamp is unsigned, and its largest values overflow the comparisons of package time.
	unixSeconds, now := uint64(signedAt.Unix()), time.Now()
	refusals := newCache(head.Ledger, "postdated-cosignatures")
	name := fmt.Sprintf("%08x-%d-%d", node.verifier.KeyHash(), head.Size, unixSeconds)
	if unixSeconds > uint64(now.Add(maxWitnessClockLead).Unix()) {
		refusals.storeMark(name)
		return fmt.Errorf("the cosignature of witness %s is dated %d s ahead of this machine's clock, expected at "+
			"most %v; check both clocks", node.name, unixSeconds-uint64(now.Unix()), maxWitnessClockLead)
	}
	if refusals.hasMark(name) {
		return fmt.Errorf("the cosignature of witness %s was seen before its date, %s; fetch a later one",
			node.name, formatTime(signedAt))
	}
	return nil
}

// isWitnessed reports whether the first size entries need no further cosignature.
func (requirement witnessRequirement) isWitnessed(size int64) bool {
	return !requirement.isRequired || size <= requirement.size
}

func (requirement witnessRequirement) countWitnessedResults(results []roundEnd) int {
	return sort.Search(len(results), func(index int) bool { return !requirement.isWitnessed(results[index].Index + 1) })
}

func (requirement witnessRequirement) checkRecentCosignatures() error {
	if requirement.isRequired && requirement.size == 0 {
		verdict := fmt.Errorf("%w: the cosignatures since %s do not satisfy the witness policy; fetch current ones",
			ErrIncomplete, formatTime(requirement.notBefore))
		return errors.Join(verdict, errors.Join(requirement.timestampErrors...))
	}
	return nil
}

// checkWitnesses follows the replay of a valid log.
func (replay *replay) checkWitnesses() error {
	requirement := replay.genesis.witnessed
	currentHeads := requirement.listCurrentHeads(replay.trusted)
	forked, unprovenError := requirement.findEndedEpochFork(replay.trusted, replay.tree)
	if forked != nil && forked.head.Size > replay.head.Size {
		return fmt.Errorf("%w: the log was rewritten: %s cosigned %d entries in an epoch that has ended earlier in "+
			"this copy", ErrFork, forked.name, forked.head.Size)
	}
	if forked = cmp.Or(forked, replay.tree.findForkedSource(currentHeads)); forked != nil {
		return fmt.Errorf("%w: the log was rewritten: %s cosigned its first %d entries with root %s, but in this "+
			"copy they have root %s, and quorums of validators signed both", ErrFork, forked.name, forked.head.Size,
			formatRoot(forked.head.Root), formatRoot(replay.tree.roots[forked.head.Size]))
	}
	if unprovenError != nil {
		return unprovenError
	}
	for _, witnessed := range currentHeads {
		if witnessed.head.Size > replay.head.Size {
			return fmt.Errorf("%w: %s cosigned %d entries, but this copy has %d; sync with the same witness options, "+
				"which reports a rollback if the validators have no more",
				ErrIncomplete, witnessed.name, witnessed.head.Size, replay.head.Size)
		}
	}
	if err := requirement.checkRecentCosignatures(); err != nil {
		return err
	}
	// Validators can keep a cosignature recent but useless by serving an old checkpoint to its submitter.
	results := replay.history.Results
	position := requirement.countWitnessedResults(results)
	if position < len(results) && results[position].Time.Before(requirement.notBefore) {
		return fmt.Errorf("%w: round %d ended at %s and is not witnessed, expected all rounds before %s to be",
			ErrIncomplete, position+1, formatTime(results[position].Time), formatTime(requirement.notBefore))
	}
	return nil
}
