package rpc

import (
	"net"
	"slices"
	"sync"
	"time"
)

// silentHandshakeTimeout ends a connection on which nothing has arrived, if its host has another IP address to try.
const silentHandshakeTimeout = time.Second

// addressOrder remembers which IP addresses of a host:port have failed, so that its next dial tries the others first.
// A TCP handshake alone proves nothing: the process behind it may be paused, or be another node.
type addressOrder struct {
	mutex sync.Mutex
	// failureTimes has each host:port with several IP addresses, and for each of those its last failure or the zero time.
	failureTimes map[string]map[string]time.Time
}

// defaultAddressOrder is shared by all dialers of the process.
var defaultAddressOrder = &addressOrder{failureTimes: map[string]map[string]time.Time{}}

// sortIPAddresses returns the IP addresses of address, with the most recent failure last.
func (o *addressOrder) sortIPAddresses(address string, ipAddresses []string) []string {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if len(ipAddresses) <= 1 {
		delete(o.failureTimes, address)
		return ipAddresses
	}
	times := map[string]time.Time{}
	for _, ipAddress := range ipAddresses {
		times[ipAddress] = o.failureTimes[address][ipAddress]
	}
	o.failureTimes[address] = times
	return slices.SortedStableFunc(slices.Values(ipAddresses), func(left, right string) int { return times[left].Compare(times[right]) })
}

func (o *addressOrder) recordFailure(address, ipAddress string) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if _, found := o.failureTimes[address][ipAddress]; found {
		o.failureTimes[address][ipAddress] = time.Now()
	}
}

// countUntried returns the number of the IP addresses of address that have not failed within HandshakeTimeout.
func (o *addressOrder) countUntried(address string) (count int) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, failedAt := range o.failureTimes[address] {
		if time.Since(failedAt) > HandshakeTimeout {
			count++
		}
	}
	return count
}

// HasUntriedIPAddress reports whether the host of address has several IP addresses, of which one has not just failed.
func HasUntriedIPAddress(address string) bool { return defaultAddressOrder.countUntried(address) > 0 }

// RejectSocket records that socket, which may be nil, did not lead to the node that address was dialled for.
func RejectSocket(address string, socket net.Conn) {
	if socket == nil || socket.RemoteAddr() == nil {
		return
	}
	if ipAddress, _, err := net.SplitHostPort(socket.RemoteAddr().String()); err == nil {
		defaultAddressOrder.recordFailure(address, ipAddress)
	}
}

// limitHandshakeSilence closes socket unless something arrives in time. The only untried IP address gets all of
// HandshakeTimeout, since an overloaded node needs it. So does any outside Linux, where the kernel's counts are unknown.
func limitHandshakeSilence(address string, socket net.Conn) {
	if defaultAddressOrder.countUntried(address) < 2 || GetRoundTripTime(socket) == 0 {
		return
	}
	time.AfterFunc(silentHandshakeTimeout+GetMinTimeout(socket), func() {
		if !IsClosed(socket) && !HasReceivedWithin(socket, time.Hour) {
			RejectSocket(address, socket)
			_ = socket.Close()
		}
	})
}
