// Freed prints how many MiB of large blocks the process still holds after it has freed them.
package main

// #include <stdlib.h>
// #include <string.h>
//
// static void *volatile blocks[256];
//
// static void churn(void) {
// 	free(blocks[0] = malloc(1 << 20));
// 	for (int i = 0; i < 256; i++) memset(blocks[i] = malloc(400 << 10), 1, 400 << 10);
// 	for (int i = 0; i < 256; i++) if (i % 32 != 31) free(blocks[i]);
// }
import "C"

import (
	"fmt"
	"os"

	_ "github.com/ledgerline/ledgerline/internal/sys/memory"
)

func resident() (bytes int) {
	statm, err := os.ReadFile("/proc/self/statm")
	if err == nil {
		_, err = fmt.Sscan(string(statm), new(int), &bytes)
	}
	if err != nil {
		panic(err)
	}
	return bytes * os.Getpagesize()
}

func main() {
	before := resident()
	C.churn()
	fmt.Println((resident() - before) >> 20)
}
