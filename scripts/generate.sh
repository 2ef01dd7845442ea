#!/usr/bin/env bash
# Regenerates the Go code of the .proto files.
set -euo pipefail
cd "$(dirname "$0")/.."
export PATH="$PATH:$(go env GOPATH)/bin"
for tool in \
  github.com/bufbuild/buf/cmd/buf@v1.76.0 \
  google.golang.org/protobuf/cmd/protoc-gen-go@v1.36.12 \
  google.golang.org/grpc/cmd/protoc-gen-go-grpc@v1.6.2 \
  github.com/planetscale/vtprotobuf/cmd/protoc-gen-go-vtproto@v0.6.0; do
  command -v "$(basename "${tool%@*}")" >/dev/null || go install "$tool"
done
buf generate
buf generate --template buf.gen.hot.yaml
