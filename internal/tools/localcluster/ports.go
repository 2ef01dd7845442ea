package localcluster

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"syscall"
)

// Free ports are taken from below the ephemeral range, so that no outgoing connection takes the
// port of a node that is down. The range starts at 32768 by default on Linux, and at 16384 on some systems.
const (
	firstFreePort = 10000
	freePortCount = 16384 - firstFreePort
	// blockPortCount ports share a reservation, which saves a large cluster's clients 1,750 file descriptors.
	blockPortCount = 8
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

// ReservePort picks a free TCP port, and keeps other local clusters from picking it until reservation is closed.
func ReservePort() (port int, reservation io.Closer, err error) {
	ports, reservation, err := reservePortBlock()
	if err != nil {
		return 0, nil, err
	}
	return ports[0], reservation, nil
}

// reservePortBlock returns the free ports of a block. The reservation is the UDP port of the block's first number.
func reservePortBlock() (ports []int, reservation io.Closer, err error) {
	for range 1000 {
		first := firstFreePort + rand.IntN(freePortCount/blockPortCount)*blockPortCount
		reservation, err = net.ListenPacket("udp", FormatAddress(first))
		if err != nil {
			continue
		}
		for port := first; port < first+blockPortCount; port++ {
			err = checkPort(port)
			if err == nil {
				ports = append(ports, port)
			}
		}
		if len(ports) > 0 {
			return ports, reservation, nil
		}
		_ = reservation.Close()
	}
	return nil, nil, fmt.Errorf("no free port from %d to %d: %w", firstFreePort, firstFreePort+freePortCount-1, err)
}

// isPortAssigned reports whether the layout has port. The ports of an earlier run are free until their nodes start.
func (c *Cluster) isPortAssigned(port int) bool {
	return slices.ContainsFunc(c.layout.Nodes, func(ports nodePorts) bool { return port == ports.GRPC || port == ports.HTTP || port == ports.Proxy })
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
		for len(c.sparePorts) == 0 {
			var reservation io.Closer
			c.sparePorts, reservation, err = reservePortBlock()
			if err != nil {
				return nodePorts{}, err
			}
			c.reservations = append(c.reservations, reservation)
			c.sparePorts = slices.DeleteFunc(c.sparePorts, c.isPortAssigned)
		}
		*port, c.sparePorts = c.sparePorts[0], c.sparePorts[1:]
	}
	return ports, nil
}
