//go:build linux

// Command fsync-latency compares ways to make a small log write durable, in TMPDIR.
// The methods alternate write by write, so they see the same background load.
// Results are in journal/write-ahead-log.md.
package main

import (
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

const (
	writeCount = 2000
	blockBytes = 4096
	fileBytes  = writeCount * blockBytes
)

type method struct {
	name                  string
	openFlags, writeBytes int
	fallocate, prewrite   bool

	file      *os.File
	latencies []time.Duration
}

func checkError(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func main() {
	directory, err := os.MkdirTemp("", "fsync-latency")
	checkError(err)
	defer os.RemoveAll(directory)
	// O_DIRECT needs aligned memory.
	block, err := syscall.Mmap(-1, 0, blockBytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
	checkError(err)

	methods := []*method{
		{name: "append, fdatasync", writeBytes: 400},
		{name: "fallocate, fdatasync", writeBytes: 400, fallocate: true},
		{name: "prewritten, fdatasync", writeBytes: 400, prewrite: true},
		{name: "prewritten, O_DSYNC", writeBytes: 400, prewrite: true, openFlags: syscall.O_DSYNC},
		{name: "prewritten, O_DIRECT and O_DSYNC", writeBytes: blockBytes, prewrite: true, openFlags: syscall.O_DIRECT | syscall.O_DSYNC},
	}
	for _, m := range methods {
		path := filepath.Join(directory, m.name)
		if m.prewrite {
			checkError(os.WriteFile(path, make([]byte, fileBytes), 0o600))
		}
		m.file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE|m.openFlags, 0o600)
		checkError(err)
		if m.fallocate {
			checkError(syscall.Fallocate(int(m.file.Fd()), 0, 0, fileBytes))
		}
		checkError(m.file.Sync())
	}
	for index := range writeCount {
		for _, m := range methods {
			start := time.Now()
			_, err := m.file.WriteAt(block[:m.writeBytes], int64(index*m.writeBytes))
			checkError(err)
			if m.openFlags&syscall.O_DSYNC == 0 {
				checkError(syscall.Fdatasync(int(m.file.Fd())))
			}
			m.latencies = append(m.latencies, time.Since(start))
		}
	}
	for _, m := range methods {
		slices.Sort(m.latencies)
		fmt.Printf("%-34s p50 %5d µs  p99 %5d µs\n", m.name, m.latencies[writeCount/2].Microseconds(), m.latencies[writeCount*99/100].Microseconds())
	}
}
