//go:build ignore

package main

import (
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/ledgerline/ledgerline/internal/sys/warm"
)

func init() {
	at, _ := strconv.ParseInt(os.Getenv("HEAPAT"), 10, 64)
	if at == 0 || len(os.Args) < 3 || os.Args[1] != "bench" {
		return
	}
	vars := strings.Split(os.Getenv("HEAPVARS"), ",")
	go func() {
		for i := 0; ; i++ {
			time.Sleep(time.Until(time.Unix(at+int64(i), 0)))
			m, _ := strconv.Atoi(vars[i%len(vars)])
			warm.Mode.Store(int32(m))
		}
	}()
}
