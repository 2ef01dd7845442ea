package client_test

import (
	"log"
	"testing"

	"go.uber.org/goleak"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

func TestMain(m *testing.M) {
	clustertest.Main(m)
	if err := goleak.Find(); err != nil {
		log.Fatal(err)
	}
}

// getEndpoints returns the addresses of the real cluster that the examples share.
func getEndpoints() []string { return clustertest.StartShared().Endpoints() }

func newClient() *client.Client {
	store, err := client.New(client.Config{Endpoints: getEndpoints()})
	checkError(err)
	return store
}

func checkError(err error) {
	if err != nil {
		panic(err)
	}
}
