//go:build !linux

package main

import "io"

func enlargePipe(io.Writer) {}
