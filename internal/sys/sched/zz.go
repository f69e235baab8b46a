package sched

import ("os";"strconv")

func envF(n string) float64 { f, _ := strconv.ParseFloat(os.Getenv(n), 64); return f }
var fixedSpare = envF("SPARE")
