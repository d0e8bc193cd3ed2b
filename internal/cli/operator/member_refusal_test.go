package operator

import (
	"testing"

	"tavora.example/fedledger/internal/cli/localcluster"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/protocol"
)

func TestMemberDoesNotSignARefusedAction(t *testing.T) {
	t.Parallel()
	ctx, layout := startConsortium(t, localcluster.Hospital{IsMember: true})
	client := connectOperator(ctx, t, layout, membership.MinValidators)
	_, err := client.SubmitAction(ctx, &governance.Action{Revoke: []string{"unknown"}}, nil)
	requireError(t, err, "has no workstation")
	// The refusal of a signed action would come from f+1 validators that have executed it.
	for _, validator := range client.member.gateway.GetTrust().GetValidators() {
		var answer validatorAnswer
		requireNoError(t, pollUntilSuccess(ctx, func() error {
			answer = client.member.askValidator(ctx, validator, protocol.Request{Operation: protocol.GetGovernance}, 0)
			return answer.err
		}))
		if count := answer.response.Overview.ActionCount; count != 0 {
			t.Errorf("ActionCount=%d at %s, expected 0", count, validator.Hospital)
		}
	}
}
