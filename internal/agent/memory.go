package agent

import (
	"runtime"
	"runtime/debug"

	"tavora.example/fedledger/workstation"
)

// minLargeParameterCount is that of the smallest model whose freed buffers the agent returns to the system at once.
// Below it, the page faults of the next buffers cost more than the memory is worth.
const minLargeParameterCount = 1 << 24

// freeBuffers frees the model-sized buffers that are no longer used, just before another is allocated. A freed buffer
// can be a few pages too short for the next one, and would then stay resident beside it (journal/large-model-agent.md).
func freeBuffers(source *workstation.Task) {
	runtime.GC()
	if source.GetParameterCount() >= minLargeParameterCount {
		debug.FreeOSMemory() // Its own collection is the second, which frees the pooled buffer of the previous update.
	}
}
