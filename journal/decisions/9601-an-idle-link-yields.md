# An idle link yields to a client with work

**The problem.** A Go client keeps [a standby link](5800-links-follow-what-a-client-sends.md). With three of seven cores down, the others have room for 1.6 links
for each of 10,000 clients. Those who came first took two, and [some got none](../bugs/clients/9604-standby-links-shut-clients-out.md).

None of the others was built.

| option | verdict |
| --- | --- |
| A client that is refused gives up its standby | Those who hold two links dial nothing, and so are never refused |
| Keep some places for clients without a link | No share is right: the loss of a region strands a seventh of the clients, or nearly half |
| Any newcomer takes the idlest link's place | The loser dials for a new standby, and takes another's. The handshakes would never end |
| Clients mark their standbys, and only those yield | It needs a new field, and the links of earlier clients would never yield |
| **A caller that has work and no link takes the idlest link's place** | Chosen |

The caller says so by a name in its handshake's list of protocols, which earlier cores ignore. The loser has no work, so it displaces nobody.
The core knows by itself which links are idle: those that are owed nothing, and have only pinged for 10 s.

The word is not proved, so it gains little. A name takes places from itself, or from a name that has more, and never past its own limit.
A core that does not serve cuts nothing. In an outage every client looks for another link, and they would only displace each other.

**Cost.** At a full core a quiet client may lose its standby, or its only link. Its next command then waits for a handshake, and without a
standby it does not hear if its core is revoked. Each urgent handshake at a full core looks at all links once. A client of an earlier release yields, and cannot ask.
