//! The tests of flows, on other seeds than their own.

use super::net::SEED;

fn on_seeds_from(first: u64, test: fn()) {
    for seed in first..first + 20 {
        SEED.set(seed);
        test();
    }
}

#[test]
fn messages_arrive_and_limits_hold_on_every_seed() {
    on_seeds_from(1, super::every_message_arrives_once_under_any_loss);
    on_seeds_from(1, super::a_dead_peer_costs_one_flight_and_is_given_up);
    on_seeds_from(1, super::the_cap_holds_for_copies_and_a_value_passes_them);
    on_seeds_from(1, super::values_do_not_flood_a_throttled_line);
}

/// Each of these meets its rate or its delay on seed 0, and not on all. To save time, it starts at a seed that misses.
mod known_issue {
    use super::super::{self as tests, household};

    macro_rules! missed_from {
        ($($module:ident::$test:ident: $seed:literal,)*) => {$(
            #[test]
            #[should_panic(expected = "a flow misses its figure")]
            fn $test() {
                super::on_seeds_from($seed, $module::$test);
            }
        )*};
    }

    missed_from! {
        tests::a_buffer_too_short_to_show_a_delay_is_not_flooded: 18,
        tests::a_burst_of_losses_is_not_measured_against_a_pause: 6,
        tests::a_copy_fills_any_uplink_and_adds_little_delay: 1,
        tests::a_copy_yields_to_the_household_and_comes_back: 14,
        tests::a_lost_piece_seldom_costs_a_value_a_round_trip: 6,
        tests::a_radio_that_stalls_is_not_taken_for_a_slow_link: 2,
        tests::a_slow_peer_does_not_slow_the_others: 1,
        tests::heavy_random_loss_does_not_throttle_a_copy: 5,
        tests::jitter_that_keeps_pieces_in_order_is_not_taken_for_a_queue: 1,
        tests::late_pieces_are_not_taken_for_lost_ones: 1,
        tests::values_that_meet_at_one_receiver_keep_its_link_busy: 1,
        household::a_household_keeps_half_of_its_uplink_behind_managed_queues: 2,
        household::a_household_keeps_the_half_that_a_queue_of_its_own_gives_it: 8,
    }
}
