package runtime

// slowClock is shared by all processes of a run, and written by run.py. It holds the number of its periods, the present
// factor and the time of day at 0. Then each period has its real start, its slow start and its factor.
var slowClock *[512]int64

// slowOffset keeps this process's monotonic time from jumping when it begins to follow.
var slowOffset int64

//go:nosplit
func slowTime(clock *[512]int64, real int64) int64 {
	i := clock[0]
	for i > 1 && clock[(3*i)&511] > real {
		i--
	}
	return clock[(3*i+1)&511] + (real-clock[(3*i)&511])/max(clock[(3*i+2)&511], 1)
}

//go:nosplit
func slowNanotime(real int64) int64 {
	if slowClock == nil {
		return real
	}
	return slowTime(slowClock, real) + slowOffset
}

func slowNow(sec int64, nsec int32, mono int64) (int64, int32, int64) {
	if slowClock == nil {
		return sec, nsec, mono
	}
	slow := slowTime(slowClock, mono)
	wall := slowClock[2] + slow
	return wall / 1e9, int32(wall % 1e9), slow + slowOffset
}

// RealWait turns a wait by the slow clock into one for the kernel.
//
//go:nosplit
func RealWait(ns int64) int64 {
	if slowClock == nil || ns <= 0 || ns >= 1e15 {
		return ns
	}
	return ns * slowClock[1]
}

// FollowSlowClock must be called before the program starts any timer.
func FollowSlowClock(clock *[512]int64) {
	real := nanotime1()
	slowOffset, slowClock = real-slowTime(clock, real), clock
}
