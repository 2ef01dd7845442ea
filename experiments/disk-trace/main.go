//go:build ignore

// Command disk-trace measures how several ways of writing immutable files share a disk with write-ahead logs.
package main

import (
	"crypto/rand"
	"flag"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

var (
	isDirect     = flag.Bool("direct", false, "bypass the page cache")
	isRecycled   = flag.Bool("recycle", false, "overwrite old files instead of deleting them")
	spread       = flag.Float64("spread", 0.2, "a file is shorter by up to this fraction")
	fileBytes    = flag.Int("file", 1<<20, "size of a file")
	requestBytes = flag.Int("request", 1<<20, "size of a write")
	writerCount  = flag.Int("writers", 8, "concurrent files")
	rate         = flag.Float64("rate", 1e12, "bytes per second of all writers")
	logRate      = flag.Float64("log", 400e6, "bytes per second of 5 logs")
	keptBytes    = flag.Int("keep", 3<<30, "size of the files that are not deleted yet")
	duration     = flag.Duration("duration", 10*time.Second, "length of the run")
)

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func writeFile(directory string, number, keptCount int, data []byte) int {
	path, oldPath := filepath.Join(directory, fmt.Sprint(number)), filepath.Join(directory, fmt.Sprint(number-keptCount))
	flags := os.O_CREATE | os.O_WRONLY
	if *isDirect {
		flags |= unix.O_DIRECT
	}
	if number >= keptCount && *isRecycled {
		check(os.Rename(oldPath, path+".tmp"))
	} else if number >= keptCount {
		check(os.Remove(oldPath))
	}
	file := must(os.OpenFile(path+".tmp", flags, 0o600))
	size := int(float64(*fileBytes)*(1-*spread*mathrand.Float64())) &^ 4095
	for offset := 0; offset < size; offset += *requestBytes {
		must(file.Write(data[:min(*requestBytes, size-offset)]))
		if !*isDirect {
			check(unix.SyncFileRange(int(file.Fd()), int64(offset), int64(*requestBytes), unix.SYNC_FILE_RANGE_WRITE|unix.SYNC_FILE_RANGE_WAIT_AFTER))
		}
	}
	if *isRecycled {
		check(file.Truncate(int64(size)))
	}
	check(unix.Fdatasync(int(file.Fd())))
	check(file.Close())
	check(os.Rename(path+".tmp", path))
	parent := must(os.Open(directory))
	check(parent.Sync())
	check(parent.Close())
	return size
}

func main() {
	flag.Parse()
	root := must(os.MkdirTemp("", "disk-trace"))
	defer os.RemoveAll(root)
	data := must(unix.Mmap(-1, 0, 64<<20, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS))
	_ = unix.Madvise(data, unix.MADV_HUGEPAGE)
	must(rand.Read(data))
	var group sync.WaitGroup
	var writtenBytes, loggedBytes atomic.Int64
	var latencies [5][]time.Duration
	start := time.Now()
	for index := range *writerCount {
		group.Go(func() {
			directory := must(os.MkdirTemp(root, ""))
			for number := 0; time.Since(start) < *duration; number++ {
				time.Sleep(time.Until(start.Add(time.Duration(float64((number**writerCount+index)**fileBytes) / *rate * 1e9))))
				writtenBytes.Add(int64(writeFile(directory, number, *keptBytes / *fileBytes / *writerCount, data)))
			}
		})
	}
	for index := range latencies {
		group.Go(func() {
			file := must(os.OpenFile(filepath.Join(root, fmt.Sprint("log", index)), os.O_CREATE|os.O_WRONLY|unix.O_DIRECT, 0o600))
			defer file.Close()
			for offset, last := 0, start; time.Since(start) < *duration; time.Sleep(time.Until(last.Add(10 * time.Millisecond))) {
				size := min(int(time.Since(last).Seconds()**logRate/5)&^4095+4096, len(data))
				last = time.Now()
				must(file.WriteAt(data[:size], int64(offset)))
				check(unix.Fdatasync(int(file.Fd())))
				offset, latencies[index] = (offset+size)%(128<<20), append(latencies[index], time.Since(last))
				loggedBytes.Add(int64(size))
			}
		})
	}
	for previous := int64(0); time.Since(start) < *duration; {
		time.Sleep(*duration / 6)
		current := writtenBytes.Load() + loggedBytes.Load()
		fmt.Printf("%.0f ", float64(current-previous)/duration.Seconds()*6/1e6)
		previous = current
	}
	group.Wait()
	var usage unix.Rusage
	check(unix.Getrusage(unix.RUSAGE_SELF, &usage))
	all := slices.Sorted(slices.Values(slices.Concat(latencies[:]...)))
	fmt.Printf("MB/s; log sync p50 %.1f, p99 %.1f, max %.0f ms; %.2f system s per GB\n", all[len(all)/2].Seconds()*1e3, all[len(all)*99/100].Seconds()*1e3,
		all[len(all)-1].Seconds()*1e3, float64(usage.Stime.Nano())/float64(writtenBytes.Load()))
}
