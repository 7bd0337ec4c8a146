package sqlbox

import "golang.org/x/sys/unix"

const architecture = unix.AUDIT_ARCH_AARCH64

// olderCalls is empty, since this architecture has only the newer forms.
var olderCalls []uint32
