package sim

import (
	"reflect"
	"testing"
	"time"
)

// The leader shows the resumed machine that it was set back, and dies before it can send it the write again.
func TestAMachineWhoseMemoryWasSetBackRecoversAsAfterAReboot(t *testing.T) {
	t.Parallel()
	for _, witnessRestarts := range []bool{false, true} {
		w, id := worldWithOneShard(t, 3)
		leader := w.truths[id].leader().machine
		others := w.othersThan(leader)
		resumed, behind := others[0], others[1]
		live := reflect.ValueOf(resumed.marker).Elem()
		disk, memory := resumed.copyDisk(), reflect.ValueOf(live.Interface())
		behind.crash(false)
		if _, err := w.putOnce(w.trueTime(), 1, false); err != nil {
			t.Fatal(err)
		}
		resumed.crash(true)
		resumed.disk = disk
		live.Set(memory)
		if w.sleep(2 * time.Second); witnessRestarts {
			leader.crash(false)
			leader.boot()
		}
		leader.parted = id
		resumed.boot()
		w.sleep(time.Second)
		leader.crash(false)
		behind.boot()
		w.sleep(5 * time.Second)
		if w.leadsAndAnswers(id, resumed, behind) {
			w.fail("the pair serves without the write")
		}
		leader.parted = 0
		leader.boot()
		if w.sleep(10 * time.Second); !w.leadsAndAnswers(id, leader, resumed, behind) {
			w.fail("the shard does not serve again")
		}
	}
}
