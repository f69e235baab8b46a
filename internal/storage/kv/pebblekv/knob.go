package pebblekv
import ("os";"strconv")
func kn(n string, d int) int { if v, err := strconv.Atoi(os.Getenv(n)); err == nil { return v }; return d }
var knobSub, knobFL = kn("SUB", 0), kn("FL", 100)
