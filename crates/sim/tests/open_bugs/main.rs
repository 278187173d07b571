//! Open bugs, each told as a story that does not hang on its seed. A fix removes the story's `should_panic`.

mod lines;
mod one_way_cuts;
mod repairs;

use ringkeep_sim::Checked;

/// A story says whether the ring behaved. An error in its set-up panics with words that no test expects.
fn assert_behaves(complaint: &str, story: impl Fn(u64) -> Checked<bool>) {
    for seed in 0..5 {
        assert!(story(seed).expect("the set-up failed"), "seed {seed}: {complaint}");
    }
}
