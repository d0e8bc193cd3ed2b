package audit

import (
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/testing/golden"
)

func TestGoldenVectors(t *testing.T) {
	head := *golden.NewSample[auditlog.Head]()
	golden.Compare(t, golden.Vectors{"hash/audit-conflict": hashHeads(head, auditlog.Head{Size: 1})})
}
