package interfaces

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os/exec"
	"strconv"

	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
)

// diffSelection is a snapshot if from is empty.
type diffSelection struct {
	shard  uint32
	prefix string
	from   client.Cursor
}

// caller is one interface. It is safe for concurrent use.
type caller interface {
	putValue(ctx context.Context, key string, value []byte) error
	getValue(ctx context.Context, key string) ([]byte, error)
	scanRecords(ctx context.Context, prefix string) (recordCount int, err error)
	readDiff(ctx context.Context, selection diffSelection) (changeCount int, err error)
	followSnapshot(ctx context.Context) (changeCount int, err error)
}

type clientCaller struct{ client *client.Client }

func (c clientCaller) putValue(ctx context.Context, key string, value []byte) error {
	_, err := c.client.Put(ctx, []byte(key), value)
	return err
}

func (c clientCaller) getValue(ctx context.Context, key string) ([]byte, error) {
	record, err := c.client.Get(ctx, []byte(key))
	return record.Value, err
}

func (c clientCaller) scanRecords(ctx context.Context, prefix string) (recordCount int, err error) {
	for _, err := range c.client.Scan(ctx, client.ScanOptions{Prefix: []byte(prefix)}) {
		if err != nil {
			return 0, err
		}
		recordCount++
	}
	return recordCount, nil
}

func (c clientCaller) readDiff(ctx context.Context, selection diffSelection) (changeCount int, err error) {
	options := client.DiffOptions{Shard: selection.shard, From: selection.from, Prefixes: [][]byte{[]byte(selection.prefix)}}
	err = c.client.Diff(ctx, options, func(page client.Page) error {
		changeCount += len(page.Changes)
		return nil
	})
	return changeCount, err
}

type grpcCaller struct {
	store      rootdiffv1.StoreClient
	useColumns bool
}

func (c grpcCaller) putValue(ctx context.Context, key string, value []byte) error {
	_, err := c.store.Put(ctx, &rootdiffv1.PutRequest{Key: []byte(key), Value: value})
	return err
}

func (c grpcCaller) getValue(ctx context.Context, key string) ([]byte, error) {
	response, err := c.store.Get(ctx, &rootdiffv1.GetRequest{Key: []byte(key)})
	return response.GetValue(), err
}

func (c grpcCaller) scanRecords(ctx context.Context, prefix string) (int, error) {
	stream, err := c.store.Scan(ctx, &rootdiffv1.ScanRequest{Prefix: []byte(prefix)})
	if err != nil {
		return 0, err
	}
	return countItems(stream, (*rootdiffv1.ScanResponse).GetRecords)
}

func (c grpcCaller) readDiff(ctx context.Context, selection diffSelection) (int, error) {
	stream, err := c.store.Diff(ctx, &rootdiffv1.DiffRequest{
		Shard: selection.shard, From: string(selection.from), Prefixes: [][]byte{[]byte(selection.prefix)}, UseColumns: c.useColumns,
	})
	if err != nil {
		return 0, err
	}
	if c.useColumns {
		var changes []client.Change
		return countItems(stream, func(response *rootdiffv1.DiffResponse) []client.Change {
			changes = splitColumns(changes[:0], response.ChangeColumns)
			return changes
		})
	}
	return countItems(stream, (*rootdiffv1.DiffResponse).GetChanges)
}

// splitColumns does the work that a caller has with columns and not with messages.
func splitColumns(changes []client.Change, columns *rootdiffv1.ChangeColumns) []client.Change {
	keys, values := bytes.NewBuffer(columns.Keys), bytes.NewBuffer(columns.Values)
	for index, keyLength := range columns.KeyLengths {
		changes = append(changes, client.Change{Key: keys.Next(int(keyLength)), Value: values.Next(int(columns.ValueLengths[index]))})
	}
	return changes
}

func countItems[Response, Item any](stream grpc.ServerStreamingClient[Response], getItems func(*Response) []Item) (itemCount int, err error) {
	for {
		response, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return itemCount, nil
		} else if err != nil {
			return 0, err
		}
		itemCount += len(getItems(response))
	}
}

