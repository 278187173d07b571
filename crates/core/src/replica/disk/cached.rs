//! The rows of a former member's cache. They are in no digest, and only a copy or a recovery reads them.

use std::ops::ControlFlow;

use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};

use super::Disk;
use crate::types::{Fetch, Id, Record, Span, Stamp, Table};

/// A row of [`Table::Cache`]. Release 0.5.0 reads and writes only the record.
#[derive(Clone)]
pub(crate) struct CachedRow {
    pub record: Record,
    /// A stamp at which its key had that state.
    pub date: Option<Stamp>,
}

impl<C> Encode<C> for CachedRow {
    fn encode<W: encode::Write>(&self, e: &mut Encoder<W>, _: &mut C) -> Result<(), encode::Error<W::Error>> {
        e.encode(&self.record)?.encode(self.date)?.ok()
    }
}

impl<'b, C> Decode<'b, C> for CachedRow {
    fn decode(d: &mut Decoder<'b>, _: &mut C) -> Result<CachedRow, decode::Error> {
        let record = d.decode()?;
        Ok(CachedRow { record, date: if d.position() < d.input().len() { d.decode()? } else { None } })
    }
}

impl Disk {
    pub fn put_cached(&mut self, id: Id, record: &Record, date: Option<Stamp>) {
        self.rows.put(Table::Cache, id, &CachedRow { record: record.clone(), date });
    }

    pub fn remove_cached(&mut self, id: Id) {
        self.rows.remove(Table::Cache, id);
    }

    /// A span's first cached records, and the part of it that they cover. `None` while they are fetched.
    pub fn first_cached(
        &mut self,
        span: Span,
        limit: usize,
        len_max: usize,
    ) -> Option<(Span, Vec<(Id, CachedRow)>)> {
        let (mut found, mut len, mut covered) = (Vec::new(), 0, span);
        self.rows.scan_records(
            Fetch { table: Table::Cache, ..Fetch::records(span, limit, len_max) },
            |id, row: CachedRow| {
                len += row.record.len();
                found.push((id, row));
                if found.len() < limit && len < len_max {
                    return ControlFlow::Continue(());
                }
                covered.last = id;
                ControlFlow::Break(())
            },
        )?;
        Some((covered, found))
    }
}

#[test]
fn a_cached_row_reads_with_or_without_its_date() {
    use crate::types::{Boot, Version, codec};
    let record = Record::new("k".into(), "v".into(), Version { boot: Boot(1), serial: 1 });
    let dated = codec::encode(&CachedRow { record: record.clone(), date: Some(Stamp::first(5)) });
    assert_eq!(super::rows::decode::<Record>(&dated).unwrap(), record);
    let date = |row: &[u8]| super::rows::decode::<CachedRow>(row).unwrap().date;
    assert_eq!([date(&dated), date(&codec::encode(&record))], [Some(Stamp::first(5)), None]);
}
