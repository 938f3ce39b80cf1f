# Facts in the log

Snapshots, trims and revocations each had a protocol of their own beside the log, and each was wrong in its own way: a trim
raced a first snapshot, two states were acknowledged at one index, a restore forgot revocations, a replaced core served what
had been trimmed. None of those protocols ran in the simulator. All four are the same want: something the cores agree on that is no command.

## What was weighed

None of the alternatives was built; each fails on a case that the sequencer already has.

| option | why not |
| --- | --- |
| Commands of a reserved client | They take indexes and reach applications, and a trim removes them |
| A field of the slot's value | Only the leader can set one, so it needs a way there and back. A core that fetches blocks never sees values |
| A verdict among the outcomes, as for commands | A core that leaps to a checkpoint gets no outcomes |
| A second log | A trim must be ordered against the commands, and a backup must cut both at one point |

So a motion goes the way of a request to register: an entry of client 0 in a batch, kept at the end of its block, with the result in the client table.

## Choices

- **Judged at the end of the block.** A core that has applied half a block's batches and then installs the block would otherwise
  have to know which motions it has seen. It costs the wait for the seal.
- **The verdict is state.** The last 256 are kept by id. A motion says how many its core had seen, so a repeat is either among
  those or is dropped for its age. That makes every kind exactly-once without being idempotent. A withdrawal, repeated after the right
  state was published at the same index, would not be. A core has at most 16 open, so seven stay within the window.
- **JSON.** A new kind is one type and one line. The state is copied through its encoding before each motion, so a core that runs on
  cannot hold what a checkpoint would lose. Revocations are too many for that, and are replaced instead. A test pins the stored forms.
- **A core acts on facts only once its own log has them.** Otherwise it could trim, or remove a file, for a snapshot that its backup does not name.

A core that does not know a kind refuses it where others grant it. A new kind therefore needs a new version of the cores' protocol.
