package fleet

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// startWaves queues one wave of each size in order, and returns a function that lists the admitted hospitals.
func startWaves(t *testing.T, capacity int, sizes ...int) (*admission, func() []int) {
	limiter := newAdmission(capacity, func(key waveKey) int { return sizes[key.hospital] })
	admitted := make(chan int, len(sizes))
	t.Cleanup(func() { limiter.stallTimer.Stop() })
	for hospital := range sizes {
		go func() {
			if limiter.waitForAdmission(t.Context(), waveKey{1, hospital}) == nil {
				admitted <- hospital
			}
		}()
		synctest.Wait()
	}
	var listed []int
	return limiter, func() []int {
		for synctest.Wait(); len(admitted) > 0; {
			listed = append(listed, <-admitted)
		}
		return slices.Sorted(slices.Values(listed))
	}
}

func requireAdmitted(t *testing.T, actual []int, expected ...int) {
	t.Helper()
	if !slices.Equal(actual, expected) {
		t.Fatalf("admitted hospitals are %v, expected %v", actual, expected)
	}
}

func TestHospitalLargerThanTheCapacityIsAdmittedWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, listAdmitted := startWaves(t, 3, 4, 2, 2)
		requireAdmitted(t, listAdmitted(), 0)
		limiter.release(waveKey{1, 1}) // It failed before its admission, and frees nothing.
		limiter.release(waveKey{1, 0})
		requireAdmitted(t, listAdmitted(), 0)
		limiter.release(waveKey{1, 0})
		requireAdmitted(t, listAdmitted(), 0, 1)
		limiter.release(waveKey{1, 1})
		requireAdmitted(t, listAdmitted(), 0, 1, 2)
	})
}

func TestStalledHospitalsHoldUpOthersForALimitedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, listAdmitted := startWaves(t, 8, 8, 2, 2, 2)
		time.Sleep(stallInterval)
		requireAdmitted(t, listAdmitted(), 0, 1)
		time.Sleep(10 * stallInterval)
		requireAdmitted(t, listAdmitted(), 0, 1, 2)
	})
}
