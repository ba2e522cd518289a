//! Cases in which the fault search once found a bug. Each is a script, named after the seed that it came from.
//!
//! `embermesh sim --replay crates/lab/tests/promises/cases/231.jsonl` shows one.

use embermesh_lab::explore::Case;
use embermesh_node::Tuning;

/// A case is played with several seeds for the air and the nodes, since a bug may show in only some timings.
#[derive(Clone, Copy)]
enum Timings {
    /// For a whole case, as it was drawn. A long or heavy one is played once.
    Few,
    Many,
    /// For a bug that takes a run of bad luck.
    Hundreds,
}

fn passes(name: u64, timings: Timings) {
    let script = std::fs::read_to_string(format!("tests/promises/cases/{name}.jsonl")).unwrap();
    let mut case = Case::from_script(&script, Tuning::default()).unwrap();
    let bytes: u64 = case.workload.traffic.iter().map(|row| row.count * row.bytes).sum();
    let count = match timings {
        Timings::Few if case.workload.duration_s > 1000.0 || bytes > 50_000 => 1,
        Timings::Few => 3,
        Timings::Many => 20,
        Timings::Hundreds => 200,
    };
    for timing in 0..count {
        assert_eq!(case.symptoms(), [], "case {name}, timing {timing}");
        case.workload.seed += 1;
    }
}

macro_rules! cases {
    ($timings:expr, $($test:ident: $names:expr,)*) => {$(
        #[test]
        fn $test() {
            $names.into_iter().for_each(|name| passes(name, $timings));
        }
    )*};
}

