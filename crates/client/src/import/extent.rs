//! Notices an export that ends early or has a long gap, with neither a manifest nor marks to say so.
//!
//! An export is in the order of its keys' IDs, and those are spread evenly. So its last comes close to the highest.

use ringkeep_core::Id;

/// How seldom a whole export may be taken for a cut one.
const FALSE_ALARMS: f64 = 1e-9;

#[derive(Default)]
pub struct Extent {
    ends: Option<(Id, Id)>,
    records: u64,
    /// The longest between two neighbours.
    gap: u128,
}

impl Extent {
    /// `None` once the keys are out of order, and so are no export's.
    pub fn with(self, key: &[u8]) -> Option<Extent> {
        let (id, records) = (Id::of_key(key), self.records + 1);
        match self.ends {
            None => Some(Extent { ends: Some((id, id)), records, gap: 0 }),
            Some((first, last)) => (last < id).then_some(Extent {
                ends: Some((first, id)),
                records,
                gap: self.gap.max(last.distance_to(id)),
            }),
        }
    }

    /// The share of the ring that lies past the last key, if chance would not have left that empty. Keys that begin
    /// late too are some span's, such as a later part's, and never were a whole export.
    pub fn missing_share(&self) -> Option<f64> {
        let [before, after] = self.missing_ends()?;
        after.filter(|_| before.is_none())
    }

    pub fn has_gap(&self) -> bool {
        let Some((first, last)) = self.ends.filter(|_| self.records > 2) else { return false };
        let (share, records) = (self.gap as f64 / first.distance_to(last) as f64, self.records as f64);
        records * (1.0 - share).powf(records - 2.0) < FALSE_ALARMS
    }

    fn missing_ends(&self) -> Option<[Option<f64>; 2]> {
        let (first, last) = self.ends?;
        let [before, within, after] =
            [first.0, first.distance_to(last), last.distance_to(Id::MAX)].map(|it| it as f64);
        let is_missing = |gap: f64| (within / (within + gap)).powf((self.records - 1) as f64) < FALSE_ALARMS;
        Some([before, after].map(|gap| is_missing(gap).then_some(gap / u128::MAX as f64)))
    }
}

#[test]
fn no_whole_export_is_taken_for_a_cut_one() {
    for records in 0..300 {
        let mut keys = Vec::from_iter((0..records).map(|number| format!("{records}/{number}")));
        keys.sort_by_cached_key(|key| Id::of_key(key.as_bytes()));
        let extent = |keys: &[String]| {
            keys.iter().try_fold(Extent::default(), |it, key| it.with(key.as_bytes())).unwrap()
        };
        let missing = |keys: &[String]| extent(keys).missing_share();
        assert!(!extent(&keys).has_gap());
        assert!(
            records < 150 || extent(&[&keys[..records / 4], &keys[records * 3 / 4..]].concat()).has_gap()
        );
        assert_eq!(missing(&keys), None);
        assert!(records < 150 || missing(&keys[..records / 2]).is_some(), "{records}");
        assert_eq!(missing(&keys[records / 2..records * 3 / 4]), None);
    }
}
