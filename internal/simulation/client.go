package simulation

import (
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/simulation/network"
	"github.com/fourwinds-freight/rootdiff/internal/simulation/process"
)

// GetClientConfig returns the configuration of an administrator, who is linkfault.Clients in network faults. For lesser
// rights, clear TLS.Certificates and set Token.
func (c *Cluster) GetClientConfig() client.Config {
	config := client.Config{TLS: c.GetAdministratorTLS(), Dial: c.clientsHost.Dial}
	if len(c.config.Zones) > 0 {
		config.Zone = c.config.Zones[0]
	}
	for _, node := range c.ListNodes() {
		config.Endpoints = append(config.Endpoints, node.GRPCAddress)
	}
	return config
}

// NewClient returns a client with GetClientConfig. It need not be closed.
func (c *Cluster) NewClient() *client.Client {
	store, err := client.New(c.GetClientConfig())
	require.NoError(c.t, err)
	return store
}

// ClientProcess is a program on its own host, which can be paused, killed and cut off, and has its own wall clock.
// It should share only variables and mutexes with the test: see process.Process.Kill.
type ClientProcess struct {
	process.Process
	// Party stands for the host in the faults of GetNetwork, where linkfault.Clients does not include it.
	Party int
	host  *network.Host
}

// StartClientProcess runs program in a new process. config is GetClientConfig for its host.
func (c *Cluster) StartClientProcess(program func(config client.Config)) *ClientProcess {
	config := c.GetClientConfig()
	c.mutex.Lock()
	c.clientHostCount++
	p := &ClientProcess{Party: network.Operator - c.clientHostCount}
	c.mutex.Unlock()
	p.host = c.network.AddHost(p.Party)
	config.Dial = p.host.Dial
	p.Go(func() { program(config) })
	return p
}

// Kill ends the process and closes its sockets.
func (p *ClientProcess) Kill() {
	p.Process.Kill()
	p.host.CloseSockets()
}
