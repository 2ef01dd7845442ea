package diskerror

import "syscall"

// A filesystem reports damage to its own structures as EUCLEAN. A direct read returns the device's status, which the page
// cache would turn into EIO: ENODATA for a medium error, EILSEQ for an integrity error, and EREMOTEIO for a hardware error.
var systemDataLossErrors = []syscall.Errno{syscall.EUCLEAN, syscall.ENODATA, syscall.EILSEQ, syscall.EREMOTEIO}
