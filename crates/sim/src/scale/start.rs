use super::Options;
use super::fleet::Fleet;

pub(super) fn converged(options: &Options) -> Fleet {
    let _fleet = Fleet::new(options);
    todo!("the core can't yet start with its ranges placed")
}
