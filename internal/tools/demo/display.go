package demo

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"time"

	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	dockdisplay "github.com/fourwinds-freight/rootdiff/examples/dock-display"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
)

const displayDepot = "rotterdam"

// display serves the dock display page on a free loopback port.
type display struct {
	server *http.Server
	origin string
}

func startDisplay() (*display, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	server := &http.Server{Handler: http.FileServerFS(dockdisplay.Files), ReadHeaderTimeout: 10 * time.Second}
	go func() { _ = server.Serve(listener) }()
	return &display{server: server, origin: "http://" + listener.Addr().String()}, nil
}

// createDisplayURL creates a token that can read one depot's parcels, and returns the page's URL.
func (d *Demo) createDisplayURL(ctx context.Context) (_ string, err error) {
	connection, err := grpc.NewClient("passthrough:///"+d.Cluster.Endpoints()[0], rpc.NewDialOptions()...)
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, connection.Close()) }()
	token, err := rootdiffv1.NewAdminClient(connection).CreateToken(ctx, &rootdiffv1.CreateTokenRequest{
		Name: "dock-display", Rights: []string{"read"}, Prefixes: [][]byte{[]byte(formatDockPrefix(displayDepot))},
	})
	if err != nil {
		return "", fmt.Errorf("create the dock display's token: %w", err)
	}
	pageURL := d.display.origin + "/#" + url.Values{"depot": {displayDepot}, "token": {token.Secret}}.Encode()
	for _, node := range d.Cluster.Nodes() {
		pageURL += "&node=http://" + node.HTTPAddress
	}
	return pageURL, nil
}
