package pebblekv
import ("os";"strconv")
var knobFL = kn("FL", 100)
func kn(n string, d int) int { if v, err := strconv.Atoi(os.Getenv(n)); err == nil { return v }; return d }
