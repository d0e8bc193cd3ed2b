package workstation

import (
	"context"
	"errors"
	"testing"

	"tavora.example/fedledger/internal/auditlog"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
)

func TestValidatorCannotDenyACreditAtAFormerHospital(t *testing.T) {
	runFirewalled(t, "true entries", func(t *testing.T, cluster firewalledCluster) {
		update := cluster.prepareUpdate()
		client := update.round.client
		opening := cluster.OpenSession(client.key.GetPublicKey()).
			HandleRequest(cluster.ctx, &protocol.Request{Operation: protocol.GetOpening}, nil).Proof
		cluster.EditWorkstation(0, func(enrolled *membership.Workstation) { enrolled.Hospital = "former" })
		requireValue(update.Submit(cluster.ctx))
		cluster.EditWorkstation(0, func(enrolled *membership.Workstation) { enrolled.Hospital = client.hospital })
		cluster.EndRound(auditlog.OutcomePublished)
		cluster.setBehavior(restrictTo(editResponse(func(response *protocol.Response) {
			response.Refusal = &protocol.Refusal{Code: protocol.RefusalLate}
			response.Proof = opening
		}), protocol.GetReceipt), cluster.ownHospital)
		if _, err := client.GetReceipt(cluster.ctx, 1); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("error is %v, expected a timeout", err)
		}
	})
}