// outputReader consumes a response body or the output of a command.
type outputReader struct {
	value        []byte
	keyLineCount int
}

func (o *outputReader) readValue(source io.Reader) (err error) {
	o.value, err = io.ReadAll(source)
	return err
}

// countKeyLines counts the JSON lines that hold a record or a change, without parsing them.
func (o *outputReader) countKeyLines(source io.Reader) error {
	lines := bufio.NewScanner(source)
	for lines.Buffer(make([]byte, 64<<10), bufio.MaxScanTokenSize); lines.Scan(); {
		if bytes.HasPrefix(lines.Bytes(), []byte(`{"k`)) {
			o.keyLineCount++
		}
	}
	return lines.Err()
}

type httpCaller struct {
	client  *http.Client
	address string
}

func (c httpCaller) sendRequest(ctx context.Context, method, path string, body []byte, read func(io.Reader) error) error {
	request, err := http.NewRequestWithContext(ctx, method, "http://"+c.address+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := c.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(response.Body)
		return fmt.Errorf("%s %s: %s: %s", method, path, response.Status, message)
	}
	return read(response.Body)
}

func (c httpCaller) putValue(ctx context.Context, key string, value []byte) error {
	return c.sendRequest(ctx, http.MethodPut, "/v1/kv/"+key, value, new(outputReader).readValue)
}

func (c httpCaller) getValue(ctx context.Context, key string) ([]byte, error) {
	var output outputReader
	err := c.sendRequest(ctx, http.MethodGet, "/v1/kv/"+key, nil, output.readValue)
	return output.value, err
}

func (c httpCaller) scanRecords(ctx context.Context, prefix string) (int, error) {
	var output outputReader
	err := c.sendRequest(ctx, http.MethodGet, "/v1/scan?prefix="+url.QueryEscape(prefix), nil, output.countKeyLines)
	return output.keyLineCount, err
}

func (c httpCaller) readDiff(ctx context.Context, selection diffSelection) (int, error) {
	var output outputReader
	path := fmt.Sprintf("/v1/shards/%d/diff?prefix=%s&from=%s", selection.shard, url.QueryEscape(selection.prefix), selection.from)
	err := c.sendRequest(ctx, http.MethodGet, path, nil, output.countKeyLines)
	return output.keyLineCount, err
}

// commandCaller starts a process for each call.
type commandCaller struct {
	binary, endpoint string
	environment      []string
}

func (c commandCaller) runCommand(ctx context.Context, input []byte, read func(io.Reader) error, arguments ...string) error {
	command := exec.CommandContext(ctx, c.binary, append(arguments, "--endpoints", c.endpoint, "--timeout", requestTimeout.String())...)
	var diagnostics bytes.Buffer
	command.Env, command.Stdin, command.Stderr = c.environment, bytes.NewReader(input), &diagnostics
	output, err := command.StdoutPipe()
	if err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	if err := errors.Join(read(output), output.Close(), command.Wait()); err != nil {
		return fmt.Errorf("%q: %w: %s", arguments, err, &diagnostics)
	}
	return nil
}

func (c commandCaller) putValue(ctx context.Context, key string, value []byte) error {
	return c.runCommand(ctx, value, new(outputReader).readValue, "put", key)
}

func (c commandCaller) getValue(ctx context.Context, key string) ([]byte, error) {
	var output outputReader
	err := c.runCommand(ctx, nil, output.readValue, "get", "--raw", key)
	return output.value, err
}

func (c commandCaller) scanRecords(ctx context.Context, prefix string) (int, error) {
	var output outputReader
	err := c.runCommand(ctx, nil, output.countKeyLines, "scan", prefix, "-o", "json")
	return output.keyLineCount, err
}

func (c commandCaller) readDiff(ctx context.Context, selection diffSelection) (int, error) {
	var output outputReader
	err := c.runCommand(ctx, nil, output.countKeyLines, "diff", strconv.Itoa(int(selection.shard)), "--prefix", selection.prefix, "--from="+string(selection.from), "-o", "json")
	return output.keyLineCount, err
}
