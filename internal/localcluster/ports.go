package localcluster

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strconv"
	"syscall"
)

// Free ports are taken from below the ephemeral range, so that no outgoing connection takes the
// port of a node that is down. The range starts at 32768 by default on Linux, and at 16384 on some systems.
const (
	firstFreePort = 10000
	freePortCount = 16384 - firstFreePort
)

// FormatAddress returns the loopback address with port.
func FormatAddress(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

// checkPort returns an error if a node could not listen on port.
func checkPort(port int) error {
	listener, err := net.Listen("tcp", FormatAddress(port))
	if err != nil {
		return fmt.Errorf("port %d is not available: %w", port, err)
	}
	// A process forked meanwhile holds a copy of the socket until its exec, and Close alone would
	// leave that copy listening.
	if socket, err := listener.(*net.TCPListener).SyscallConn(); err == nil {
		_ = socket.Control(func(descriptor uintptr) { _ = syscall.Shutdown(int(descriptor), syscall.SHUT_RDWR) })
	}
	return listener.Close()
}

// ReservePort picks a free TCP port. The reservation is the UDP port of the same number, which
// keeps other local clusters from picking the port until it is closed.
func ReservePort() (port int, reservation io.Closer, err error) {
	for range 1000 {
		port = firstFreePort + rand.IntN(freePortCount)
		if reservation, err = net.ListenPacket("udp", FormatAddress(port)); err != nil {
			continue
		}
		if err = checkPort(port); err == nil {
			return port, reservation, nil
		}
		_ = reservation.Close()
	}
	return 0, nil, fmt.Errorf("no free port from %d to %d: %w", firstFreePort, firstFreePort+freePortCount-1, err)
}

// assignPorts picks the ports of a new node.
func (c *Cluster) assignPorts(index int) (ports nodePorts, err error) {
	var unassigned []*int
	if c.config.BasePort == 0 {
		unassigned = append(unassigned, &ports.GRPC, &ports.HTTP)
	} else {
		ports.GRPC = c.config.BasePort + 2*index
		ports.HTTP = ports.GRPC + 1
	}
	if c.config.Proxies {
		unassigned = append(unassigned, &ports.Proxy)
	}
	for _, port := range unassigned {
		var reservation io.Closer
		if *port, reservation, err = ReservePort(); err != nil {
			return nodePorts{}, err
		}
		c.reservations = append(c.reservations, reservation)
	}
	return ports, nil
}
