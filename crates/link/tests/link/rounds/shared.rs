//! The tests of modems that suit both engines.

use crate::duty;
use crate::modems::*;

macro_rules! also_on_rounds {
    ($($module:ident::$test:ident,)*) => {$(
        #[test]
        fn $test() {
            crate::mesh::on_rounds($module::$test);
        }
    )*};
}

also_on_rounds! {
    budget::sensors_that_cannot_hear_each_other_and_speak_together_are_all_heard,
    bursts::senders_that_cannot_hear_one_another_take_fair_turns_at_nearly_that_rate,
    bursts::a_carrier_takes_a_backlog_though_it_has_one_for_a_sensor_that_it_has_left,
    hubs::urgent_backlogs_under_three_hubs_do_not_drown_one_another,
    load::a_valley_that_starts_together_is_soon_joined_and_then_falls_quiet,
    load::a_crowd_of_200_meets_its_post_whether_or_not_they_hear_one_another,
    load::an_urgent_flood_does_not_starve_the_normal_lane,
    load::a_backlog_that_was_declined_is_not_forgotten,
    meddling::meddling_with_handshakes_and_bursts_spoils_no_record_and_leaves_no_trace,
    meetings::every_record_arrives_through_loss_and_delay_in_both_directions,
    meetings::an_idle_meeting_lasts_through_loss_and_ends_when_the_peer_has_gone,
    meetings::a_peer_that_restarts_is_met_again,
    meetings::a_link_that_works_one_way_is_never_used_and_is_reported,
    meetings::a_modem_that_has_gone_deaf_does_not_claim_to_hear_the_neighbour_that_it_calls,
    meetings::a_poor_link_costs_more,
    meetings::two_trucks_meet_on_their_ip_radios_when_they_can_and_else_on_their_modems,
    meetings::a_meeting_that_is_closed_ends_at_both_ends,
    meetings::of_two_offers_that_cross_one_stands,
    meetings::a_post_can_call_a_node_that_is_receiving_an_urgent_backlog,
    meetings::a_sensor_whose_calls_to_one_post_fail_soon_calls_another,
    outside::another_networks_packets_hold_nothing_up,
    outside::a_modem_that_drops_long_frames_is_given_short_ones_until_it_takes_them_again,
    rations::a_backlog_that_is_short_of_airtime_is_never_forgotten,
    rations::polls_of_such_a_backlog_do_not_hold_back_the_answers_to_it,
    rations::tries_of_a_silent_peer_leave_the_savings_alone,
    security::replayed_and_reflected_datagrams_do_nothing,
    security::a_replay_neither_keeps_a_departed_peer_nor_brings_it_back,
    security::damaged_datagrams_and_noise_do_nothing,
    security::records_and_certificates_are_not_readable_on_air,
    security::a_modem_of_another_fleet_is_reported_and_never_met,
    security::a_banned_node_is_dropped_and_refused_but_its_replacement_is_not,
    duty::a_backlog_after_a_quiet_spell_uses_most_of_the_duty_cycle_and_no_more,
    duty::what_a_driver_adds_to_short_frames_is_paid_for,
    duty::restarts_renew_nothing,
    duty::a_crash_loop_that_hands_on_its_savings_spends_them_only_once,
    duty::savings_and_a_repeated_first_start_stay_within_the_allowance,
    duty::at_one_percent_a_radio_saves_up_for_ten_full_frames,
    duty::a_backlog_leaves_airtime_for_a_burst_of_urgent_records,
    duty::a_modem_that_starts_with_a_backlog_gives_it_nearly_all_that_it_earns_and_still_passes_urgent_records,
    duty::a_short_urgent_record_waits_only_for_its_own_airtime,
    duty::a_modem_whose_replies_take_all_that_it_earns_still_moves_its_own_backlog,
    duty::long_urgent_records_both_ways_go_in_long_frames,
}
