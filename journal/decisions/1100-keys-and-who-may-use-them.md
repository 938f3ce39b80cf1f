# Keys, and who may use them

An east depot's credentials closed a west depot, and nothing could tell or stop it. Format 5 had room for a key and a sender, but no client could set a key.

**A key is UTF-8, not bytes.** In JSON, Protobuf's bytes are base64, and `west/123` happens to be valid base64. A user of curl would have submitted under six other bytes with no error. So `tail --json` lost its `key_base64`.

**The limit is in the certificate,** as the right to publish is. A fact in the log would narrow a name at once, but needs a motion and its rules after a restore. The price: an earlier file keeps its keys until it is revoked, and `issue` says so.

**Both ends check.** A core's refusal alone would leave a hole in a pipeline's numbers, with later commands already on their way. So the Go client checks its own file first, and a refused command takes no number.
It then gets `FORBIDDEN` only after a renewal. If the file allows the key, it connects again. If not, it ends, since an earlier attempt may have been committed.

**A command without a key is outside every limit.** Otherwise a limit would mean nothing to applications that do not look at keys.

**Leases.** [900](0900-format-5.md) reserved keys that begin with a zero byte. No program's argument can hold one, so neither `--allow` nor `--key` could have named them. The key is `tidewater/lease/NAME`.
The table checks that key and name agree, so a limit can cover some leases. The lease service submits with its own file, and would have lent that to any caller: it now checks the caller's limit.
A command without a sender is from formats 1 to 4, and is judged by its bytes as before. Judging new commands without a key that way too would have kept hand-written requests working,
but an application's own JSON would then still have passed for a request.

**In the audit,** a key and a sender are folded into a command's content, so the checks of one order, of nothing invented and of refusals cover them with no new rule.
