package main

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/fourwinds-freight/rootdiff/internal/tools/linefile"
)

// getOutputFile returns os.ModeIrregular unless output is an open file.
func getOutputFile(output io.Writer) (*os.File, os.FileMode) {
	file, _ := output.(*os.File)
	info, err := file.Stat()
	if err != nil {
		return nil, os.ModeIrregular
	}
	return file, info.Mode()
}

// prepareLineOutput checks that the cluster answers, since a stream retries indefinitely and would hide a wrong --endpoints.
// If standard output is a regular file, it then locks and repairs that, and returns it. A command that ends by itself may wait for the lock.
func (c *dataCommand) prepareLineOutput(ctx context.Context, waitsForLock bool, getResumption func(shardCount uint32) (linefile.Resumption, error)) (*linefile.File, error) {
	shardCount, err := c.client.GetShardCount(ctx)
	file, mode := getOutputFile(c.OutOrStdout())
	if err != nil || !mode.IsRegular() {
		return nil, err
	}
	resumption, err := getResumption(shardCount)
	if err != nil {
		return nil, err
	}
	var output *linefile.File
	if waitsForLock {
		output, err = linefile.WaitForLock(ctx, file, c.reportLockWait)
	} else {
		output, err = linefile.Lock(file)
	}
	if err != nil {
		return nil, err
	}
	c.unbuffered.output, resumption.ShardCount = output, shardCount
	return output, output.Repair(resumption)
}

// reportLockWait prints nothing if standard error is a file, which may be the locked one.
func (c *dataCommand) reportLockWait() {
	if _, mode := getOutputFile(c.ErrOrStderr()); !mode.IsRegular() {
		fmt.Fprintln(c.ErrOrStderr(), "rootdiff: waiting for another process that is writing the output file")
	}
}
