//go:build !race

package poller

func orderForRaceDetector() {}
