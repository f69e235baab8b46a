// Package trial is a THROWAWAY: switches that change while a cluster runs.
package trial

import (
	"crypto/md5"
	"os"
	"runtime/metrics"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

type Knob struct {
	atomic.Int64
	usual int64
}

var knobs sync.Map

func New(name string, usual int64) *Knob {
	k := &Knob{usual: usual}
	k.Store(usual)
	knobs.Store(name, k)
	read()
	return k
}

func (k *Knob) On() bool              { return k.Load() != 0 }
func (k *Knob) Micros() time.Duration { return time.Duration(k.Load()) * time.Microsecond }

func read() {
	b, err := os.ReadFile(os.Getenv("LL_KNOBS"))
	if err != nil {
		return
	}
	set := map[string]int64{}
	for _, f := range strings.Split(string(b), ",") {
		name, v, _ := strings.Cut(f, "=")
		if either := strings.Split(v, "/"); len(either) > 1 { // It changes each second.
			v = either[int(md5.Sum([]byte(name + strconv.FormatInt(time.Now().Unix(), 10)))[0])%len(either)]
		}
		set[name], _ = strconv.ParseInt(v, 10, 64)
	}
	knobs.Range(func(name, k any) bool {
		v, ok := set[name.(string)]
		if !ok {
			v = k.(*Knob).usual
		}
		k.(*Knob).Store(v)
		return true
	})
}

func init() {
	if os.Getenv("LL_KNOBS") != "" {
		go func() {
			for {
				time.Sleep(time.Until(time.Now().Truncate(time.Second / 4).Add(time.Second / 4)))
				read()
				dump()
			}
		}()
	}
}

type Counter struct {
	atomic.Int64
	_ [56]byte
}

var counters sync.Map

func NewCounter(name string) *Counter {
	c := &Counter{}
	counters.Store(name, c)
	return c
}

func dump() {
	var b []byte
	gc := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(gc)
	Named("gc").Store(int64(gc[0].Value.Uint64()))
	counters.Range(func(name, c any) bool {
		b = append(b, name.(string)+" "+strconv.FormatInt(c.(*Counter).Load(), 10)+"\n"...)
		return true
	})
	path := os.Getenv("LL_KNOBS") + "." + strconv.Itoa(os.Getpid())
	_ = os.WriteFile(path+"~", b, 0o644)
	_ = os.Rename(path+"~", path)
}

func Named(name string) *Counter {
	c, _ := counters.LoadOrStore(name, &Counter{})
	return c.(*Counter)
}
