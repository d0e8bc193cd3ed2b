package forgery

import (
	"crypto/sha512"
	"encoding/base64"
	"encoding/binary"
	"slices"
	"strings"

	"filippo.io/edwards25519"
	"golang.org/x/mod/sumdb/note"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
)

// AddTorsion replaces the signature of key on checkpoint, or else the last one, with a signature of key that ZIP-215
// accepts and crypto/ed25519 refuses.
func AddTorsion(checkpoint string, key *identity.PrivateKey) string {
	body, signatures, _ := strings.Cut(strings.TrimSuffix(checkpoint, "\n"), "\n\n")
	verifier, _ := note.NewVerifier(auditlog.FormatVerifierKey(key.GetPublicKey()))
	prefix := "— " + verifier.Name() + " "
	lines := strings.Split(signatures, "\n")
	index := slices.IndexFunc(lines, func(line string) bool { return strings.HasPrefix(line, prefix) })
	if index < 0 {
		index = len(lines) - 1
	}
	data := append(binary.BigEndian.AppendUint32(nil, verifier.KeyHash()), signWithTorsion(key, body+"\n")...)
	lines[index] = prefix + base64.StdEncoding.EncodeToString(data)
	return body + "\n\n" + strings.Join(lines, "\n") + "\n"
}

// AddTorsionToProof applies AddTorsion to the checkpoint of proof.
func AddTorsionToProof(proof auditlog.Proof, key *identity.PrivateKey) auditlog.Proof {
	checkpoint := proof.GetCheckpoint()
	proof.Text = strings.TrimSuffix(proof.Text, checkpoint) + AddTorsion(checkpoint, key)
	return proof
}

// signWithTorsion returns a signature whose R has a component of order 2. The ignored errors report wrong lengths.
func signWithTorsion(key *identity.PrivateKey, text string) []byte {
	expanded := sha512.Sum512(key.GetEd25519().Seed())
	secret, _ := edwards25519.NewScalar().SetBytesWithClamping(expanded[:32])
	nonce, _ := edwards25519.NewScalar().SetUniformBytes(expanded[:])
	torsion, _ := new(edwards25519.Point).SetBytes([]byte("\xec" + strings.Repeat("\xff", 30) + "\x7f"))
	commitment := new(edwards25519.Point).ScalarBaseMult(nonce)
	encoded := commitment.Add(commitment, torsion).Bytes()
	publicKey := key.GetPublicKey()
	hash := sha512.Sum512(slices.Concat(encoded, publicKey[:], []byte(text)))
	challenge, _ := edwards25519.NewScalar().SetUniformBytes(hash[:])
	return slices.Concat(encoded, challenge.MultiplyAdd(challenge, secret, nonce).Bytes())
}
