//! A model of the internet: regions, the round trips between them, loss, and links of a limited rate.
//!
//! It reads no clock and draws no random number. Where chance decides, the caller passes a `draw`, from 0 up
//! to 1, so a seeded simulator and a live benchmark can share it.

mod lateness;
mod queue;

use std::io;
use std::path::Path;
use std::time::Duration;

pub use lateness::Lateness;
pub use queue::Queue;
use serde::{Deserialize, Serialize};

pub const DELAY_MS_MAX: f64 = 600_000.0;
const RATE_MBIT_S_MIN: f64 = 0.001;

/// For a command line.
pub fn parse_share(text: &str) -> Result<f64, &'static str> {
    text.parse()
        .ok()
        .filter(|share| (0.0..=1.0).contains(share))
        .ok_or("give a share from 0 to 1, such as 0.6")
}

/// What a network file holds. A region is its index in the lists.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Wan {
    /// Names, which may be left out.
    pub regions: Vec<String>,
    /// Of the nodes. They need not add up to 1.
    pub share: Vec<f64>,
    pub round_trip_ms: Vec<Vec<f64>>,
    /// A round trip takes up to this much longer: up to half of it each way.
    pub jitter_ms: f64,
    /// Of packets, each way.
    pub loss_percent: f64,
    /// For each node. Zero means no cap.
    pub uplink_mbit_s: f64,
    /// If there are any, each node draws its uplink from these instead.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub uplinks: Vec<UplinkShare>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct UplinkShare {
    pub mbit_s: f64,
    pub share: f64,
}

fn are_shares(mut shares: impl Iterator<Item = f64> + Clone) -> bool {
    shares.clone().sum::<f64>().is_normal() && shares.all(|share| share >= 0.0)
}

/// Even draws fall on each index as often as its share says.
fn index_by_share(mut shares: impl Iterator<Item = f64> + Clone, draw: f64) -> usize {
    let mut left = draw * shares.clone().sum::<f64>();
    let found = shares.position(|share| {
        left -= share;
        left < 0.0
    });
    found.unwrap_or(0)
}

impl Wan {
    /// An assumed internet: eight regions, with jitter, loss and 10 Mbit/s uplinks.
    pub fn assumed() -> Wan {
        Wan::parse(include_str!("../../load/data/wan.json")).expect("wan.json is valid")
    }

    /// One region, with no jitter, loss or cap.
    pub fn flat(round_trip_ms: f64) -> Wan {
        Wan { share: vec![1.0], round_trip_ms: vec![vec![round_trip_ms]], ..Wan::default() }
    }

    /// An error names the file.
    pub fn read(path: impl AsRef<Path>) -> io::Result<Wan> {
        let path = path.as_ref();
        std::fs::read_to_string(path)
            .and_then(|text| Wan::parse(&text))
            .map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", path.display())))
    }

    fn parse(text: &str) -> io::Result<Wan> {
        let wan: Wan = serde_json::from_str(text.trim_start_matches('\u{feff}'))?;
        wan.check().map_err(|why| io::Error::new(io::ErrorKind::InvalidData, why))?;
        Ok(wan)
    }

