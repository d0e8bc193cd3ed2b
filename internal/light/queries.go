package light

import (
	"errors"
	"fmt"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

// The process shares an answer among its workstations, which may have no other gateway. So each query here verifies at
// least what a workstation does, or is single-use.

// readOpening reads the opening of a round of at least minRound, which is the public one unless the round is of study.
// The value is a *submission.Opening.
func (reader *reader) readOpening(minRound uint64, study membership.StudyID) *answer {
	request := protocol.Request{Operation: protocol.GetOpening, Round: minRound, Study: study, IsAnyStudy: true}
	return reader.readShared(request, func(trust *submission.Trust, response *protocol.Response) (any, error) {
		response.Prefixes = nil
		opening, err := trust.VerifyOpening(response, minRound)
		if err == nil && opening.GetStudyID() != study && (opening.Domain.Round == minRound || opening.Terms != nil) {
			err = fmt.Errorf("the opening is of study %d, expected %d", opening.GetStudyID(), study)
		}
		return opening, err
	})
}

// readPrefixes reads the proof of the opening of the latest round, roundNumber, with the prefixes of knownSizes.
func (reader *reader) readPrefixes(roundNumber uint64, knownSizes []int64) *answer {
	request := protocol.Request{
		Operation: protocol.GetOpening, Round: roundNumber, KnownSizes: knownSizes, IsAnyStudy: true,
	}
	return reader.readShared(request, func(trust *submission.Trust, response *protocol.Response) (any, error) {
		entry, err := verifyEntry[auditlog.Header](trust, response.Proof, auditlog.TypeRoundOpen, roundNumber)
		if err != nil {
			return nil, err
		}
		return entry, verifyPrefixes(&request, response)
	})
}

// verifyPrefixes requires that response, whose Proof is verified, proves the root at each size of request, and drops
// all other prefixes. Only the workstation knows which roots to expect.
func verifyPrefixes(request *protocol.Request, response *protocol.Response) (verdict error) {
	head, _ := auditlog.ParseHead(response.Proof.GetCheckpoint()) // verifyEntry has parsed it.
	var verified []auditlog.Prefix
	for _, size := range request.ListKnownSizes(head.Size) {
		prefix := response.FindPrefix(size)
		if prefix == nil {
			verdict = errMissingPrefix
			continue
		}
		if _, err := auditlog.IsExtension(head, auditlog.Head{Size: size}, prefix); err != nil {
			return err
		}
		verified = append(verified, *prefix)
	}
	response.Prefixes = verified
	return verdict
}

// readRoster reads the roster that follows opening. The value is a *round.Roster.
func (reader *reader) readRoster(opening *protocol.Opening) *answer {
	request := protocol.Request{Operation: protocol.GetRoster, Round: opening.Domain.Round}
	return reader.readShared(request, func(trust *submission.Trust, response *protocol.Response) (any, error) {
		entry, err := verifyEntry[auditlog.Roster](trust, response.Proof, auditlog.TypeRoster, request.Round)
		if err != nil {
			return nil, err
		}
		err = submission.VerifyContent("roster", response.Roster, entry.RosterDigest)
		if err != nil {
			return nil, err
		}
		return round.DecodeRoster(opening, response.Roster)
	})
}

// readResult reads the result of an ended round. The value is an *auditlog.RoundResult.
func (reader *reader) readResult(roundNumber uint64) *answer {
	request := protocol.Request{Operation: protocol.GetResult, Round: roundNumber}
	return reader.readShared(request, func(trust *submission.Trust, response *protocol.Response) (any, error) {
		return trust.VerifyResult(response, roundNumber)
	})
}

// readEndedOpening reads the proof of the first entry of an ended round.
func (reader *reader) readEndedOpening(roundNumber uint64) *answer {
	request := protocol.Request{Operation: protocol.GetOpening, Round: roundNumber, IsRoundEnded: true}
	return reader.readShared(request, func(trust *submission.Trust, response *protocol.Response) (any, error) {
		return verifyEntry[auditlog.RoundOpen](trust, response.Proof, auditlog.TypeRoundOpen, roundNumber)
	})
}

// readReceipts reads the receipts of one batch. The value is an []auditlog.Proof that is parallel to credit.Credited.
func (reader *reader) readReceipts(credit *round.Decision) *answer {
	count := len(credit.Credited)
	start := credit.FirstCreditIndex
	request := protocol.Request{Operation: protocol.GetProofs, Start: start, End: start + int64(count)}
	return reader.readShared(request, func(trust *submission.Trust, response *protocol.Response) (any, error) {
		if len(response.Proofs) != count {
			return nil, fmt.Errorf("the answer has %d proofs, expected %d", len(response.Proofs), count)
		}
		verifier := trust.GetVerifier()
		err := verifyCheckpoint(verifier, response)
		if err != nil {
			return nil, err
		}
		var receipts []auditlog.Proof
		for offset, proof := range response.Proofs {
			proof.Text += response.Checkpoint
			index, checkpoint, err := proof.VerifyInclusion()
			if err != nil || index != start+int64(offset) || checkpoint != response.Checkpoint {
				return nil, errors.Join(fmt.Errorf("entry %d is not proven", start+int64(offset)), err)
			}
			proof, err = verifier.CanonicalizeProof(proof)
			if err != nil {
				return nil, err
			}
			receipts = append(receipts, proof)
		}
		return receipts, nil
	})
}

// readHead reads the certificate of the own batch with digest. Its acknowledgements are not verified, because they
// only say which validators to ask first for shards.
func (reader *reader) readHead(domain wire.Domain, digest wire.Digest) *answer {
	request := protocol.Request{Operation: protocol.GetHead, Digest: &digest}
	return reader.readShared(request, func(_ *submission.Trust, response *protocol.Response) (any, error) {
		if response.Head == nil || response.Head.Manifest.ComputeDigest(domain) != digest {
			return nil, fmt.Errorf("the answer lacks batch %v", digest)
		}
		return response.Head, nil
	})
}

// readEndedReceipt reads the receipt of workstation for an ended round, or a refusal. The workstation believes a
// refusal only with the proof that it then asks for. A replaced key of its name may have signed the contribution.
func (reader *reader) readEndedReceipt(roundNumber uint64, workstation identity.PublicKey, name string) *answer {
	request := protocol.Request{Operation: protocol.GetReceipt, Round: roundNumber}
	return reader.read(query{
		Query: protocol.Query{Client: workstation, Request: request}, isSingleUse: true,
		verify: func(trust *submission.Trust, response *protocol.Response) (any, error) {
			if response.Refusal != nil {
				return verifyEntry[auditlog.RoundOpen](trust, response.Proof, auditlog.TypeRoundOpen, roundNumber)
			}
			entry, err := trust.VerifyReceipt(response, roundNumber, workstation)
			if errors.Is(err, submission.ErrForeignReceipt) {
				// That error implies a certified contribution to the round.
				line := []byte(response.Proof.Entry)
				entry, _ = auditlog.ParseEntry[auditlog.Contribution](line, auditlog.TypeContribution)
				if entry.Workstation == name {
					return entry, errOtherSigner
				}
			}
			return entry, err
		},
	})
}

// readEntries reads the first entries from start to end.
func (reader *reader) readEntries(start, end int64) *answer {
	// About 80 KB fit a member's share of a validator's memory.
	const pageEntryCount = 128
	request := protocol.Request{Operation: protocol.GetProvenEntries, Start: start, End: min(end, start+pageEntryCount)}
	if entries := reader.pages.findEntries(request.Start, request.End); entries != nil {
		return &answer{Response: protocol.Response{Entries: entries}}
	}
	fetched := reader.readOnce(request, func(trust *submission.Trust, response *protocol.Response) (any, error) {
		return nil, verifyEntries(trust.GetVerifier(), response, request)
	})
	if fetched != nil && fetched.Refusal == nil {
		reader.pages.addEntries(start, fetched.Entries)
	}
	return fetched
}

// verifyEntries requires that the entries of response lead from the frontier at request.Start to a certified prefix.
func verifyEntries(verifier *auditlog.Verifier, response *protocol.Response, request protocol.Request) error {
	if response.Proof == nil {
		return errors.New("the entries have no proof")
	}
	index, head, err := verifier.VerifyProof(*response.Proof)
	if err != nil {
		return err
	}
	frontier, _ := response.Proof.GetFrontier() // VerifyProof has parsed it.
	sizeBytes := 0
	for _, entry := range response.Entries {
		frontier.Append(entry)
		sizeBytes += len(entry)
	}
	// A validator that ended each page early would cost the client a round trip for each entry.
	isFull := frontier.Size == min(request.End, head.Size) ||
		frontier.Size < request.End && sizeBytes >= protocol.MaxEntriesBytes
	page := auditlog.Head{Size: frontier.Size, Root: frontier.GetRoot()}
	isLogged, err := auditlog.IsExtension(head, page, response.Prefix)
	if index != request.Start || !isFull || !isLogged {
		return errors.Join(err, fmt.Errorf("entries %d to %d are not those of the log from %d to %d",
			index, frontier.Size, request.Start, request.End))
	}
	return nil
}

// readCheckpoint returns a checkpoint below knownSize only if more than n−q+f validators are behind, which include an
// honest signer of the client's checkpoint. The client would otherwise report a rollback of an intact ledger.
func (reader *reader) readCheckpoint(knownSize int64) *answer {
	request := protocol.Request{Operation: protocol.GetCheckpoint, KnownSize: knownSize}
	return reader.readOnce(request, func(trust *submission.Trust, response *protocol.Response) (any, error) {
		err := verifyCheckpoint(trust.GetVerifier(), response)
		if head, _ := auditlog.ParseHead(response.Checkpoint); err == nil && head.Size < knownSize {
			return head.Size, errBehind
		}
		return nil, err
	})
}

// verifyCheckpoint also removes the signatures with which the sender may have padded response.Checkpoint.
func verifyCheckpoint(verifier *auditlog.Verifier, response *protocol.Response) error {
	_, err := verifier.VerifyCheckpoint(response.Checkpoint)
	if err == nil {
		response.Checkpoint, err = verifier.CanonicalizeCheckpointStrict(response.Checkpoint)
	}
	return err
}

func (reader *reader) readModels(study membership.StudyID, firstRound uint64) *answer {
	request := protocol.Request{Operation: protocol.ListModels, Study: study, Round: firstRound}
	return reader.readOnce(request, func(_ *submission.Trust, response *protocol.Response) (any, error) {
		for index := range response.Models {
			response.Models[index].IsStored = true // Any validator that has the file can supply it.
		}
		return nil, errUnproven
	})
}

// readAgreed reads a single-use answer that has no proof, and on which f+1 validators agree.
func (reader *reader) readAgreed(request protocol.Request) *answer {
	return reader.readOnce(request, func(*submission.Trust, *protocol.Response) (any, error) {
		return nil, errUnproven
	})
}

// readOnce reads a single-use answer, or a refusal on which f+1 validators agree.
func (reader *reader) readOnce(request protocol.Request, verify verifyFunc) *answer {
	return reader.read(query{
		Query: protocol.Query{Request: request}, isSingleUse: true,
		verify: func(trust *submission.Trust, response *protocol.Response) (any, error) {
			if response.Refusal != nil {
				return nil, errUnproven
			}
			return verify(trust, response)
		},
	})
}

func (reader *reader) readShared(request protocol.Request, verify verifyFunc) *answer {
	return reader.read(query{Query: protocol.Query{Request: request}, verify: verify})
}

// verifyEntry returns the entry of proof, which must be of entryType and of the round with roundNumber.
func verifyEntry[T any](
	trust *submission.Trust, proof *auditlog.Proof, entryType string, roundNumber uint64,
) (*T, error) {
	if proof == nil {
		return nil, fmt.Errorf("the answer has no proof, expected that of a %s entry", entryType)
	}
	header, err := auditlog.VerifyEntry[auditlog.Header](trust.GetVerifier(), *proof, entryType)
	if err != nil {
		return nil, err
	}
	if header.Round != roundNumber {
		return nil, fmt.Errorf("the %s entry is of round %d, expected %d", entryType, header.Round, roundNumber)
	}
	return auditlog.ParseEntry[T]([]byte(proof.Entry), entryType)
}
