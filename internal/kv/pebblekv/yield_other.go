//go:build !linux

package pebblekv

func stepBack() {}
