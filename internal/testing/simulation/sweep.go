package simulation

import (
	"fmt"
	"sync"
	"sync/atomic"
)

// runAndAudit also requires that the offline auditor accepts the log.
func runAndAudit(schedule *Schedule) Result {
	result := Run(schedule, nil)
	if result.Err != nil {
		return result
	}
	if _, err := result.Log.ComputeStatement(); err != nil {
		result.Err = fmt.Errorf("seed %d, %d validators, audit: %w", schedule.Seed, schedule.countFounders(), err)
	}
	return result
}

// Sweep runs the schedule of generate for each seed in [firstSeed, firstSeed+seedCount) at each of validatorCounts, on
// workerCount goroutines. It calls report for one result at a time, and returns the sum of all counts.
func Sweep(
	generate func(seed uint64, validatorCount int) *Schedule,
	firstSeed, seedCount uint64, validatorCounts []int, workerCount int, report func(Result),
) Counts {
	var (
		nextIndex atomic.Uint64
		mutex     sync.Mutex
		workers   sync.WaitGroup
	)
	total, sizeCount := Counts{}, uint64(len(validatorCounts))
	for range workerCount {
		workers.Go(func() {
			for index := nextIndex.Add(1) - 1; index < seedCount*sizeCount; index = nextIndex.Add(1) - 1 {
				result := runAndAudit(generate(firstSeed+index/sizeCount, validatorCounts[index%sizeCount]))
				mutex.Lock()
				for incident, count := range result.Counts {
					total[incident] += count
				}
				total["schedules"]++
				report(result)
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	return total
}
