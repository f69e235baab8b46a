package sched
import ("fmt";"os";"time")
var spreadLoad, gatherLoad = 0.7, 0.5
var shortCycle, longCycle = 100 * time.Microsecond, 250 * time.Microsecond
var Linger time.Duration = 150
var lightLoad, heavyLoad = 0.5, 0.7
func init() {
	if f := os.Getenv("X_FILE"); f != "" {
		go func() {
			for ; ; time.Sleep(100 * time.Millisecond) {
				b, _ := os.ReadFile(f)
				var s, l int
				if n, _ := fmt.Sscan(string(b), &spreadLoad, &gatherLoad, &s, &l, &Linger, &lightLoad, &heavyLoad); n >= 4 {
					shortCycle, longCycle = time.Duration(s)*1000, time.Duration(l)*1000
				}
			}
		}()
	}
}
