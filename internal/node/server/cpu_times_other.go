//go:build !linux

package server

import (
	"errors"

	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
)

func readCPUTimes() (admission.CPUTimes, error) { return admission.CPUTimes{}, errors.ErrUnsupported }
