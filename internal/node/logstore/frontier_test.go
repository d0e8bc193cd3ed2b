package logstore

import (
	"fmt"
	"reflect"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/identity"
	"tavora.example/fedledger/internal/testing/memorystore"
)

func TestProofGivesTheFrontierBeforeItsEntry(t *testing.T) {
	log := New(memorystore.New())
	key := identity.NewKeyFromSeed([32]byte{})
	committee := &identity.Committee{Epoch: 1, Keys: []identity.PublicKey{key.GetPublicKey()}}
	var frontier auditlog.Frontier
	var earlier []auditlog.Frontier
	for size := range 40 {
		entry := fmt.Append(nil, size)
		earlier = append(earlier, frontier.Clone())
		log.Append(frontier, [][]byte{entry})
		frontier.Append(entry)
		head := auditlog.Head{Epoch: 1, Size: frontier.Size, Root: frontier.GetRoot()}
		checkpoint := head.FormatCheckpoint(committee, []identity.Attestation{{Signature: head.Sign(key)}})
		for _, expected := range earlier {
			proof, err := log.Prove(expected.Size, checkpoint)
			if err != nil {
				t.Fatal(err)
			}
			if actual, err := proof.GetFrontier(); err != nil || !reflect.DeepEqual(actual, expected) {
				t.Fatalf("log size %d: frontier is %v (error %v), expected %v", head.Size, actual, err, expected)
			}
		}
	}
}
