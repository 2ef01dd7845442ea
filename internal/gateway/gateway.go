// Package gateway serves the public any-node API over gRPC and HTTP.
package gateway