    /// The other methods may panic on a network that fails this.
    pub fn check(&self) -> Result<(), &'static str> {
        let (count, rows) = (self.share.len(), &self.round_trip_ms);
        let is_rate = |mbit_s: f64| mbit_s == 0.0 || mbit_s >= RATE_MBIT_S_MIN;
        let rules = [
            (
                count > 0 && rows.len() == count && rows.iter().all(|row| row.len() == count),
                "round_trip_ms needs a row and a column for each share",
            ),
            (self.regions.is_empty() || self.regions.len() == count, "regions needs a name for each share"),
            (are_shares(self.share.iter().copied()), "shares must be 0 or more, and not all 0"),
            (
                self.uplinks.is_empty() || are_shares(self.uplinks.iter().map(|uplink| uplink.share)),
                "the shares of uplinks must be 0 or more, and not all 0",
            ),
            (
                self.uplinks.iter().all(|uplink| is_rate(uplink.mbit_s)),
                "each mbit_s of uplinks must be 0, or 0.001 or more",
            ),
            (
                rows.iter().flatten().chain([&self.jitter_ms]).all(|ms| (0.0..=DELAY_MS_MAX).contains(ms)),
                "delays must be 0 to 600,000 ms",
            ),
            ((0.0..=100.0).contains(&self.loss_percent), "loss_percent must be 0 to 100"),
            (is_rate(self.uplink_mbit_s), "uplink_mbit_s must be 0, or 0.001 or more"),
        ];
        rules.into_iter().try_for_each(|(holds, why)| holds.then_some(()).ok_or(why))
    }

    pub fn region_named(&self, name: &str) -> Option<usize> {
        self.regions.iter().position(|region| region == name)
    }

    pub fn region(&self, draw: f64) -> usize {
        index_by_share(self.share.iter().copied(), draw)
    }

    /// One node's, in Mbit/s. Zero means no cap.
    pub fn uplink(&self, draw: f64) -> f64 {
        let index = index_by_share(self.uplinks.iter().map(|uplink| uplink.share), draw);
        self.uplinks.get(index).map_or(self.uplink_mbit_s, |uplink| uplink.mbit_s)
    }

    /// Gives every node the same.
    pub fn set_uplink(&mut self, mbit_s: f64) {
        (self.uplink_mbit_s, self.uplinks) = (mbit_s, Vec::new());
    }

    pub fn one_way(&self, from: usize, to: usize, draw: f64) -> Duration {
        Duration::from_secs_f64((self.round_trip_ms[from][to] + self.jitter_ms * draw) / 2000.0)
    }

    pub fn loses(&self, draw: f64) -> bool {
        draw * 100.0 < self.loss_percent
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn even_draws_fill_the_regions_by_their_shares() {
        let wan = Wan::assumed();
        let count = |region| (0..100).filter(|&nth| wan.region((nth as f64 + 0.5) / 100.0) == region).count();
        assert_eq!((0..8).map(count).collect::<Vec<_>>(), [26, 14, 22, 13, 10, 6, 5, 4]);
    }

    #[test]
    fn uplinks_are_drawn_by_their_shares_or_else_are_all_alike() {
        let text = r#"{"share": [1], "round_trip_ms": [[80]], "uplink_mbit_s": 10,
            "uplinks": [{"mbit_s": 1, "share": 1}, {"mbit_s": 50, "share": 3}]}"#;
        let mut wan = Wan::parse(text).unwrap();
        assert_eq!([0.0, 0.24, 0.26, 0.99].map(|draw| wan.uplink(draw)), [1.0, 1.0, 50.0, 50.0]);
        wan.set_uplink(3.0);
        assert_eq!([0.0, 0.99].map(|draw| wan.uplink(draw)), [3.0; 2]);
    }

    #[test]
    fn a_file_with_a_byte_order_mark_reads_like_one_without() {
        let text = "\u{feff}{\"share\": [1],\r\n\"round_trip_ms\": [[80]]}\r\n";
        assert_eq!(Wan::parse(text).unwrap(), Wan::flat(80.0));
    }

    #[test]
    fn a_bad_file_is_refused_with_the_cause() {
        for (text, cause) in [
            (r#"{}"#, "a row and a column"),
            (r#"{"share": [1, 1], "round_trip_ms": [[1, 1], [1]]}"#, "a row and a column"),
            (r#"{"share": [1], "round_trip_ms": [[1]], "regions": ["a", "b"]}"#, "a name for each"),
            (r#"{"share": [0], "round_trip_ms": [[1]]}"#, "not all 0"),
            (r#"{"share": [1], "round_trip_ms": [[-1]]}"#, "delays"),
            (r#"{"share": [1], "round_trip_ms": [[1]], "loss_percent": 101}"#, "loss_percent"),
            (r#"{"share": [1], "round_trip_ms": [[1]], "uplink_mbit_s": -1}"#, "uplink_mbit_s"),
            (
                r#"{"share": [1], "round_trip_ms": [[1]], "uplinks": [{"mbit_s": -1, "share": 1}]}"#,
                "mbit_s of",
            ),
            (
                r#"{"share": [1], "round_trip_ms": [[1]], "uplinks": [{"mbit_s": 1, "share": 0}]}"#,
                "shares of",
            ),
        ] {
            let error = Wan::parse(text).unwrap_err().to_string();
            assert!(error.contains(cause), "{text}: {error}");
        }
    }
}
