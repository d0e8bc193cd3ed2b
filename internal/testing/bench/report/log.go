package report

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"slices"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/testing/bench/record"
	"tavora.example/fedledger/internal/wire"
)

// mergedLog is the longest exported log, of which every other one is a prefix.
type mergedLog struct {
	// maskLayerCounts is by round.
	maskLayerCounts map[int]int
	verdicts        []caseKey
	// committee is that of the genesis file, and committees holds that of each epoch.
	committee  *identity.Committee
	committees map[uint64]*identity.Committee
	text       []byte
	// roots holds the root hash of the first i+1 entries at index i.
	roots         []wire.Digest
	contributions map[credit]string
	results       map[int]auditlog.RoundResult
	// equivocators holds the hospital name of each equivocation entry.
	equivocators []string
	// finalSize is the number of entries up to the result of the last round.
	finalSize int64
	// sizes caches verifyCheckpoint.
	sizes map[string]int64
}

func (run *mergedRun) findContent(digest wire.Digest) (string, error) {
	for _, store := range run.contents {
		if _, err := os.Stat(store.GetPath(digest)); err == nil {
			return store.GetPath(digest), nil
		}
	}
	return "", fmt.Errorf("no machine exported the content with digest %s in full", digest)
}

func (run *mergedRun) loadLog() (*mergedLog, error) {
	longest := slices.MaxFunc(run.exports, func(first, second record.Export) int {
		return first.LogBytes - second.LogBytes
	})
	path, err := run.findContent(longest.LogDigest)
	if err != nil {
		return nil, fmt.Errorf("log of validator %d: %w", longest.Validator, err)
	}
	log := &mergedLog{
		committee: run.genesis.GetCommittee(), contributions: map[credit]string{},
		results: map[int]auditlog.RoundResult{}, sizes: map[string]int64{}, maskLayerCounts: map[int]int{},
	}
	log.committees = map[uint64]*identity.Committee{log.committee.Epoch: log.committee}
	if log.text, err = os.ReadFile(path); err != nil {
		return nil, err
	}
	indexesByName := map[string]int{}
	for index, workstation := range run.genesis.Membership.Workstations {
		indexesByName[workstation.Name] = index
	}
	var frontier auditlog.Frontier
	for line := range bytes.Lines(log.text) {
		line = bytes.TrimSuffix(line, []byte("\n"))
		frontier.Append(line)
		log.roots = append(log.roots, frontier.GetRoot())
		if err := run.indexEntry(log, line, indexesByName); err != nil {
			return nil, fmt.Errorf("log entry %d: %w", len(log.roots)-1, err)
		}
	}
	for round := 1; round <= run.scenario.RoundCount; round++ {
		if _, isFound := log.results[round]; !isFound {
			return nil, fmt.Errorf("the log lacks the result of round %d", round)
		}
	}
	return log, nil
}

// indexEntry requires at most one contribution for each workstation and round, before the round's only result.
func (run *mergedRun) indexEntry(log *mergedLog, line []byte, indexesByName map[string]int) error {
	var entry struct {
		auditlog.RoundResult
		Workstation    string `json:"workstation"`
		Hospital       string `json:"hospital"`
		MaskLayerCount int    `json:"mask_layer_count"`
	}
	if err := json.Unmarshal(line, &entry); err != nil {
		return err
	}
	round := int(entry.Round)
	if _, hasEnded := log.results[round]; hasEnded &&
		(entry.Type == auditlog.TypeContribution || entry.Type == auditlog.TypeRoundResult) {
		return fmt.Errorf("%s follows the result of round %d", entry.Type, round)
	}
	switch entry.Type {
	case auditlog.TypeEpoch:
		epoch, err := auditlog.ParseEntry[auditlog.Epoch](line, auditlog.TypeEpoch)
		if err != nil {
			return err
		}
		committee := &identity.Committee{Ledger: log.committee.Ledger, Epoch: epoch.Epoch}
		for _, validator := range epoch.Validators {
			committee.Keys = append(committee.Keys, validator.Key)
		}
		log.committees[epoch.Epoch] = committee
	case auditlog.TypeRoundOpen:
		log.maskLayerCounts[round] = entry.MaskLayerCount
	case auditlog.TypeVerdict:
		hospital := membership.FindHospital(run.genesis.Membership.Hospitals, entry.Hospital)
		log.verdicts = append(log.verdicts, caseKey{round, hospital})
	case auditlog.TypeEquivocation:
		log.equivocators = append(log.equivocators, entry.Hospital)
	case auditlog.TypeRoundResult:
		log.results[round] = entry.RoundResult
		if round == run.scenario.RoundCount {
			log.finalSize = int64(len(log.roots))
		}
	case auditlog.TypeContribution:
		index, isEnrolled := indexesByName[entry.Workstation]
		if !isEnrolled || run.genesis.Membership.Workstations[index].Hospital != entry.Hospital {
			return fmt.Errorf("workstation %q is not enrolled in hospital %q", entry.Workstation, entry.Hospital)
		}
		if log.contributions[credit{round, index}] != "" {
			return fmt.Errorf("workstation %q is credited twice in round %d", entry.Workstation, round)
		}
		log.contributions[credit{round, index}] = string(line)
	}
	return nil
}

// verifyCheckpoint returns the size of checkpoint if a quorum has signed it and it covers a prefix of log.
func (log *mergedLog) verifyCheckpoint(checkpoint string) (int64, error) {
	if size, isVerified := log.sizes[checkpoint]; isVerified {
		return size, nil
	}
	head, _ := auditlog.ParseHead(checkpoint) // OpenCheckpointStrict reports a malformed head or an unknown epoch.
	head, err := auditlog.OpenCheckpointStrict(cmp.Or(log.committees[head.Epoch], log.committee), checkpoint)
	if err != nil {
		return 0, err
	}
	if head.Size > int64(len(log.roots)) || log.roots[head.Size-1] != head.Root {
		return 0, fmt.Errorf("fork: the checkpoint of size %d is not of a prefix of the final log of %d entries",
			head.Size, len(log.roots))
	}
	log.sizes[checkpoint] = head.Size
	return head.Size, nil
}

// getExportedText returns the entries that export describes.
func (log *mergedLog) getExportedText(export record.Export) ([]byte, error) {
	text := log.text[:max(0, min(export.LogBytes, len(log.text)))]
	if wire.HashBytes(text) != export.LogDigest {
		return nil, fmt.Errorf("fork: the log of validator %d is not a prefix of the longest log", export.Validator)
	}
	return text, nil
}
