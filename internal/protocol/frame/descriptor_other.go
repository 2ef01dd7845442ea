//go:build !unix

package frame

import (
	"errors"
	"net"
)

// descriptor needs a Unix system.
type descriptor struct{}

func openDescriptor(net.Conn) *descriptor { return nil }

func (*descriptor) writeAvailable([]byte) (int, error) { return 0, errors.ErrUnsupported }

func (*descriptor) writePieces([][]byte) (int, error) { return 0, errors.ErrUnsupported }

func (*descriptor) readWhenReady() ([]byte, error) { return nil, errors.ErrUnsupported }