cases! {
    Timings::Many,
    a_source_whose_readings_expire_unsent_still_sees_that_its_neighbour_has_gone: [5_000_000_420],
    frames_and_calls_that_come_seconds_late_do_not_hold_up_second_copies: [5_020_000_797],
    sleepers_stay_awake_while_a_groups_file_is_cast: [10_031_000_055],
    a_group_with_a_post_in_it_is_accepted_once_a_devices_key_has_come: [7_000_000_195],
    an_alert_that_a_later_one_passes_unserved_is_reported_expired: [11_000_702_073],
    so_is_one_that_ends_while_it_is_marked_to_pass_the_backlog: [8_000_702_073],
    a_relay_that_is_receiving_tasks_is_found_by_a_source_that_needs_a_mirror: [5_000_001_186],
    calls_to_a_lossy_post_do_not_keep_readings_from_a_second_disk: [5_000_020_230],
    a_lossy_peer_does_not_hold_up_a_modems_other_peers: [1172],
    a_meeting_that_only_one_end_has_given_up_is_ended_at_the_other: [5_000_101_191],
    a_handshake_on_a_modem_lapses_when_the_two_meet_on_an_ip_radio: [5_000_020_270],
    late_replies_do_not_use_up_a_small_duty_cycle: [5_000_020_454],
    a_first_start_on_the_slowest_radio_can_afford_a_meeting_and_a_task: [5_000_020_525, 5_000_020_526],
    a_first_start_at_one_percent_can_afford_the_copies_of_a_few_messages: [5_000_101_592, 5_000_300_194, 5_000_401_160],
    a_restarted_source_is_not_left_waiting_for_the_answers_to_its_offers: [5_033_000_703],
    a_neighbour_that_is_short_of_airtime_still_invites_an_only_copy: [8_000_050_616],
    an_only_copy_finds_a_neighbour_that_passes_between_two_beacons: [8_000_044_968, 5_271_000_394],
    tries_of_a_neighbour_that_has_left_do_not_take_the_airtime_for_a_copy: [5_271_002_042],
    a_radio_at_one_percent_spends_all_its_savings_on_an_only_copy: [40, 80],
    a_source_or_neighbour_that_is_killed_keeps_the_airtime_for_a_copy: [54, 55],
    an_only_copy_seeks_a_neighbour_on_a_modem_with_no_duty_cycle: [12_100_000_330, 12_100_000_046],
    a_mesh_at_one_percent_beside_a_metered_radio_drains_within_100_minutes: [10_900_001_066],
    a_handshake_waits_for_a_peer_that_must_earn_its_next_frame: [56],
    a_mirror_that_burns_on_a_modem_is_replaced_within_two_minutes: [1],
    a_file_gets_its_second_disk_over_a_slow_modem_with_heavy_loss: [5_000_102_142],
    two_clocks_that_step_back_alike_revive_nothing_on_an_old_disk: [72_334_625],
    a_start_whose_first_commit_fails_gives_no_booking: [170_000_024],
    a_backlog_beyond_a_flows_share_of_the_only_neighbour_is_mirrored: [868_012_965],
    spares_of_doubts_are_not_offered_for_ever: [850_000_394],
    a_batch_crosses_a_slow_link_with_heavy_loss_before_its_source_burns: [860_000_279],
    the_first_readings_of_an_overload_outlive_their_source: [863_013_487],
    a_full_relay_takes_the_rest_of_a_file_whose_start_is_in_the_next_ones_memory: [863_001_006],
    cancelling_again_for_a_device_that_is_gone_stores_nothing_more: [863_001_355],
    a_mirror_that_asks_for_pieces_and_never_signals_is_passed_over: [11],
    spares_of_a_large_task_do_not_keep_a_small_neighbour_from_mirroring_it: [860_000_929],
    a_source_that_has_lost_its_disk_mirrors_what_its_destination_has_in_doubt: [4_000_701_199],
    a_large_task_overtakes_doubts_whole_through_a_full_relay: [860_015_889],
    a_task_that_is_refused_does_not_keep_its_predecessor_from_being_offered: [860_002_286],
    an_issuer_that_relays_a_stale_copy_says_that_its_task_is_over: [860_000_569],
    a_task_in_doubt_that_finds_no_room_is_named: [855_003_731],
    relays_are_not_suspected_for_doubts_that_wait_behind_refused_ones: [70_242_298],
    two_bad_bytes_in_a_small_store_do_not_count_as_a_lost_disk: [3_002_001_309],
    a_retry_waits_for_a_task_of_its_own_flow_that_its_issuer_has_lost: [120_016_314],
    a_failed_sync_leaves_no_doubt_about_the_page_that_it_held_back: [120_020_867],
    a_copy_that_comes_back_to_the_start_that_ended_it_is_not_reported_again: [853_003_687],
    a_restore_counts_as_time_off_though_the_first_start_on_it_was_too_brief_to_tell: [961_009_847],
    a_holder_asks_about_what_it_has_handed_back_to_the_one_before_it: [72_169_679],
    a_retry_on_a_wrong_clock_is_dated_again_once_that_is_put_right: [74_041_918, 74_054_960],
    a_jump_that_is_taken_back_after_a_restart_is_no_time_off: [71_608_083, 960_002_784],
    a_crash_while_a_stale_task_holds_up_a_page_leaves_no_doubt: [71_459_489],
    overdue_is_raised_after_a_restore_and_a_crash: [140_011_842],
    a_copy_of_a_new_disk_is_known_for_old_after_another_loss: [70_263_041],
    a_retry_after_a_receipt_and_a_restart_is_not_overdue: [70_063_465],
    a_restart_on_a_wrong_clock_does_not_forget_the_time_since_a_loss: [70_077_567],
    a_retry_that_nothing_has_passed_runs_after_a_wipe_and_lone_reboots: [40_403_286, 60_004_415, 71_003_004],
    a_task_that_lost_its_entry_in_a_crash_is_served_as_skipped: [50_023_401, 1_039_402_180],
    a_task_that_was_served_is_not_skipped_before_its_end: [1_070_088_106],
    a_settled_task_that_a_mirror_brings_back_is_not_listed: [70_028_211],
    a_crash_just_after_a_page_leaves_in_doubt_only_what_could_be_in_it: [70_056_207, 70_178_091, 72_108_221, 1_072_171_591],
    a_cancelled_task_is_cleared_of_a_doubt_that_came_of_a_guessed_age: [70_080_540],
    new_readings_that_were_refused_with_old_ones_in_doubt_are_offered_again: [70_000_591],
    a_reading_from_just_after_a_loss_is_cleared_of_doubt_by_its_source: [71_039_224],
    an_acknowledgement_is_synced_before_its_reply: [32_300_522, 32_300_634],
    an_old_disk_warns_of_nothing_whose_final_report_has_come_back: [33_418_124, 33_220_168],
    a_task_from_after_a_rollback_outlives_a_crash_before_the_first_read: [35_415_324],
    part_of_a_page_shows_a_disk_from_before_that_page: [36_300_860, 37_208_558],
    a_booking_is_not_dated_by_a_clock_that_has_jumped: [36_409_237],
    a_new_disk_is_not_taken_for_an_old_one_after_a_crash_before_the_first_read: [37_200_879, 38_323_252, 38_425_558],
    a_late_hello_does_not_make_a_lost_disk_look_older: [50_012_514],
    what_an_old_disk_accepts_before_a_crash_is_overdue_in_its_turn: [70_069_603],
    time_off_that_one_clock_counts_ends_no_task: [71_302_269],
    a_reading_is_not_served_again_long_after_its_end: [71_223_288],
    time_off_is_not_counted_twice: [33_220_372],
    a_small_task_may_use_the_room_that_large_ones_leave: [3_624_017],
    arrivals_in_doubt_do_not_take_the_room_that_a_refused_task_waits_for: [2_428_092],
    readings_pass_a_small_full_relay_many_at_a_time: [777_204, 5_258_060],
    a_notice_is_not_replaced_by_one_that_tells_less_on_its_way_to_a_mirror: [8_806_281],
}

