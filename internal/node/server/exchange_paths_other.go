//go:build !linux && !darwin

package server

import "errors"

func exchangePaths(string, string) error { return errors.ErrUnsupported }
