//! Thresholds low enough for a small ring under a light load to cross them.

use std::time::Duration;

use ringkeep_core::Tuning;

use crate::pick;

/// Each group of values is real in about half of the seeds. With `is_strict`, no request may fail, so the caps past
/// which a node sheds load stay real.
pub(crate) fn draw(rng: &mut fastrand::Rng, is_strict: bool, has_whole_table: bool) -> Tuning {
    let mut tuning = Tuning { bucket_records_max: rng.u64(2..=8), ..Tuning::default() };
    if rng.u8(..3) == 0 {
        tuning.near = Duration::from_millis(pick(rng, &[0, 0, 1, 60]));
    }
    if rng.u8(..3) == 0 {
        tuning.large_ring_min = pick(rng, &[1, 4, 8]);
    }
    // How many peers a node knows without a whole table varies by one or two at any time.
    if has_whole_table && rng.bool() {
        tuning.outage_nodes_min = pick(rng, &[1, 2]);
    }
    if rng.bool() {
        tuning.hub_ring_min = pick(rng, &[1, 4]);
        tuning.hubs_per_key = pick(rng, &[1, 2, 4, 32]);
        tuning.crowded_ring_min = 1;
        tuning.crowd_reads = pick(rng, &[0, 4]);
        tuning.hot_key_reads = pick(rng, &[0, 1, 3]);
    }
    if rng.bool() {
        tuning.short_record_max = pick(rng, &[0, 1100]);
        tuning.entry_cache_budget = pick(rng, &[0, 600, 256 << 10]);
        tuning.disk_cache_budget = pick(rng, &[1, 1_000]);
        tuning.combined_writes_max = pick(rng, &[1, 2, 32]);
        tuning.page_records_max = pick(rng, &[1, 2, 4096]);
        tuning.sweeps_in_flight_max = pick(rng, &[1, 2, 32]);
        tuning.surveys_in_flight_max = pick(rng, &[1, 8]);
        tuning.fetches_in_flight_max = pick(rng, &[1, 3, 128]);
    }
    if rng.u8(..4) == 0 {
        tuning.piece_len = pick(rng, &[1, 2, 4_000]);
    }
    if !is_strict && rng.u8(..3) == 0 {
        tuning.link_generation_len = pick(rng, &[8, 1024]);
        if rng.bool() {
            (tuning.admission_window, tuning.entry_held_len_max) = (2, 100_000);
            tuning.entry_awaited_len_max = 100_000;
        }
        tuning.hub_askers_max = pick(rng, &[1, 4096]);
        tuning.hot_share_parts = pick(rng, &[500, 2_000, 2]);
        tuning.session_generation_len = pick(rng, &[1, 3]);
        tuning.disk_backlog_max = pick(rng, &[300, 2_000, 32 << 20]);
        tuning.withheld_max = pick(rng, &[8, 1 << 15]);
    }
    if rng.bool() {
        tuning.unfit_after = Duration::from_secs(pick(rng, &[1, 5]));
    }
    tuning.batch_gets_min = pick(rng, &[1, 1, 2, usize::MAX]);
    tuning.loose_life = Duration::from_secs(pick(rng, &[1, 30]));
    tuning.cache_life = Duration::from_secs(pick(rng, &[0, 10, 40, 86_000]));
    (tuning.lanes, tuning.lanes_open_at) = (pick(rng, &[0, 0, 2, 7]), pick(rng, &[0, 1, 4]));
    if tuning.lanes == 2 {
        tuning.shift_starts_max = 1;
    }
    tuning
}
