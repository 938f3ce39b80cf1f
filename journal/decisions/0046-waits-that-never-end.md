# Waits that never end

## Calls that share a window

A core reads a message only once it has claimed memory for it. Over HTTP/2 the unread messages fill the connection's window, so
those that had their claims got no more bytes, and gave none back. 75 commands of 1 MiB as JSON were enough.

| option | verdict |
| --- | --- |
| A connection's window as large as those of all its streams | Not built. With 250 streams that is 1 GiB, or else 64 KiB a stream, which carries under 1 MB/s over 70 ms |
| Refuse whatever would have to wait | Not built. A burst of 75 is no overload, and a lone call on its own connection harms nobody by waiting |
| **Only a lone call waits. Others overdraw up to 256 MiB a holder, and are refused past that** | Chosen |

What is overdrawn does not count against other holders. A stream's window is 15/16 of its connection's, so a lone call that
waits lets a `Status` or a `Read` through. The limit on streams is now over all limits on calls, which refuse and say why.

## A silent name server

The resolver asks the next server after 5 s, and dials end at 4 s; `status` has 1.5 s.

| option | verdict |
| --- | --- |
| Longer dials | Not built. `status` must answer within 2 s, and each redial would cost 5 s |
| Let a lookup outlive its dial, and keep the answer | Not built. It does nothing for a program that dials once |
| **After 0.1 s, ask each server separately as well** | Chosen. The resolver's own `Dial` hook names the servers, so nothing parses resolv.conf |

Only the system's resolver may say that a name does not exist, since a second server may not know private names.

## Open files

The limits on connections came to 26,624, whatever the process was allowed, and refused connections were not counted during
their second of grace. The limits are now shares of the process's own, an eighth stays free for the log, and a refused connection
counts as a handshake until it is closed.
