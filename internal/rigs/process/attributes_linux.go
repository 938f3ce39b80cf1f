package process

import "syscall"

// childAttributes keeps a terminal's interrupt from a node, which its parent
// stops in good order, and ends the node if the parent is killed.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
