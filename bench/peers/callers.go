package main

import (
	"encoding/binary"
	"fmt"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"github.com/vishvananda/netlink/nl"
)

// A socketCensus is the last look at the servers' open files. One look serves
// all the callers that waited for it. With a look for each, a burst of dials
// times out, is dialed again, and makes every look longer still.
type socketCensus struct {
	mu      sync.Mutex
	began   time.Time
	regions map[string]int // by the file's name in /proc
}

// regionOf tells where a connection comes from, by the process that holds its
// other end. So no system needs a different address for each of its callers.
func (r *rig) regionOf(c net.Conn) (int, error) {
	arrived := time.Now()
	inode, err := callerInode(c)
	if err != nil {
		return 0, err
	}
	r.sockets.mu.Lock()
	defer r.sockets.mu.Unlock()
	if !r.sockets.began.After(arrived) {
		r.sockets.began = time.Now()
		r.sockets.regions = r.serverFiles()
	}
	region, ok := r.sockets.regions[fmt.Sprintf("socket:[%d]", inode)]
	if !ok {
		return home, nil // It is this process.
	}
	return region, nil
}

// serverFiles returns the region of each file that a running server has open.
func (r *rig) serverFiles() map[string]int {
	r.mu.Lock()
	servers := r.servers
	r.mu.Unlock()
	all := make(map[string]int)
	for i, s := range servers {
		p, err := procfs.NewProc(s.PID())
		if err != nil {
			continue
		}
		files, err := p.FileDescriptorTargets()
		if err != nil {
			continue
		}
		for _, file := range files {
			all[file] = serverRegion(i)
		}
	}
	return all
}

// callerInode asks the kernel for the socket at the other end of c, on IPv4
// loopback. netlink.SocketGet would walk the machine's whole table for it.
func callerInode(c net.Conn) (uint32, error) {
	caller, callee := c.RemoteAddr().(*net.TCPAddr), c.LocalAddr().(*net.TCPAddr)
	// This is an inet_diag_req_v2, and the reply an inet_diag_msg: see sock_diag(7).
	query := [56]byte{syscall.AF_INET, syscall.IPPROTO_TCP}
	binary.BigEndian.PutUint16(query[8:], uint16(caller.Port))
	binary.BigEndian.PutUint16(query[10:], uint16(callee.Port))
	copy(query[12:], caller.IP.To4())
	copy(query[28:], callee.IP.To4())
	binary.NativeEndian.PutUint64(query[48:], ^uint64(0)) // no cookie
	request := nl.NewNetlinkRequest(nl.SOCK_DIAG_BY_FAMILY, 0)
	request.AddRawData(query[:])
	replies, err := request.Execute(syscall.NETLINK_INET_DIAG, nl.SOCK_DIAG_BY_FAMILY)
	if err != nil {
		return 0, err
	}
	return binary.NativeEndian.Uint32(replies[0][68:]), nil
}
