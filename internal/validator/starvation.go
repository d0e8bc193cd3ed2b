package validator

import (
	"math"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"tavora.example/fedledger/internal/host"
)

const (
	schedulerSampleInterval = 500 * time.Millisecond
	// toleratedSlowdown is within the margins of all timeouts, so a process that is merely busy keeps the wall clock.
	toleratedSlowdown = 2
	// From severeSlowdown on, heartbeats may be late. The state lasts severeHoldTime, because the samples are late too.
	severeSlowdown = 4
	severeHoldTime = 10 * time.Second
	// On a saturated machine, the threads wait saturatedWaitFactor times as long as they run, and half of the time.
	saturatedWaitFactor = 8
)

// SchedulerTimes holds the time that all threads of the process have run, and have waited for a CPU. The kernel counts
// a thread that its control group's quota has stopped as waiting.
type SchedulerTimes struct {
	Running, Waiting time.Duration
	// StolenSeconds is the time that a hypervisor has withheld from all CPUs, and BusySeconds the time that they ran.
	StolenSeconds, BusySeconds float64
}

// subtract returns the times since previous. A thread whose CPU is stolen is in no run queue, so Waiting gains the part
// of the stolen time that matches the CPU time of the process.
func (times SchedulerTimes) subtract(previous SchedulerTimes) SchedulerTimes {
	added := SchedulerTimes{Running: times.Running - previous.Running, Waiting: times.Waiting - previous.Waiting}
	if busySeconds := times.BusySeconds - previous.BusySeconds; busySeconds > 0 {
		stolenSeconds := max(0, times.StolenSeconds-previous.StolenSeconds)
		added.Waiting += time.Duration(float64(added.Running) * stolenSeconds / busySeconds)
	}
	return added
}

// ReadSchedulerTimes returns zeros on a system without /proc.
func ReadSchedulerTimes() (times SchedulerTimes) {
	threads, _ := procfs.AllThreads(os.Getpid()) // It returns no thread with an error.
	for _, thread := range threads {
		statistics, _ := thread.Schedstat() // A thread that has ended counts as zero.
		times.Running += time.Duration(statistics.RunningNanoseconds)
		times.Waiting += time.Duration(statistics.WaitingNanoseconds)
	}
	times.StolenSeconds, times.BusySeconds = readMachineTimes(procfs.DefaultMountPoint)
	return times
}

func readMachineTimes(procDirectory string) (stolenSeconds, busySeconds float64) {
	proc, err := procfs.NewFS(procDirectory)
	if err != nil {
		return 0, 0
	}
	statistics, _ := proc.Stat() // It returns zeros with an error.
	total := statistics.CPUTotal
	return total.Steal, total.User + total.Nice + total.System + total.IRQ + total.SoftIRQ
}

// computeSlowdown returns the argument of host.RunClock.SetSlowdown for the times that were added during elapsed
// by threadCount threads. The kernel measures them, so no message slows the clock of a process that has a free core.
func computeSlowdown(added SchedulerTimes, elapsed time.Duration, threadCount int) float64 {
	if added.Waiting <= 0 || added.Running <= 0 || elapsed <= 0 {
		return 1
	}
	// The waits of threads overlap. The share of elapsed in which any thread waited is small for an idle process.
	threadShare := min(1, added.Waiting.Seconds()/elapsed.Seconds()/float64(threadCount))
	waitingShare := 1 - math.Pow(1-threadShare, float64(threadCount))
	// The second factor is small for a process whose other threads ran meanwhile.
	starvedShare := waitingShare * added.Waiting.Seconds() / (added.Waiting + added.Running).Seconds()
	return 1 / (1 - starvedShare) / toleratedSlowdown
}

// starvationMonitor slows the run clock, and tells the transport of a severe overload.
type starvationMonitor struct {
	clock host.RunClock
	// severeAt is the time of the last slowdown of at least severeSlowdown, or nil. saturatedAt also counts the samples
	// of a saturated machine.
	severeAt, saturatedAt atomic.Pointer[time.Time]
}

// isStarved and isSaturated are safe for concurrent use.
func (monitor *starvationMonitor) isStarved() bool { return isRecent(monitor.severeAt.Load()) }

func (monitor *starvationMonitor) isSaturated() bool { return isRecent(monitor.saturatedAt.Load()) }

func isRecent(sampledAt *time.Time) bool {
	return sampledAt != nil && time.Since(*sampledAt) < severeHoldTime
}

// sampleTimes measures the slowdown with readTimes until loop stops.
func (monitor *starvationMonitor) sampleTimes(loop *eventLoop, readTimes func() SchedulerTimes) {
	previous, previousAt := readTimes(), time.Now()
	for {
		// The samples fall on multiples of the clock, like the node's ticks, so they share a wake-up.
		select {
		case <-time.After(schedulerSampleInterval - time.Duration(time.Now().UnixNano())%schedulerSampleInterval):
		case <-loop.ctx.Done():
			return
		}
		current, now := readTimes(), time.Now()
		added := current.subtract(previous)
		slowdown := computeSlowdown(added, now.Sub(previousAt), runtime.GOMAXPROCS(0))
		if slowdown >= severeSlowdown {
			monitor.severeAt.Store(&now)
		}
		isSaturated := added.Waiting > max(saturatedWaitFactor*added.Running, now.Sub(previousAt)/2)
		if isSaturated || slowdown >= severeSlowdown {
			monitor.saturatedAt.Store(&now)
		}
		loop.post(classUrgent, func() {
			monitor.clock.SetSlowdown(time.Now(), slowdown)
			monitor.clock.SetMachineSaturated(isSaturated)
		})
		previous, previousAt = current, now
	}
}
