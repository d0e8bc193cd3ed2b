package logstore

import (
	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/store"
)

// RequireProof is Prove for an entry that the validator has stored. A log that cannot prove it is corrupt, which is a
// *store.Failure.
func (log *Log) RequireProof(index int64, checkpoint string) *auditlog.Proof {
	proof, err := log.Prove(index, checkpoint)
	if err != nil {
		panic(&store.Failure{Operation: "prove a log entry", Cause: err})
	}
	return proof
}
