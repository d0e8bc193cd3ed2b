package failover

import (
	"testing"
	"time"

	"tavora.example/fedledger/internal/membership"
)

// Forty copies of 400 MB take 4,740 s at 90% of 30 Mbit/s.
func TestBodyOfAModelGetsTheTimeOfTheApprovedLink(t *testing.T) {
	driver := newScriptedDriver(4)
	download := &Download{own: &membership.Hospital{Quota: 40, LinkMbitPerSecond: 30}, sizeBytes: 400e6}
	request := Request{Round: 1, Timeout: DownloadTimeout}
	started := &upload{scriptedDriver: driver, operation: driver.machine.StartOperation(request)}
	started.runFor(10 * time.Second)
	download.RecordBodyStart(started.now, started.attempts[0])
	started.runFor(4801 * time.Second)
	started.requireSteps(t, "0@0s 1@1h20m10s")
}
