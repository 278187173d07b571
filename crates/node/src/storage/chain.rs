//! Notices synced batches that went missing.
//!
//! fjall takes a damaged journal entry for a torn tail and drops all that follows, and it does not checksum
//! a batch's sequence number. So each batch adds a numbered link and removes the one before: a batch that is
//! lost or reordered leaves two links. The last number is also kept outside the engine, to show a lost tail.

use std::fs::File;
use std::io::Read;
use std::os::unix::fs::FileExt;

use fjall::OwnedWriteBatch;

use super::Fault;
use super::engine::Engine;

/// Sorts after every table of the core's.
const LINK_PREFIX: u8 = 0xff;

pub struct Chain {
    length: u64,
    /// Written after each sync and never synced itself, so it can lag the store but not lead it.
    witness: File,
}

fn link(number: u64) -> [u8; 9] {
    let mut key = [LINK_PREFIX; 9];
    key[1..].copy_from_slice(&number.to_be_bytes());
    key
}

impl Chain {
    pub fn verify(engine: &Engine) -> Result<Chain, Fault> {
        let links = engine.rows.prefix([LINK_PREFIX]).take(2).map(|link| link.key());
        let length = match &links.collect::<Result<Vec<_>, _>>()?[..] {
            [] => 0,
            [only] => only.last_chunk().map_or(0, |number| u64::from_be_bytes(*number)),
            _ => return Err(Fault::Damaged("a batch is missing from the middle of the journal".into())),
        };
        let path = engine.path.join("witness");
        let mut witness = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        let mut bytes = Vec::new();
        witness.read_to_end(&mut bytes)?;
        // The number and its complement. Anything else was torn by a power cut, and says nothing.
        if let ([number, complement], []) = bytes.as_chunks()
            && let witnessed = u64::from_be_bytes(*number)
            && witnessed == !u64::from_be_bytes(*complement)
            && witnessed > length
        {
            return Err(Fault::Damaged(format!("the journal ends at batch {length} of {witnessed}")));
        }
        Ok(Chain { length, witness })
    }

    /// Commits `batch` as the next link.
    pub fn extend(&mut self, engine: &Engine, mut batch: OwnedWriteBatch) -> Result<(), Fault> {
        batch.remove(&engine.rows, link(self.length));
        self.length += 1;
        batch.insert(&engine.rows, link(self.length), []);
        batch.commit()?;
        Ok(self.witness.write_all_at([self.length, !self.length].map(u64::to_be_bytes).as_flattened(), 0)?)
    }
}
