//go:build linux

// Command socket-polling measures the CPU time of both ends of many loopback connections that each carry a message per tick,
// for several ways to read them. journal/frames.md has the results.
package main

import (
	"bufio"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	tick      = 100 * time.Millisecond
	tickCount = 30
	// sliceCount is the number of parts of a tick, in each of which the sender serves a share of the connections.
	sliceCount = 20
)

var (
	connectionCount = flag.Int("connections", 3000, "number of connections")
	messageBytes    = flag.Int("bytes", 300, "size of a message")
	mode            = flag.String("mode", "goroutines", "goroutines, epoll (beside the runtime's poller) or exclusive (without it)")
	round           = flag.Duration("round", 0, "pause between two polls")
	congestion      = flag.String("congestion", "", "the sender's congestion control")
	address         = flag.String("send-to", "", "run as the sender")
	receivedBytes   atomic.Int64
)

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func getCPUTime() time.Duration {
	var usage unix.Rusage
	check(unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func getMicrosecondsPerMessage(start time.Duration) float64 {
	return float64((getCPUTime() - start).Microseconds()) / float64(tickCount**connectionCount)
}

func transferBytes(number uintptr, descriptor int, data []byte) (int, unix.Errno) {
	count, _, errno := unix.RawSyscall6(number, uintptr(descriptor), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), unix.MSG_DONTWAIT, 0, 0)
	return int(count), errno
}

// getDescriptor returns a duplicate. Unless isShared, the runtime's poller no longer has the socket.
func getDescriptor(connection net.Conn, isShared bool) (duplicate int) {
	raw, err := connection.(*net.TCPConn).SyscallConn()
	check(err)
	check(raw.Control(func(descriptor uintptr) { duplicate, err = unix.Dup(int(descriptor)) }))
	check(err)
	if !isShared {
		check(connection.Close())
	}
	return duplicate
}

func runSender() {
	var descriptors []int
	for range *connectionCount {
		connection, err := net.Dial("tcp", *address)
		check(err)
		defer connection.Close()
		descriptors = append(descriptors, getDescriptor(connection, true))
		if *congestion != "" {
			check(unix.SetsockoptString(descriptors[len(descriptors)-1], unix.IPPROTO_TCP, unix.TCP_CONGESTION, *congestion))
		}
	}
	time.Sleep(3 * tick)
	fmt.Println("started")
	message, start, ticker := make([]byte, *messageBytes), getCPUTime(), time.NewTicker(tick/sliceCount)
	for index := range tickCount * sliceCount {
		<-ticker.C
		for _, descriptor := range descriptors[index%sliceCount*len(descriptors)/sliceCount:][:len(descriptors)/sliceCount] {
			transferBytes(unix.SYS_SENDTO, descriptor, message)
		}
	}
	fmt.Printf("%.1f\n", getMicrosecondsPerMessage(start))
}

func readInGoroutine(connection net.Conn, buffer []byte) {
	raw, err := connection.(*net.TCPConn).SyscallConn()
	check(err)
	count := 0
	read := func(descriptor uintptr) bool {
		var errno unix.Errno
		count, errno = transferBytes(unix.SYS_RECVFROM, int(descriptor), buffer)
		return errno != unix.EAGAIN
	}
	for raw.Read(read) == nil && count > 0 {
		receivedBytes.Add(int64(count))
	}
}

func readPolled(poller int, buffer []byte) {
	events := make([]unix.EpollEvent, 512)
	for {
		count, _ := unix.EpollWait(poller, events, -1)
		for _, event := range events[:max(count, 0)] {
			byteCount, _ := transferBytes(unix.SYS_RECVFROM, int(event.Fd), buffer)
			receivedBytes.Add(int64(max(byteCount, 0)))
		}
		time.Sleep(*round)
	}
}

func main() {
	flag.Parse()
	if *address != "" {
		runSender()
		return
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	sender := exec.Command(os.Args[0], append(os.Args[1:], "-send-to", listener.Addr().String())...)
	pipe, err := sender.StdoutPipe()
	check(err)
	check(sender.Start())
	poller, err := unix.EpollCreate1(0)
	check(err)
	buffer := make([]byte, 64<<10) // Nothing reads its contents.
	for range *connectionCount {
		connection, err := listener.Accept()
		check(err)
		defer connection.Close()
		if *mode == "goroutines" {
			go readInGoroutine(connection, buffer)
			continue
		}
		descriptor := getDescriptor(connection, *mode == "epoll")
		check(unix.EpollCtl(poller, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(descriptor)}))
	}
	if *mode != "goroutines" {
		go readPolled(poller, buffer)
	}
	lines := bufio.NewScanner(pipe)
	lines.Scan()
	start := getCPUTime()
	lines.Scan()
	fmt.Printf("%v: sender %s µs, receiver %.1f µs per message; %d%% received\n", os.Args[1:], lines.Text(), getMicrosecondsPerMessage(start),
		100*receivedBytes.Load()/int64(tickCount**connectionCount**messageBytes))
	check(sender.Wait())
}
