package custody_test

import (
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/core"
	"tavora.example/fedledger/internal/membership"
	"tavora.example/fedledger/internal/testing/nodetest"
)

func TestMemberIsCreditedOnceDiskSpaceIsFreed(t *testing.T) {
	const validatorCount = 4
	for _, lowCount := range []int{2, validatorCount} {
		t.Run(fmt.Sprint("lowCount=", lowCount), func(t *testing.T) {
			cluster := nodetest.NewClusterWithMembers(t, validatorCount, 1, 2, nodetest.ParameterCount,
				func(settings *membership.Settings) { settings.SubmitTimeout = membership.Duration(40 * time.Second) })
			freeBytes := uint64(200 << 20)
			for _, validator := range cluster.Validators[:lowCount] {
				validator.Stop()
				validator.AdjustConfig = func(config *core.Config) {
					config.MeasureFreeDiskBytes = func() (uint64, error) { return freeBytes, nil }
				}
				validator.Start()
			}
			cluster.WaitForAll("readiness", func(other *nodetest.Validator) bool { return other.Node.IsReady() })
			member := cluster.Validators[validatorCount]
			member.Start()
			cluster.WaitUntil("the readiness of the member", member.Core.IsReady)
			cluster.CheckIn(cluster.Workstations...)
			cluster.Mask(cluster.Workstations...)
			others, own := cluster.Workstations[:2*validatorCount], cluster.Workstations[2*validatorCount:]
			cluster.Upload(others...)
			own[0].StartUpload(own[0].Home)
			cluster.RunFor(5 * time.Second)
			if response := own[0].Response; response == nil || response.Refusal == nil {
				t.Fatalf("the response is %+v, expected a refusal while the disks are low", response)
			}
			freeBytes = 20 << 30
			cluster.RunFor(3 * time.Second)
			cluster.Upload(own...)
			cluster.RequirePublished(cluster.Workstations...)
		})
	}
}
