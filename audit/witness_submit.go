package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/mod/sumdb/note"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/durable"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/keyfile"
)

const witnessedFileName = "witnessed.json"

// LogKey is what a witness must be configured with to accept SubmitCheckpoint.
type LogKey struct {
	Origin      string `json:"origin"`
	VerifierKey string `json:"key"`
}

// ComputeLogKey returns the identity.key in keyDirectory as a signed-note key, named after the ledger's origin.
//
// A witness accepts any one key of a log and cannot count a quorum. With the validators' keys, one hospital could
// commit it to an invented head for good. It therefore gets only the key of a submitter that checks the quorum first.
func ComputeLogKey(genesis *Genesis, keyDirectory string) (*LogKey, error) {
	signer, err := loadLogSigner(genesis, keyDirectory)
	if err != nil {
		return nil, err
	}
	return &LogKey{Origin: signer.Name(), VerifierKey: signer.verifierKey}, nil
}

// logSigner implements note.Signer.
type logSigner struct {
	note.Verifier
	verifierKey string
	key         *identity.PrivateKey
}

func loadLogSigner(genesis *Genesis, keyDirectory string) (*logSigner, error) {
	key, err := keyfile.LoadIdentity(keyDirectory)
	if err != nil {
		return nil, err
	}
	publicKey := key.GetPublicKey()
	origin := auditlog.FormatOrigin(genesis.parsed.ComputeLedgerID())
	verifierKey, err := note.NewEd25519VerifierKey(origin, publicKey[:])
	if err != nil {
		return nil, err
	}
	verifier, err := note.NewVerifier(verifierKey)
	return &logSigner{verifier, verifierKey, key}, err
}

func (signer *logSigner) Sign(text []byte) ([]byte, error) {
	signature := signer.key.SignText(text)
	return signature[:], nil
}

// SubmitResult describes a successful SubmitCheckpoint.
type SubmitResult struct {
	Checkpoint Checkpoint `json:"checkpoint"`
	// Path is that of the file to publish, which other auditors pass in WitnessOptions.Files.
	Path      string   `json:"path"`
	Witnesses []string `json:"witnesses"`
	// Failures holds the error of each witness that did not cosign.
	Failures map[string]string `json:"failures,omitempty"`
}

// SubmitCheckpoint asks the witnesses of policy to cosign the checkpoint of directory, by C2SP tlog-witness. If their
// cosignatures satisfy policy, it replaces witnessed.json there. The error wraps ErrFork or ErrRollback if any witness
// has cosigned a log that this one does not extend. One faulty witness must not let the file expire, so it is then
// still replaced if the others satisfy policy and the log extends its head.
func SubmitCheckpoint(
	ctx context.Context, genesis *Genesis, directory, keyDirectory string, policy *WitnessPolicy,
) (*SubmitResult, error) {
	signer, err := loadLogSigner(genesis, keyDirectory)
	if err != nil {
		return nil, err
	}
	local, err := openDirectory(genesis, directory, durable.SharedLock)
	if err != nil {
		return nil, err
	}
	defer local.close()
	if err := cmp.Or(local.requireCheckpoint(), local.requireCurrentCheckpoint()); err != nil {
		return nil, err
	}
	cosigned := &note.Note{Text: formatWitnessText(local.head)}
	signedNote, err := note.Sign(cosigned, signer)
	if err != nil {
		return nil, err
	}
	signatures, failures := local.requestCosignatures(ctx, policy.witnesses, string(signedNote))
	result := &SubmitResult{
		Checkpoint: newCheckpoint(local.head), Path: local.getPath(witnessedFileName), Failures: map[string]string{},
	}
	cosignedSizes := map[*policyNode]int64{}
	var verdict error
	for index, witness := range policy.witnesses {
		switch err := failures[index]; {
		case errors.Is(err, ErrFork) || errors.Is(err, ErrRollback):
			verdict = cmp.Or(verdict, err)
		case err != nil:
			result.Failures[witness.name] = err.Error()
			failures[index] = fmt.Errorf("%s: %w", witness.name, err)
		default:
			result.Witnesses = append(result.Witnesses, witness.name)
			cosigned.Sigs = append(cosigned.Sigs, signatures[index])
			cosignedSizes[witness] = local.head.Size
		}
	}
	isPolicySatisfied := policy.quorum.computeWitnessedSize(cosignedSizes) > 0
	if verdict != nil && (!isPolicySatisfied || !local.extendsWitnessedFile(ctx)) {
		return nil, verdict
	}
	if !isPolicySatisfied {
		return nil, fmt.Errorf("too few witnesses cosigned for the policy:\n%w", errors.Join(failures...))
	}
	signedNote, err = note.Sign(cosigned, signer)
	if err != nil {
		return nil, err
	}
	file := witnessedFile{CosignedCheckpoint: string(signedNote), Checkpoint: local.checkpoint, Epochs: local.epochs}
	if err := local.writeFile(witnessedFileName, formatLines([]witnessedFile{file})); err != nil {
		return nil, err
	}
	if verdict != nil {
		return nil, fmt.Errorf("%w; the other witnesses satisfy the policy, so %s is renewed", verdict, result.Path)
	}
	return result, nil
}

// extendsWitnessedFile reports whether the log provably extends the head in witnessed.json, so that the file is no
// evidence of a rewrite.
func (directory *logDirectory) extendsWitnessedFile(ctx context.Context) bool {
	content, readError := directory.readOptionalFile(witnessedFileName)
	_, witnessed, err := directory.genesis.parseWitnessedFile(content)
	if readError != nil || err != nil || witnessed.head.Size > directory.head.Size {
		return false
	}
	prefix, err := directory.provePrefix(ctx, witnessed.head.Size)
	return err == nil && prefix.Root == witnessed.head.Root
}

// requestCosignatures asks all witnesses concurrently. Both results are parallel to witnesses.
func (directory *logDirectory) requestCosignatures(
	ctx context.Context, witnesses []*policyNode, signedNote string,
) ([]note.Signature, []error) {
	signatures := make([]note.Signature, len(witnesses))
	failures := make([]error, len(witnesses))
	var group sync.WaitGroup
	for index, witness := range witnesses {
		group.Go(func() { signatures[index], failures[index] = directory.requestCosignature(ctx, witness, signedNote) })
	}
	group.Wait()
	return signatures, failures
}
