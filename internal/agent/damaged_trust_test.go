package agent

import (
	"os"
	"regexp"
	"testing"

	"tavora.example/fedledger/workstation"
)

func TestAgentRecoversFromAFlippedBitInItsTrust(t *testing.T) {
	const rootHashPattern = `"checkpoint":".*?\\n\d+\\n[^a-zA-Z]*`
	for name, damage := range map[string]struct {
		// precedingPattern matches the bytes before the one to which mask is applied.
		precedingPattern string
		mask             byte
		hasChecksum      bool
	}{
		"root hash":                    {rootHashPattern, 32, true},
		"root hash of an earlier file": {rootHashPattern, 32, false},
		"address":                      {`"validators":.*?"address":"`, 1, true},
		"version":                      {`"version":`, 2, true},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				cluster := newTestCluster(t, 1, longTimeout, longTimeout)
				client, stopAgent := startSocketTest(cluster)
				for round := uint64(1); round <= 2; round++ {
					client.requireTask(t, round)
					client.requireOutcome(t, round, encodeModel("", float64(round), 2), workstation.OutcomeFinalized)
				}
				stopAgent()
				path := cluster.getDirectory(0).getTrustPath()
				content, err := os.ReadFile(path)
				requireNoError(t, err)
				if !damage.hasChecksum {
					content = laterFieldsPattern.ReplaceAll(content, nil)
				}
				content[regexp.MustCompile(damage.precedingPattern).FindIndex(content)[1]] ^= damage.mask
				requireNoError(t, os.WriteFile(path, content, 0o600))
				cluster.startAgent(0)
				cluster.waitForLog(0, "the file is damaged")
				cluster.startTrainer(0)
				cluster.waitForRecord(0, 3, workstation.OutcomeFinalized, "")
			})
		})
	}
}
