# Dials that meet silence

A firewall drops what it does not allow, so a wrong address costs a whole timeout. Figures are single runs in network namespaces.

| problem | change | before | after |
| --- | --- | --- | --- |
| Behind a forwarder, a depot knew one working address of a core. When that core died, it tried the listed ones for 8 s each | It keeps each address at which a core has answered, asks at its other seeds too, and gives a silent machine 1 s before it also tries the next | Current reads stall 6 to 30 s | 0.3 s |
| After a change of its public address, a current read went into dead connections until they timed out | After 0.5 s it asks one core on a new connection. If that wins, the old ones are given up | 4 s | 0.6 s |
| With MTU probing, a handshake through a tunnel that drops large packets takes 6 s, and gossip gave up after 4 | The 4 s now bound only the wait for the machine. The handshake has 10 s, and its timeout names the MTU | Never joins | 6 s |
| `HTTPS_PROXY` was ignored | The default network sends CONNECT | Nothing works | All works |

- **The reporter races only silence.** While a machine has answered and its handshake is under way, no other is dialed. Cores that are slow because a
  fleet has just started would otherwise get seven handshakes for one.
- **One new connection in 4 s, to one core.** A caller cannot tell dead connections from an election. Redialing all seven cores would add 4,400
  handshakes a second to an outage, if 2,500 depots were reading. TCP's own acknowledgments would tell the two apart, but not behind a proxy or a hub.
- **10 s for the whole dial** would also mend the tunnel. But calls to private addresses would then hold gossip's 16 places for that long.
- **`x/net/http/httpproxy`** reads the variables, and `net/http` writes and parses the exchange. Neither exports a CONNECT dialer. The library takes a value that it cannot parse
  for no proxy, which would look like a firewall's fault, so that is an error here.
- **`transport.TCP` stays direct.** The lab and the tests' network build on it, so no proxy of their machine gets their traffic.

Private addresses needed no change: since journal 4640, one of 100 depots opens no connection in 20 s.
