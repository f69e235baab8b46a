package main

import (
	"os"
	"runtime/pprof"
	"time"
)

func init() {
	if os.Getenv("PROF") != "" && len(os.Args) > 1 && (os.Args[1] == "import" || os.Args[1] == "restore") {
		f, _ := os.Create("cli" + os.Args[1] + ".prof")
		go func() {
			time.Sleep(2 * time.Second)
			pprof.StartCPUProfile(f)
			time.Sleep(4 * time.Second)
			pprof.StopCPUProfile()
		}()
	}
}
