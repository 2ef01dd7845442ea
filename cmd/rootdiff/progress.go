package main

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/term"
)

const (
	progressInterval = 100 * time.Millisecond
	progressBarWidth = 24
)

// progressBar redraws one line on a terminal, and does nothing elsewhere. It is safe for concurrent use.
type progressBar struct {
	output             io.Writer
	mutex              sync.Mutex
	stage              string
	recordCount        int64
	startedAt, drawnAt time.Time
}

func isTerminal(stream any) bool {
	file, isFile := stream.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

func newProgressBar(output io.Writer) *progressBar {
	if !isTerminal(output) {
		output = io.Discard
	}
	return &progressBar{output: output}
}

// addRecords counts more records of stage. A negative fraction means that the total is unknown.
func (p *progressBar) addRecords(stage string, recordCount int64, fraction float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if stage != p.stage {
		p.stage, p.recordCount, p.startedAt, p.drawnAt = stage, 0, time.Now(), time.Time{}
	}
	p.recordCount += recordCount
	if time.Since(p.drawnAt) < progressInterval {
		return
	}
	p.drawnAt = time.Now()
	line := stage
	if fraction >= 0 {
		line += fmt.Sprintf(" [%-*s] %3.0f%%", progressBarWidth, strings.Repeat("=", int(min(fraction, 1)*progressBarWidth)), 100*min(fraction, 1))
	}
	if elapsed := time.Since(p.startedAt); elapsed >= progressInterval {
		line += fmt.Sprintf("  %d records  %.0f/s", p.recordCount, float64(p.recordCount)/elapsed.Seconds())
	}
	fmt.Fprintf(p.output, "\r%s\x1b[K", line)
}

func (p *progressBar) clear() { fmt.Fprint(p.output, "\r\x1b[K") }

// computeFraction returns -1 if total is unknown.
func computeFraction(count, total int64) float64 {
	if total <= 0 {
		return -1
	}
	return float64(count) / float64(total)
}
