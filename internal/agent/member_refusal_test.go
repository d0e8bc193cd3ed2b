package agent

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"tavora.example/fedledger/internal/cli/operator"
	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
)

func TestMemberCommandReturnsTheRefusalOfADeletedStudy(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := wrapStudyCluster(newChangingHospital(t, true, true).testCluster)
		cluster.createStudy(membership.Plan{Name: "lung"}, nil, nil, 0, 1, joiningIndex)
		validatorClient := cluster.newOperator(0)
		memberClient := cluster.newOperator(joiningIndex)
		requireNoError(t, validatorClient.SelectStudy(t.Context(), "lung"))
		requireNoError(t, memberClient.SelectStudy(t.Context(), "lung"))
		cluster.applyChange(governance.Change{Kind: governance.EndStudy, Study: 1})
		cluster.applyChange(governance.Change{Kind: governance.DeleteStudy, Study: 1})
		checkRefusal := func(client *operator.Client) error {
			ctx, cancel := context.WithTimeout(t.Context(), longTimeout/4)
			defer cancel()
			_, err := client.GetOverview(ctx)
			if err == nil || ctx.Err() == nil && !strings.Contains(err.Error(), "study 1 does not exist") {
				t.Fatalf("error is %v, expected that study 1 does not exist", err)
			}
			if ctx.Err() != nil {
				return fmt.Errorf("the request lasts until its timeout: %w", err)
			}
			return nil
		}
		requireNoError(t, checkRefusal(validatorClient))
		requireNoError(t, checkRefusal(memberClient))
	})
}
