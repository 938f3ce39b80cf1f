//go:build !linux

package shape

import "net"

func makeTransparent(net.Conn) {}

func newAlarm(net.Conn) alarm { return newTimerAlarm() }
