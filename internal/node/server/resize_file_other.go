//go:build !linux

package server

var resizeFile func(path string, byteCount int64) error
