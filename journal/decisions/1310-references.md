# A node names its references

A `Subscriber` with one address trusted a revoked node until its certificate ended. [1121](1121-one-address-is-a-condition.md) shows that nothing helps against a thief who is there from the first call.
[1250](../measurements/1250-a-third-reading-of-the-changed-tests.md) noted that a node which is honest at first can say whom else to ask.

| option | verdict |
| --- | --- |
| Remove the two guards, so that a lone reader learns cores as others do | It passes the old test, but only a core whose list an operator has changed names any. If receivers named them too, every depot's application would move to a core when its receiver restarts, and stay there, at 328 Mbit/s each |
| Name the cores in a list of its own, which is asked and never read | Chosen. A revocation is signed, so the list needs no trust, and a receiver may give it |
| Ask the references in turn, as given nodes are | With seven cores each connection idles out between turns: by arithmetic, 250 handshakes a second from 2,500 depots. So a reader stays with one core, drawn at random, until that fails |

The thief can send a new list. So the reader keeps the first list and the core that answered last beside the latest list, and takes no receiver, nor the node itself at another address, for an answer.

What is left is a condition: the reader needs a route to one other core, and its node must have been honest once in this `Subscriber`'s life. Otherwise the reader's file and the certificate's end bound the trust, as before.

The case was wider than theft: an honest receiver that is revoked is cut off before it hears why, so its reader waited for good too.
