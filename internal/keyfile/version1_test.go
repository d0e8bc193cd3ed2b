package keyfile

import (
	"crypto/ecdh"
	"crypto/hpke"
	"fmt"
	"os"
	"testing"
)

func TestShareKeyFileOfVersion1(t *testing.T) {
	seed := [32]byte{1}
	key, err := hpke.DHKEM(ecdh.P256()).DeriveKeyPair(seed[:])
	if err != nil {
		t.Fatal(err)
	}
	for storedSeed, isValid := range map[[32]byte]bool{seed: true, {2}: false} {
		directory := t.TempDir()
		content := fmt.Appendf(nil, "fedledger-share-key v1 %x %x\n", storedSeed, key.PublicKey().Bytes())
		if err := os.WriteFile(getShareKeyPath(directory, 1), content, 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := LoadShareKeys(directory); (err == nil) != isValid {
			t.Errorf("seed %x: error is %v, expected isValid=%t", storedSeed, err, isValid)
		}
	}
}
