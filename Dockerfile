FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG VERSION=""
RUN CGO_ENABLED=0 go build -trimpath -ldflags "-s -w -X main.version=$VERSION" -o /image/rootdiff ./cmd/rootdiff \
    && mkdir /image/data && chown 65532:65532 /image/data && mkdir -m 1777 /image/tmp

FROM scratch
COPY --from=build /image /
USER 65532:65532
ENV ROOTDIFF_DATA_DIR=/data
VOLUME /data
EXPOSE 7400 7401
ENTRYPOINT ["/rootdiff"]
