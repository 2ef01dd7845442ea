//go:build !linux

package rpc

import (
	"syscall"
	"time"
)

func getMinRoundTripTime(syscall.RawConn) time.Duration { return 0 }

func getUnacknowledgedTime(syscall.RawConn) time.Duration { return 0 }

func isDelivering(syscall.RawConn) bool { return false }

func hasReceivedWithin(syscall.RawConn, time.Duration) bool { return false }

func getAcknowledgedBytes(syscall.RawConn) uint64 { return 0 }

func getSendBacklog(syscall.RawConn, uint64) uint64 { return 0 }
