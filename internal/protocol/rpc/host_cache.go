package rpc

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"
)

// staleAddressDelay is how long a lookup may run before dials use the host's previous addresses.
const staleAddressDelay = 100 * time.Millisecond

// hostCache resolves host names for every dial, but keeps a slow or failing name server from blocking them: a lookup
// outlives the dial that started it, and its result serves later dials until another lookup has ended.
type hostCache struct {
	lookUpHost func(ctx context.Context, host string) ([]string, error)

	mutex   sync.Mutex
	lookups map[string]*hostLookup // The latest of each host.
}

// hostLookup is immutable once done is closed.
type hostLookup struct {
	startedAt         time.Time
	previousAddresses []string
	done              chan struct{}
	addresses         []string
	err               error
}

// defaultHostCache is shared by all dialers of the process.
var defaultHostCache = &hostCache{lookups: map[string]*hostLookup{}, lookUpHost: func(ctx context.Context, host string) ([]string, error) {
	return net.DefaultResolver.LookupHost(ctx, host)
}}

func (c *hostCache) resolveHost(ctx context.Context, host string) ([]string, error) {
	if _, err := netip.ParseAddr(host); err == nil {
		return []string{host}, nil
	}
	lookup := c.joinLookup(host)
	var overdue <-chan time.Time
	if lookup.previousAddresses != nil {
		overdue = time.After(staleAddressDelay - time.Since(lookup.startedAt))
	}
	select {
	case <-lookup.done:
		return lookup.addresses, lookup.err
	case <-overdue:
		return lookup.previousAddresses, nil
	case <-ctx.Done():
		return nil, &net.DNSError{UnwrapErr: ctx.Err(), Err: ctx.Err().Error(), Name: host}
	}
}

// joinLookup returns the running lookup of host, which it starts if there is none. The resolver's own timeouts end it.
func (c *hostCache) joinLookup(host string) *hostLookup {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	lookup := &hostLookup{startedAt: time.Now(), done: make(chan struct{})}
	if previous := c.lookups[host]; previous != nil {
		select {
		case <-previous.done:
			lookup.previousAddresses = previous.addresses
		default:
			return previous
		}
	}
	c.lookups[host] = lookup
	go func() {
		defer close(lookup.done)
		lookup.addresses, lookup.err = c.lookUpHost(context.Background(), host)
		dnsError, isDNSError := errors.AsType[*net.DNSError](lookup.err)
		if isDNSError && !dnsError.IsNotFound && lookup.previousAddresses != nil {
			lookup.addresses, lookup.err = lookup.previousAddresses, nil
		}
	}()
	return lookup
}
