package pebblekv

import (
	"fmt"
	"os"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

func knob(name string, usual int) int {
	if n, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return n
	}
	return usual
}

var (
	l0CompactionThreshold = knob("LL_L0", 8)
	timeSlice             = time.Duration(knob("LL_SLICE", 100)) * time.Microsecond
	maxRest               = 3 * timeSlice
	usualSublevels        = int64(l0CompactionThreshold / 2)
)

func trial(o *pebble.Options) {
	o.DisableAutomaticCompactions = knob("LL_NOCOMPACT", 0) == 1
	o.LBaseMaxBytes = o.LBaseMaxBytes * int64(knob("LL_BASE", 100)) / 100
	o.Experimental.LevelMultiplier = knob("LL_MULT", 5)
	o.TargetFileSizes[0] = int64(knob("LL_FILE", 2048)) << 10
	if knob("LL_NOMULTI", 0) == 1 {
		o.Experimental.MultiLevelCompactionHeuristic = pebble.NoMultiLevel{}
	}
	if knob("LL_NODENSE", 0) == 1 {
		o.Experimental.TombstoneDenseCompactionThreshold = -1
	}
	if knob("LL_NOSNAPPY", 0) == 1 {
		o.Levels[6].Compression = o.Levels[0].Compression
		o.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	}
	if path := os.Getenv("LL_LOG"); path != "" {
		log, _ := os.OpenFile(path, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
		o.EventListener.CompactionEnd = func(c pebble.CompactionInfo) {
			from, in := c.Input[0].Level, uint64(0)
			for _, t := range c.Input[0].Tables {
				in += t.Size
			}
			fmt.Fprintln(log, "I", time.Now().Unix(), c.Reason, from, c.Output.Level, "-", in)
			for _, t := range c.Output.Tables {
				a, b := familyOf(t.Smallest.UserKey), familyOf(t.Largest.UserKey)
				name := fmt.Sprintf("%02x", a[8])
				if a != b {
					name = "mixed"
				}
				fmt.Fprintln(log, "O", time.Now().Unix(), c.Reason, from, c.Output.Level, name, t.Size)
			}
		}
	}
}

var flushPercent = int64(knob("LL_FLUSH", 100))
