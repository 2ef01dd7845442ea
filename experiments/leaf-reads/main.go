//go:build ignore

// This program measures the CPU time of reading random blocks from the device, in batches as large as those of one log entry.
// journal/trees-beyond-memory.md has the results. It needs Linux and 1 GiB of free space:
//
//	go run main.go FILE
package main

import (
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	fileBytes, pageBytes = 1 << 30, 4096
	// A stored block has 5 bytes more than a page, so it lies in two.
	blockBytes              = pageBytes + 5
	batchLength, batchCount = 30, 600
)

// controlBlock and completion are struct iocb and struct io_event of little-endian Linux.
type (
	controlBlock struct {
		data, key            uint64
		opcode, priority     uint16
		descriptor           uint32
		buffer, size, offset uint64
		_                    [2]uint64
	}
	completion struct {
		data, object uint64
		result, _    int64
	}
)

func checkError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func checkErrno(_, _ uintptr, errno unix.Errno) {
	if errno != 0 {
		log.Fatal(errno)
	}
}

func readThreadTime() time.Duration {
	var now unix.Timespec
	checkError(unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now))
	return time.Duration(now.Nano())
}

func main() {
	runtime.LockOSThread()
	file, err := os.Create(os.Args[1])
	checkError(err)
	defer os.Remove(file.Name())
	buffer, err := unix.Mmap(-1, 0, 1<<20, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	checkError(err)
	rand.NewChaCha8([32]byte{}).Read(buffer)
	for range fileBytes / len(buffer) {
		_, err := file.Write(buffer)
		checkError(err)
	}
	checkError(file.Sync())
	direct, err := unix.Open(file.Name(), unix.O_RDONLY|unix.O_DIRECT, 0)
	checkError(err)
	var context uintptr
	checkErrno(unix.Syscall(unix.SYS_IO_SETUP, batchLength, uintptr(unsafe.Pointer(&context)), 0))

	readInTurn := func(offsets []int64) {
		for _, offset := range offsets {
			_, err := file.ReadAt(buffer[:blockBytes], offset)
			checkError(err)
		}
	}
	readAhead := func(offsets []int64) {
		for _, offset := range offsets {
			checkErrno(unix.Syscall(unix.SYS_READAHEAD, file.Fd(), uintptr(offset), blockBytes))
		}
		readInTurn(offsets)
	}
	blocks, pointers, completions := new([batchLength]controlBlock), new([batchLength]*controlBlock), new([batchLength]completion)
	readDirectly := func(offsets []int64) {
		for index, offset := range offsets {
			blocks[index] = controlBlock{
				descriptor: uint32(direct), buffer: uint64(uintptr(unsafe.Pointer(&buffer[2*pageBytes*index]))), size: 2 * pageBytes, offset: uint64(offset &^ (pageBytes - 1)),
			}
			pointers[index] = &blocks[index]
		}
		checkErrno(unix.Syscall(unix.SYS_IO_SUBMIT, context, batchLength, uintptr(unsafe.Pointer(pointers))))
		for remaining := uintptr(batchLength); remaining > 0; {
			if count, _, errno := unix.Syscall6(unix.SYS_IO_GETEVENTS, context, remaining, remaining, uintptr(unsafe.Pointer(completions)), 0, 0); errno == 0 {
				for _, event := range completions[:count] {
					if event.result != 2*pageBytes {
						log.Fatalf("expected %d bytes, actual result %d", 2*pageBytes, event.result)
					}
				}
				remaining -= count
			}
		}
	}
	for range 3 {
		for _, method := range []struct {
			name string
			read func(offsets []int64)
		}{{"pread", readInTurn}, {"readahead, pread", readAhead}, {"io_submit, O_DIRECT", readDirectly}} {
			checkError(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
			offsets, startedAt, startTime := make([]int64, batchLength), time.Now(), readThreadTime()
			for range batchCount {
				for index := range offsets {
					offsets[index] = rand.Int64N(fileBytes/blockBytes-2) * blockBytes
				}
				method.read(offsets)
			}
			fmt.Printf("%-20s CPU %v, elapsed %v per read\n", method.name, (readThreadTime()-startTime)/batchCount/batchLength, time.Since(startedAt)/batchCount/batchLength)
		}
	}
}
