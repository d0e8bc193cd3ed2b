package agent

import (
	"fmt"
	"testing"
	"time"

	"tavora.example/fedledger/internal/governance"
	"tavora.example/fedledger/internal/membership"
)

func TestAgentOfADeletedStudyExits(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newStudyCluster(t)
		cluster.createStudy(membership.Plan{Name: "lung"}, nil, nil, 0, 1, 2, 3)
		checkExit := func() error {
			hasExited, stop := cluster.startStudyAgent(0, Options{Study: "lung"})
			defer stop()
			time.Sleep(longTimeout)
			state, err := cluster.getDirectory(0).GetStudyDirectory("lung").LoadStudyState()
			requireNoError(t, err)
			if !hasExited.Load() || state != stateEnded {
				return fmt.Errorf("hasExited=%t with state %q, expected true and %q",
					hasExited.Load(), state, stateEnded)
			}
			return nil
		}
		cluster.applyChange(governance.Change{Kind: governance.EndStudy, Study: 1})
		requireNoError(t, checkExit())
		cluster.applyChange(governance.Change{Kind: governance.DeleteStudy, Study: 1})
		requireNoError(t, checkExit())
	})
}
