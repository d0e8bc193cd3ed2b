package validator

import (
	"testing"
	"testing/synctest"
	"time"

	"tavora.example/fedledger/internal/store"
)

type slowStore struct{ store.Store }

func (slowStore) WriteSynced(*store.Batch)    { time.Sleep(time.Minute) }
func (slowStore) WriteBlob(string, ...[]byte) { time.Sleep(time.Minute) }

func TestDiskIsStalledOnlyWhileAWriteHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		watch := &syncWatch{Store: slowStore{}}
		for _, write := range []func(){func() { watch.WriteSynced(nil) }, func() { watch.WriteBlob("") }} {
			go write()
			for index, delay := range []time.Duration{100 * time.Millisecond, 10 * time.Second, time.Hour} {
				time.Sleep(delay)
				if actual := watch.isStalled(); actual != (index == 1) {
					t.Errorf("isStalled is %t after a further %v", actual, delay)
				}
			}
		}
	})
}
