package agent

import (
	"sync"
	"testing"
	"time"
)

// The agent asks for the next opening only after the operator has told the validator to stop.
func TestAgentFollowsAValidatorThatMovesRightAfterTheChange(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 1, longTimeout, longTimeout)
		address := cluster.allowNewAddress(0)
		round := cluster.applyChange(newAddressChange(address))
		requireNoError(t, cluster.newOperator(0).WaitForRoundEnd(t.Context(), round))
		var shutdown sync.WaitGroup
		shutdown.Go(cluster.stopValidators[0])
		time.Sleep(time.Second)
		cluster.startAgent(0)
		shutdown.Wait()
		cluster.configureValidator(0, address)
		cluster.startValidator(0)
		cluster.trainUntilCredited(0)
	})
}
