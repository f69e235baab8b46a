package trial

import (
	"fmt"
	"os"
	"runtime"
	"runtime/pprof"
	"time"
)

func init() {
	dir := os.Getenv("BLOCK")
	if dir == "" {
		return
	}
	go func() {
		time.Sleep(12 * time.Second)
		runtime.SetBlockProfileRate(20000)
		runtime.SetMutexProfileFraction(1)
		time.Sleep(20 * time.Second)
		for _, k := range []string{"block", "mutex"} {
			f, _ := os.Create(fmt.Sprint(dir, "/", k, os.Args[1], os.Getpid()))
			_ = pprof.Lookup(k).WriteTo(f, 0)
			_ = f.Close()
		}
	}()
}
