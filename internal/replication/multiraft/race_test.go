//go:build race

package multiraft

// A schedule runs on one goroutine, so the race detector only makes it slow.
const defaultScheduleCount = 2