cases! {
    Timings::Few,
    tasks_on_a_slow_modem_beside_a_deaf_radio_all_end_within_two_hours: [10_500_100_534],
    a_mesh_of_modems_settles_in_the_end: [5_000_020_205],
    lookups_leave_most_of_a_small_duty_cycle_to_messages: [5_000_500_249],
    a_retry_is_dated_by_its_last_refusal: [853_004_825, 860_010_198],
    a_booking_is_dated_by_the_earlier_of_two_readings_of_the_clock: [860_002_531],
    an_old_disk_that_has_met_nobody_believes_a_long_gap: [72_066_961],
    a_question_crosses_a_healed_path_of_two_hops: [71_656_933],
    a_hello_from_before_this_end_was_up_does_not_shorten_the_time_off: [71_678_259],
    a_source_full_of_doubt_keeps_a_slow_reader_busy: [70_264_862],
    a_full_source_may_still_be_accepting_in_the_last_minute: [60_001_624],
    the_first_finds_of_the_search_stay_mended: [244, 303, 7771, 83_079],
    a_task_from_after_a_loss_is_not_given_up_with_the_older_ones_that_it_is_listed_with: [410_137, 530_326, 500_111_782],
    a_task_is_cleared_of_a_doubt_that_came_of_a_guessed_age: [107_106, 500_000_108, 500_000_723],
    a_relay_that_drops_a_cancelled_task_still_passes_its_notice_on: [425_898, 524_512],
    a_short_task_is_not_waited_for_as_long_as_its_neighbours: [231],
    a_cancelled_message_is_overdue_at_its_deadline: [3767],
    guessed_ages_do_not_put_new_messages_in_doubt: [1504, 6424, 7333],
    messages_in_doubt_do_not_fill_their_destination: [1643, 8544],
    later_tasks_leave_room_for_their_predecessor: [5023, 9777],
    a_mirror_hears_of_what_was_settled_while_its_run_was_on_air: [7296],
    a_search_is_answered_for_each_seeker: [4980, 2080],
    a_meeting_does_not_stay_half_open: [7116],
    a_wrong_guess_at_one_restart_does_not_shorten_the_next_gap: [6441],
    a_clock_that_jumps_and_returns_does_not_raise_overdue_early: [7496],
    a_late_hello_is_not_taken_for_a_wrong_clock: [13292, 69090],
    a_message_that_was_turned_away_is_taken_once_it_fits: [5724, 2238],
    a_mirror_does_not_choke_the_path_that_it_is_on: [890, 8892, 12354, 13784, 15892, 17807],
    a_relay_full_of_later_tasks_passes_on_their_predecessor: [5965, 12321, 13437],
    reports_written_since_a_rollback_do_not_hide_it: [29373],
    a_run_that_overtakes_the_hello_is_not_put_in_doubt: [30432],
    messages_in_doubt_do_not_stop_their_source_from_relaying: [30196],
    a_guess_allows_for_a_jump_before_the_restart: [60835],
    a_mirror_keeps_what_it_asked_for: [2761],
    waits_after_refusals_grow: [8741],
    unanswered_questions_slow_down: [18648],
    a_clock_that_had_jumped_back_still_measures_a_restart: [36865],
    a_clock_that_is_behind_does_not_make_a_stale_task_fresh: [95956, 125_872],
    a_task_whose_receipt_has_come_is_not_called_skipped: [29369, 66636],
    overdue_waits_for_the_likelier_reading_of_a_clock_that_jumped: [48048, 68476],
    no_task_passes_one_that_is_in_doubt: [83788, 30272],
    a_full_node_can_still_list_a_task_as_in_doubt: [72147],
    a_full_relay_does_not_ask_for_what_it_will_refuse: [71124],
    a_relay_finds_room_for_the_end_of_a_message_that_it_must_hold_whole: [4343, 33929, 59743, 70942, 108_677, 78080, 89132],
    readings_that_were_turned_away_are_not_tried_again_and_again: [94135],
    a_cancelled_task_that_comes_back_in_doubt_does_not_run: [1_000_031_203, 1_000_031_863, 1_000_033_908],
    a_task_that_is_shown_expired_does_not_run_from_two_old_disks: [1_002_041_293],
    a_restart_on_a_wrong_clock_leaves_no_needless_doubt: [615_405, 809_995, 931_608, 2_046_853, 4_009_157],
    a_task_that_clocks_cannot_place_does_not_wait: [2_147_746],
    a_task_that_its_issuer_has_lost_does_not_run_from_doubt: [1_000_080_310, 1_000_235_893, 1_000_295_506, 1_001_059_126],
    a_retry_does_not_run_again_when_both_ends_have_lost_their_disks: [1_000_030_521, 1_000_246_282, 1_060_998],
    half_a_reading_is_not_demanded: [72186],
    a_link_carries_both_ways_after_a_pause: [1_000_025_479, 1_000_012_169],
    a_retry_whose_key_was_lost_with_the_disk_is_not_delivered_again: [26759, 47324, 69819, 76045, 80901],
    a_large_message_passes_through_a_store_that_cannot_hold_it: [3265, 9395, 19011, 25458, 52610, 69705, 81560],
    a_source_full_of_doubt_still_sends: [6404, 7800, 13467, 31928, 53908, 80938],
    a_meeting_that_moves_to_a_slower_radio_does_not_stall: [1_000_072_945],
    a_long_lossy_path_keeps_up_through_small_stores: [22767, 127_469, 247_519, 314_889],
    one_request_for_credit_does_not_flood_a_long_link: [200_098],
    a_gap_that_was_confirmed_in_a_sum_does_not_make_a_new_task_look_old: [292_604],
    a_copy_whose_age_is_a_useless_guess_is_replaced: [255_107, 312_639],
    time_that_ran_before_a_restart_keeps_a_new_message_from_doubt: [231_595, 449_752],
    two_wild_clocks_raise_no_overdue: [330_595, 645_146],
    a_task_from_a_later_start_needs_no_clock_to_show_it: [636_943, 709_907, 1_000_014_599],
    a_destination_full_of_doubt_is_not_sent_the_same_pieces_for_ever: [361_488, 411_198, 458_545],
    a_mirror_does_not_ask_for_a_piece_that_only_the_mean_makes_fit: [418_870],
    later_tasks_do_not_fill_a_relay_ahead_of_an_earlier_one: [525_951, 787_576],
    a_file_is_not_sent_twice_over_a_slow_path_that_breaks: [333_549],
    a_full_node_can_still_hear_how_its_messages_ended: [794_683],
    a_relay_does_not_ask_for_more_while_what_it_has_is_refused: [446_217, 529_575, 713_354],
    a_retry_is_known_though_the_clock_reads_earlier_than_its_task: [1_000_036_897],
    a_retry_is_known_though_the_clock_had_jumped_before_its_task_ran: [1_009_055_824],
    a_relay_lets_go_of_a_file_that_arrived_by_another_way: [29641],
    a_source_searches_for_the_receipt_of_a_file_that_has_landed: [933_106],
    a_clock_that_returns_from_a_shared_error_deletes_nothing: [870_533, 1_000_866_004],
    clocks_that_jump_alike_after_a_restart_are_not_believed: [2_039_862, 7_052_793, 7_060_875],
    a_clock_that_goes_back_before_a_rollback_makes_no_reading_late: [3_016_541],
    a_search_reaches_a_hub_from_an_island_with_two_radios: [878_498],
    a_mirror_reads_the_notice_that_it_passes_on: [451_122],
    keys_leave_room_for_a_trickle: [359_571],
    keys_alone_do_not_shut_out_a_file: [1_036_317],
    a_relay_full_of_a_later_starts_tasks_passes_on_their_predecessor: [1_048_389],
    readings_reach_a_node_whose_own_tasks_leave_no_room_for_one: [1_039_978],
    marks_leave_a_full_node_room_to_deliver: [1_092_058],
    keys_leave_a_source_full_of_stuck_tasks_room_for_readings: [883_421],
    a_file_passes_a_relay_that_is_full_of_doubt: [2_052_459],
    a_destination_full_of_doubt_does_not_set_the_relays_resending: [2_055_798],
    stuck_tasks_leave_room_for_a_trickle: [2_176_550, 8_125_757],
    a_full_source_searches_for_the_device_that_it_refuses_a_message_for: [6_700_301],
    readings_pass_a_relay_whose_own_trickle_is_stuck: [6_881_997],
    new_readings_overtake_those_that_a_destination_has_no_room_to_doubt: [
        3_166_342, 3_451_937, 3_917_744, 3_942_406, 5_033_127, 6_756_420, 6_879_625
    ],
    a_burst_in_doubt_does_not_fill_its_destination_before_it_is_listed: [3_389_975],
    tasks_that_wait_for_their_turn_do_not_shut_out_readings: [3_624_017],
    a_gap_on_a_small_relay_is_filled_many_pieces_at_a_time: [550_450],
    a_stale_doubt_does_not_turn_back_what_its_destination_has_asked_for_again: [7_147_620],
    a_source_is_not_asked_to_hold_more_than_its_store_can: [109_698, 426_701, 683_158, 2_186_102, 5_673_388, 6_530_386, 8_428_907],
    a_flow_that_waited_for_a_neighbour_that_left_finds_another_mirror: [9_097_719],
    a_mirror_whose_link_carries_no_answer_is_passed_over: [8_984_859],
    a_retry_from_soon_after_a_loss_is_not_in_doubt: [73_045_866, 72_085_593],
    a_retry_on_a_clock_that_is_ahead_is_cleared_of_doubt: [71_419_912, 74_015_341],
    a_task_that_may_be_stale_is_not_counted_as_behind_a_gap: [450_000_055],
    a_task_is_cleared_of_doubt_over_a_slow_and_lossy_link: [71_697_686],
    summaries_leave_a_relay_airtime_for_its_reading: [5_000_400_683],
    a_groups_file_arrives_at_a_duty_cycle_of_one_percent: [7_500_002_410, 7_500_002_411],
    a_late_answer_does_not_let_a_wrong_clock_decide_between_edits: [9_000_040_812, 9_000_040_917],
    a_post_is_not_passed_over_for_an_ask_that_never_left: [9_000_041_057],
    large_layers_cross_a_row_of_small_stores_in_time: [10_000_000_111, 9_000_042_531],
    a_pattern_is_not_used_where_it_is_longer_than_a_last_piece: [6_000_001_363],
    a_packed_piece_that_was_asked_for_is_not_refused_for_its_pattern: [6_000_101_067],
    a_mirror_gets_its_notice_though_an_announcement_made_the_source_start_afresh: [11_000_102_150],
}

