//! What goes around and between an export's chunks.
//!
//! Each chunk lacks the end of its last line, which comes with the next. So output that stops early ends in half a line,
//! which no reader takes, and the closing mark can follow a chunk that is already compressed.

use std::io;

use super::Form;
use crate::backup::{LineSum, MARK, Part};
use crate::compression::Packing;

pub const LINE_END: &[u8] = b"}\n";

/// Its parts are compressed as the chunks are.
#[derive(Default)]
pub struct Frame {
    pub opening: Vec<u8>,
    pub joint: Vec<u8>,
}

impl Frame {
    pub fn of(form: Form, packing: Packing) -> io::Result<Frame> {
        let joint = packing.pack(LINE_END.into())?;
        Ok(match form {
            Form::Records | Form::Changes => Frame { opening: packing.pack(MARK.into())?, joint },
            // These restore nothing, or are meant to have lines dropped.
            Form::Keys | Form::Undoing | Form::ChangedKeys => Frame { opening: Vec::new(), joint },
            Form::Report => Frame::default(),
        })
    }

    /// An export that release 0.5.0 began has no sum.
    pub fn closing(self, sum: Option<LineSum>, part: Part, packing: Packing) -> io::Result<Vec<u8>> {
        let spelt = sum.map(|sum| sum.spelt(part)).unwrap_or_default();
        match self.opening.is_empty() {
            true => Ok(self.joint),
            false => packing.pack([b"}", &spelt[..], MARK, b"\n"].concat()),
        }
    }
}
