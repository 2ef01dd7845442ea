//go:build !race

package multiraft

const defaultScheduleCount = 200
