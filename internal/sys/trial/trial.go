// Package trial is a THROWAWAY: switches that change each second, and histograms.
package trial

import (
	"crypto/md5"
	"fmt"
	"math"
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
	values []int64
}

var knobs, hists sync.Map

func New(name string, usual int64) *Knob {
	k := &Knob{}
	k.Store(usual)
	for _, f := range strings.Split(os.Getenv("LLK"), ",") {
		if n, vs, _ := strings.Cut(f, "="); n == name {
			for _, v := range strings.Split(vs, "/") {
				i, _ := strconv.ParseInt(v, 10, 64)
				k.values = append(k.values, i)
			}
			k.Store(k.values[0])
			knobs.Store(name, k)
		}
	}
	return k
}

func (k *Knob) On() bool              { return k.Load() != 0 }
func (k *Knob) Micros() time.Duration { return time.Duration(k.Load()) * time.Microsecond }

// Hist has four buckets for each doubling of microseconds.
type Hist struct{ n [96]atomic.Int64 }

func NewHist(name string) *Hist {
	h, _ := hists.LoadOrStore(name, &Hist{})
	return h.(*Hist)
}

func (h *Hist) Add(d time.Duration, weight int64) {
	h.n[min(max(int(math.Float32bits(float32(d/time.Microsecond+1))>>21)-127*4, 0), 95)].Add(weight)
}

func init() {
	if os.Getenv("LLK") == "" {
		return
	}
	go func() {
		f, _ := os.Create(os.Getenv("D") + "/hist." + strconv.Itoa(os.Getpid()))
		var gcs uint64
		period, _ := strconv.ParseInt(os.Getenv("PERIOD"), 10, 64)
		for {
			at := time.Now().Truncate(time.Second).Add(time.Second)
			time.Sleep(time.Until(at))
			knobs.Range(func(name, v any) bool {
				k := v.(*Knob)
				k.Store(k.values[int(md5.Sum([]byte(name.(string) + strconv.FormatInt(at.Unix()/max(period, 1), 10)))[0])%len(k.values)])
				return true
			})
			var b []byte
			gc := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
			metrics.Read(gc)
			if n := gc[0].Value.Uint64(); n != gcs {
				gcs, b = n, fmt.Appendf(b, "%d gc 0:1\n", at.Unix()-1)
			}
			hists.Range(func(name, h any) bool {
				b = fmt.Appendf(b, "%d %s", at.Unix()-1, name)
				for i := range h.(*Hist).n {
					if n := h.(*Hist).n[i].Swap(0); n != 0 {
						b = fmt.Appendf(b, " %d:%d", i, n)
					}
				}
				b = append(b, '\n')
				return true
			})
			_, _ = f.Write(b)
		}
	}()
}

