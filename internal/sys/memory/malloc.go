package memory

import (
	"os"
	"syscall"
)

// In a build with cgo the engine takes its blocks and memtables from the C library. Left to itself glibc keeps large blocks
// once they are freed, in each of many arenas, and so holds the engine's share several times over.
// Without any C its settings can only be given in the environment with which a program starts.
var mallocSettings = [][2]string{{"MALLOC_MMAP_THRESHOLD_", "131072"}, {"MALLOC_ARENA_MAX", "2"}}

// TuneMalloc starts the program again under the same process id, if it uses malloc and lacks some of those settings.
// So it must come before anything else is done. It returns an error if that has failed.
func TuneMalloc() error {
	env := os.Environ()
	given := len(env)
	for _, setting := range mallocSettings {
		if _, set := os.LookupEnv(setting[0]); usesMalloc && !set {
			env = append(env, setting[0]+"="+setting[1])
		}
	}
	if len(env) == given {
		return nil
	}
	program, err := os.Executable()
	if err != nil {
		return err
	}
	return syscall.Exec(program, os.Args, env)
}

// forRuntime is the memory that is left to the Go runtime, which does not see what malloc holds.
func forRuntime(memory int64) int64 {
	if usesMalloc {
		return memory - Engine(memory)
	}
	return memory
}
