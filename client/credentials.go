package client

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"

	"google.golang.org/grpc"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/security/trust"
)

// refusalLifetime is how long after the next refresh could have begun its predecessor's refusal still counts.
const refusalLifetime = 2 * refreshInterval

// TLSFiles names the PEM files Authority, with the cluster's CA, and for an administrator Certificate and Key.
type TLSFiles = trust.Files

// loadCredentialFiles fills in TLS and Token from their files, unless they are set.
func (c *Config) loadCredentialFiles() (err error) {
	if c.TLS == nil && !c.TLSFiles.IsEmpty() {
		c.TLS, err = c.TLSFiles.Load()
	}
	if err == nil && c.Token == "" && c.TokenFile != "" {
		c.Token, err = readToken(c.TokenFile)
	}
	if err != nil {
		return apierror.New(apierror.InvalidArgument, "%v", err)
	}
	return rpc.ValidateToken(c.Token)
}

func readToken(path string) (string, error) {
	data, err := os.ReadFile(path)
	token := strings.TrimSpace(string(data))
	if err == nil && token == "" {
		err = fmt.Errorf("token file %s is empty", path)
	}
	return token, err
}

// renewableCredentials decides whether a node's refusal of a call's credential is final.
type renewableCredentials struct {
	client *Client
	token  atomic.Pointer[string]
}

func (c *Client) newCredentialOptions() (options []grpc.DialOption) {
	r := &renewableCredentials{client: c}
	r.token.Store(&c.config.Token)
	if c.config.TLS != nil {
		options = append(options, rpc.WithCredentials(rpc.NewReloadingCredentials(trust.NewConfigSource(c.config.TLS, c.config.TLSFiles).GetConfig)))
	}
	if c.config.Token != "" {
		options = append(options, grpc.WithPerRPCCredentials(rpc.TokenSource(r.getToken)))
	}
	if c.config.TLS != nil || c.config.TokenFile != "" {
		options = append(options, grpc.WithChainUnaryInterceptor(r.interceptCall), grpc.WithChainStreamInterceptor(r.interceptStream))
	}
	return options
}

func (r *renewableCredentials) getToken() string { return *r.token.Load() }

// classifyFailure returns the error of a call that began with sentToken, as unauthenticated only if no retry can succeed.
func (r *renewableCredentials) classifyFailure(sentToken string, err error) error {
	if err == nil {
		return nil
	}
	failure := apierror.Convert(err)
	switch {
	case failure.Code == apierror.Unauthenticated && r.reloadToken() != sentToken:
		return apierror.New(apierror.Unavailable, "the token was refused, and %s now has another", r.client.config.TokenFile)
	case rpc.IsCertificateRefusal(failure) || rpc.IsUnknownAuthority(failure):
		// One node may have a wrong clock or an old CA file, so a refresh asks several.
		r.client.refreshTopology()
		if r.client.isRefusedByCluster() {
			return apierror.New(apierror.Unauthenticated, "%s", failure.Message)
		}
	}
	return err
}

// reloadToken returns the token of later calls.
func (r *renewableCredentials) reloadToken() string {
	if path := r.client.config.TokenFile; trust.IsRegularFile(path) {
		if token, err := readToken(path); err == nil && rpc.ValidateToken(token) == nil {
			r.token.Store(&token)
		}
	}
	return r.getToken()
}

// isRefusedByCluster reports whether a recent refresh ended with unauthenticated.
func (c *Client) isRefusedByCluster() bool {
	c.refreshMutex.Lock()
	defer c.refreshMutex.Unlock()
	return c.refreshError != nil && errors.Is(c.refreshError, apierror.Unauthenticated) && getMonotonicTime() < c.nextRefresh+refusalLifetime
}

func (r *renewableCredentials) interceptCall(ctx context.Context, method string, request, response any, connection *grpc.ClientConn,
	invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	sentToken := r.getToken()
	return r.classifyFailure(sentToken, invoke(ctx, method, request, response, connection, options...))
}

func (r *renewableCredentials) interceptStream(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string,
	open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
	sentToken := r.getToken()
	stream, err := open(ctx, description, connection, method, options...)
	if err != nil || r.client.config.TokenFile == "" {
		return stream, r.classifyFailure(sentToken, err)
	}
	return renewableStream{stream, r, sentToken}, nil
}

// renewableStream is a stream that a revocation of its token can end.
type renewableStream struct {
	grpc.ClientStream
	credentials *renewableCredentials
	sentToken   string
}

func (s renewableStream) RecvMsg(message any) error {
	return s.credentials.classifyFailure(s.sentToken, s.ClientStream.RecvMsg(message))
}
