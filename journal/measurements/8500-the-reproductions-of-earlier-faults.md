# The reproductions of earlier faults, run whole

Independent tests of earlier releases left 305 scripts, each of which shows one fault from outside, on real processes. They were written for
the interfaces of v0.5.0, are not in the repository, and had never been run whole since. They ran against 245829af, eight at once on eight processors
of a saturated machine, whose hypervisor withheld up to half of the time.

**They found no loss, and no wrong answer that is not a known issue. They found one pause of commits, which v0.5.0 has too.**
Most ran once, and some depend on a race, so a pass proves little by itself.

| outcome | scripts |
|---|---|
| Passed unchanged | 245 |
| Passed unchanged once `nft` was installed | 13 |
| Passed once ported to an interface that was changed on purpose | 33 |
| Failed or gave no verdict on the full machine, and passed when run again | 7 |
| A known issue | 2 |
| A new fault | 1 |
| Not run | 4 |

## The new fault

`random_tuning_stops_two_of_three_cores` forces random tuning on three cores for a second, and then kills one for 4 s, 16 times in each of three labs.
It allows a pause of 3.5 s.

| program | the longest pause in each lab, ms |
|---|---|
| this | 1,108, 4,407, 512 |
| this | 4,950, 4,788, 2,519 |
| this, printing why it waits | 3,240, 2,293, 2,619 |
| v0.5.0, beside that run | 2,444, 2,926, 3,769 |

The first guess was the load: that the core which had just returned was not up yet. The logs showed it level, and both survivors agreeing within about 0.3 s
that the leader was silent. They then waited in `complaintsStand`, because a comeback was under way: on a busy host, loopback passes for a long link.
That wait is the allowance, which doubles with each failed ballot, up to 4 s. The count of those has no bound, was seen at 191, and comes down by one in each allowance.
So 191 last for over 12 minutes. The printing run showed this for pauses of about 2 s, which ended with the comeback. Those of over 4 s fit it, but were not traced.

`TestADeadLeaderIsReplacedInTimeAMinuteAfterManyFailedBallots` shows it in virtual time: 4.02 s after 30 failed ballots and a calm minute, and under 0.5 s without them. [8001](../bugs/consensus/8001-failed-ballots-were-counted-without-a-bound.md) tried a bound on the count.
A bound of 8 on the count made that test pass, but would not help right after the failures. For that, a silent leader should get only the undoubled allowance.
Neither is made yet: both change the timers of elections, and have not been through the simulations. It is a
[known issue](../../docs/known-issues.md#after-many-failed-ballots-a-dead-leader-can-stay-in-place-for-4-s).

## The others that did not pass as they were

| script | why | what shows the promise |
|---|---|---|
| `await_takes_two_workers_for_one` | Known: "`await` can take two workers without ids for one" | `TestAwaitMissesAWorkerThatDiesInItsFirstPageUnderAnothersInstance`, marked |
| `renewal_extends_a_copied_file` | Known: "`renew` also extends a stolen copy of a file" | `TestARenewalExtendsNoCopyOfAFile`, marked |
| `client_id_reused_after_format`, `core_that_missed_the_restore_serves`, `founding_never_ends`, `firewall_forgets_one_flow`, `missed_restore_serves_undone`, `ready_core_backs_up_a_hole`, `restore_after_blackout_undoes_all`, `restore_tells_readers_to_undo_everything`, `second_restore_undoes_all`, `surviving_disk_is_older_than_the_backup`, `survivor_backup_drops_acknowledged`, `token_repeats_after_restore`, `trim_during_backup_hides_new_commands`, `watch_on_hung_node` | Only `found` begins a history | Each passes with `found`. The race of `founding_never_ends` no longer exists |
| `archive_read_undoes_all_after_a_cut_block`, `archive_subscribe_delivers_undone_commands`, `archive_subscribe_ignores_keys`, `archive_subscribe_repeats_what_a_snapshot_has` | `trim` exits 3 until the writer has run | Each passes with that run |
| `depot_that_reaches_only_relays_is_silent`, `expect_drops_the_129th_name`, `hold_and_publish_break_await` | `await` counts depots that have never run the name | Each passes with `--declared` |
| `await_never_recounts_embedded_workers`, `guests_break_await_at_the_standby` | Several workers at a depot need ids | Each passes with them |
| `keyed_store_is_stranded_by_a_trim` | Such a store needs `Advance` | Passes with it |
| `lease_token_as_string` | Its request has no key, and so is [an ordinary command](../../docs/state.md#requests), as in v0.5.0 | Passes with the key |
| `await_forgets_worker_that_was_busy`, `json_read_hides_cut_off_receiver`, `node_example_from_zero`, `node_example_never_fails_over`, `python_dispatcher_skips_new_orders`, `python_example_breaks_its_await`, `python_reader_on_a_thin_line` | The examples were rewritten | Each passes with the examples of v0.5.0 against this program. That says nothing of the new examples |
| `example_client_waits_at_a_hung_node` | The same. The example of v0.5.0 still waits 5 s | The new one, through its receiver, waited 0.4 s at most. `TestAHungCoreCostsHalfASecondAtMost` |
| `keyed_workers_stall_their_receiver`, `many_clients_defeat_retention`, `many_readers_at_one_receiver`, `slow_neighbor_keeps_core_catching_up` | No verdict: the load was too slow, or the cluster did not get going | Each passed at its second run, the first three alone |
| `core_votes_before_it_has_the_snapshot` | No verdict: a fetch over proxies took over 70 s | Passed twice, with about 65 s and under 50 s. v0.5.0 took 40 to 50 s |
| `depots_share_a_private_address` | Beside other scripts, all 32 depots were late twice, by 23 and 14 s | Alone, none was. With v0.5.0 alone, 12 were |
| `cubic_leaves_a_region_late` | It needs `found`, and its link is a process that needs a processor. The worst wait was 57 and 16 s beside other scripts, and 2.8 s alone with 32% stolen, which all fail | With 7% stolen it passed, at 0.6 s. v0.5.0 took 5.6 s with 34% stolen, and 0.8 s with 4% |
| `going_back_from_a_minority_loses_commands`, `going_back_loses_commands_from_before_the_upgrade`, `second_upgrade_stops_every_core`, `vouch_takes_the_upgrade_backup` | Not run: they upgrade from, or go back to, programs before v0.5.0 | Nothing. Those paths are no longer supported |

Ten of the scripts that passed format or restore cores, and might have passed only because nothing was founded. All ten passed again with `found`.

The 13 that needed `nft` were `application_cannot_submit_through_its_receiver`, `deaf_leader_stops_time`, `depot_behind_a_proxy_gets_nothing`, `depot_changes_its_address`,
`depot_keeps_dialing_private_addresses`, `depot_reaches_cores_by_a_forwarder`, `depot_restarts_while_cut_off`, `depots_beyond_the_links_are_late`, `depots_return_slowly_through_a_relay`,
`proof_hangs_a_caught_up_reader`, `second_disk_overrules_acknowledged_commands`, `stale_core_shortens_a_dead_cores_retention` and `waiter_whose_machine_dies_gets_the_lease`.

Later changes touched archives, snapshots and `submit`. So 87 scripts about those, restores and trims ran again against e5af78f8, ported as above, and `--replace` for the writer that makes a trim. All passed.
