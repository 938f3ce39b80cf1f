# Messages that a later version can extend

## The problem

Both upgrades so far stopped every node. A decoder refused any byte or kind that it did not know, so one new field meant new ALPN names.
Before that, new values had been hidden in old fields, which took code for old versions and has since been deleted.

## Options

Only the last was built. The costs of the others are counted from their layouts.

| option | verdict |
| --- | --- |
| Protobuf for agreement and gossip | A tag for each field, on a status of some 70 numbers, and generated types beside the machines' own. It has no canonical form to sign |
| A version for each connection, agreed in the handshake | Every sender must keep the encoder of each old version |
| Ignore whatever follows the last known field | Free, but a payload or a piece follows the fields, and a message cut short would pass for an old one |
| **A size before the fields; extra ones are skipped, missing ones are zero** | One byte a message, two from 128 bytes on, and one more for each nested run. It is `codec.AppendFields` and `Reader.Fields` |

## What is signed

A relay decodes a tick or a piece and encodes it again. An old one would drop new fields, and a new one would add zeros to an old core's.
Either breaks the signature, and the next node then shuns an honest neighbor. My first idea was a canonical form without trailing zeros. That
fails for a text that ends in zeros, and the old relay must still keep what it cannot read. So ticks and heads have one opaque field, `Additions`, which travels as it came.

## What is decided

A motion of an unknown kind was refused as malformed, while a later core would grant it: the cores' facts would have parted without a sound.
Now the core stops. Only an unknown kind or field does that. Stopping at any motion that fails to decode would let one bad motion stop all cores for good.

Stopping alone is no rolling upgrade, since the first new core could stop the other six. The version that adds a kind must wait until all cores say that they
know it. That needs nothing of this version: its statuses lack the field, which reads as "no".

## Checks

`TestNodesSkipTheFieldsAndKindsOfALaterVersion` opens the TLS between three cores and three receivers, and extends every frame. It fails when
any one of these is taken out: the skipping in transport, in agreement or in gossip, that of extra fields, and the passing on of a head's additions.
