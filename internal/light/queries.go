package light

import (
	"errors"
	"fmt"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/client/submission"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/protocol"
	"tavora.example/fedledger/internal/round"
	"tavora.example/fedledger/internal/wire"
)

// defaultAnswerBytes holds the roster of the largest enrollment with two mask layers.
const defaultAnswerBytes = 8 << 20

// maxPrefixHashCount bounds a consistency proof, which has one hash for each level of the tree and one more.
const maxPrefixHashCount = 64

// The process shares an answer among its workstations, which may have no other gateway. So each query here verifies at
// least what a workstation does, or is single-use.

// readOpening reads the opening of a round of at least minRound, with the prefix of knownSize. The value is a
// *submission.Opening.
func (reader *reader) readOpening(minRound uint64, knownSize int64) *answer {
	request := protocol.Request{Operation: protocol.GetOpening, Round: minRound, KnownSize: knownSize}
	return reader.readShared(request, func(trust *submission.Trust, response *protocol.Response) (any, error) {
		// A workstation ignores an invalid prefix, so only its size matters here.
		if prefix := response.Prefix; prefix != nil && len(prefix.Path) > maxPrefixHashCount {
			return nil, fmt.Errorf("the prefix has %d hashes, expected at most %d",
				len(prefix.Path), maxPrefixHashCount)
		}
		return trust.VerifyOpening(response, minRound)
	})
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
		_, err := verifier.VerifyCheckpoint(response.Checkpoint)
		if err != nil {
			return nil, err
		}
		// Each receipt gets a copy of the checkpoint, which its sender may have padded with other signatures.
		canonical, err := verifier.CanonicalizeCheckpoint(response.Checkpoint)
		if err != nil {
			return nil, err
		}
		var receipts []auditlog.Proof
		for offset, proof := range response.Proofs {
			proof.Text += canonical
			index, checkpoint, err := proof.VerifyInclusion()
			if err != nil || index != start+int64(offset) || checkpoint != canonical {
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
// refusal only with the proof that it then asks for.
func (reader *reader) readEndedReceipt(roundNumber uint64, workstation identity.PublicKey) *answer {
	request := protocol.Request{Operation: protocol.GetReceipt, Round: roundNumber}
	return reader.read(query{
		Query: protocol.Query{Client: workstation, Request: request}, isSingleUse: true,
		verify: func(trust *submission.Trust, response *protocol.Response) (any, error) {
			if response.Refusal != nil {
				return verifyEntry[auditlog.RoundOpen](trust, response.Proof, auditlog.TypeRoundOpen, roundNumber)
			}
			return trust.VerifyReceipt(response, roundNumber, workstation)
		},
	})
}

// readCurrent passes on a protocol.GetCheckpoint, protocol.GetEntries or protocol.ListModels.
func (reader *reader) readCurrent(request protocol.Request) *answer {
	verify := func(trust *submission.Trust, response *protocol.Response) (any, error) {
		switch {
		case response.Refusal != nil:
			return nil, errUnproven
		case request.Operation == protocol.GetCheckpoint:
			return trust.GetVerifier().VerifyCheckpoint(response.Checkpoint)
		case request.Operation == protocol.GetEntries && len(response.Entries) > 0:
			return response.Entries, nil
		}
		for index := range response.Models {
			response.Models[index].IsStored = true // Any validator that has the file can supply it.
		}
		return nil, errUnproven
	}
	return reader.read(query{Query: protocol.Query{Request: request}, isSingleUse: true, verify: verify})
}

func (reader *reader) readShared(
	request protocol.Request, verify func(*submission.Trust, *protocol.Response) (any, error),
) *answer {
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
