package diskerror

import (
	"fmt"
	"io/fs"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestDeviceStatusOfADirectReadIsDataLoss(t *testing.T) {
	for errno, expected := range map[syscall.Errno]bool{
		syscall.EIO: true, syscall.EBADMSG: true, syscall.EUCLEAN: true, syscall.ENODATA: true, syscall.EILSEQ: true, syscall.EREMOTEIO: true,
		syscall.ENOMEM: false, syscall.EMFILE: false, syscall.EACCES: false, syscall.EINVAL: false,
	} {
		assert.Equal(t, expected, IsDataLoss(fmt.Errorf("scrub: %w", &fs.PathError{Op: "read", Err: errno})), errno)
	}
	assert.False(t, IsDataLoss(nil))
}
