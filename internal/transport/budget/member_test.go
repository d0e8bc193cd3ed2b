package budget

import (
	"testing"
	"testing/synctest"
	"time"
)

// measureFlood returns the work that each of works gets in duration if all ask without pause, in this order.
func measureFlood(works []*Work, duration time.Duration) (amounts []time.Duration, total time.Duration) {
	amounts = make([]time.Duration, len(works))
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		for index, work := range works {
			for work.GetDelay() == 0 {
				work.Charge(time.Millisecond)
				amounts[index] += time.Millisecond
				total += time.Millisecond
			}
		}
	}
	return amounts, total
}

func TestMembersShareOneFixedPoolOfWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const memberCount, duration = 1000, 20 * time.Second
		share := ComputeShare(60, 0).DivideAmongMembers(memberCount, NewMemberPool())
		works := make([]*Work, memberCount)
		for index := range works {
			works[index] = NewWork(share)
		}
		if _, total := measureFlood(works[:1], duration); total < duration/5 {
			t.Errorf("a lone member gets %v in %v, expected about a quarter of a core", total, duration)
		}
		if _, burst := measureFlood(works, time.Millisecond); burst > 12*time.Second {
			t.Errorf("the bursts of all members add up to %v, expected at most 12s", burst)
		}
		amounts, total := measureFlood(works, duration)
		if total > duration*55/100 {
			t.Errorf("all members get %v in %v, expected about half a core", total, duration)
		}
		if last := amounts[memberCount-1]; last < duration/5/memberCount {
			t.Errorf("the last member gets %v, expected its part of a quarter of a core", last)
		}
	})
}