#[test]
fn the_search_sees_a_late_second_copy_though_nothing_burns() {
    let symptoms = |duty_cycle: f64| {
        let script = std::fs::read_to_string("tests/promises/cases/tight/file-for-a-neighbour.jsonl").unwrap();
        let mut case = Case::from_script(&script, Tuning::default()).unwrap();
        case.workload.radios[0].duty_cycle = duty_cycle;
        Vec::from_iter(case.symptoms().into_iter().map(|symptom| symptom.name))
    };
    assert_eq!(symptoms(1.0), [""; 0]);
    // The file needs 7 s of air, and a first start at 1% has under 3.
    assert_eq!(symptoms(0.01), ["second copy late"]);
}

#[test]
fn a_parent_does_not_rest_between_missed_turns_while_a_file_is_on_one_disk() {
    passes(5_000_102_142, Timings::Hundreds);
}

/// The relay needs nearly all of its airtime, so about one timing in eight still ends with a file on its way.
#[test]
fn beacons_and_reveilles_leave_a_relay_at_one_percent_the_airtime_for_four_small_files() {
    let script = std::fs::read_to_string("tests/promises/cases/tight/10023100162.jsonl").unwrap();
    let mut case = Case::from_script(&script, Tuning::default()).unwrap();
    let mut unfinished = 0;
    for _ in 0..40 {
        unfinished += usize::from(!case.symptoms().is_empty());
        case.workload.seed += 1;
    }
    assert!(unfinished <= 13, "{unfinished} timings of 40");
}
