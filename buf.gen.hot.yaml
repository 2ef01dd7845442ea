# Generated encoders for the messages of the data path. All others use the reflection-based encoder.
version: v2
plugins:
  - local: protoc-gen-go-vtproto
    out: .
    opt: [paths=source_relative, features=marshal+unmarshal_unsafe+size]
inputs:
  - directory: .
    paths:
      - api/rootdiff/v1/push.proto
      - api/rootdiff/v1/replica.proto
      - api/rootdiff/v1/store.proto
      - internal/protocol/peerpb/doorbell.proto
      - internal/protocol/peerpb/transport.proto
