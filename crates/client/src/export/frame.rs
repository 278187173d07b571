//! What goes around and between an export's chunks.
//!
//! Each chunk lacks the end of its last line, which comes with the next. So output that stops early ends in half a line,
//! which no reader takes, and the closing mark can follow a chunk that is already compressed.

use std::io;

use super::Form;
use crate::backup::MARK;
use crate::compression::Packing;

pub const LINE_END: &[u8] = b"}\n";

/// Its parts are compressed as the chunks are.
#[derive(Default)]
pub struct Frame {
    pub opening: Vec<u8>,
    pub joint: Vec<u8>,
    pub closing: Vec<u8>,
}

impl Frame {
    pub fn of(form: Form, packing: Packing) -> io::Result<Frame> {
        let joint = packing.pack(LINE_END.into())?;
        Ok(match form {
            Form::Records | Form::Changes => Frame {
                opening: packing.pack(MARK.into())?,
                joint,
                closing: packing.pack([b"}", MARK, b"\n"].concat())?,
            },
            // These restore nothing, or are meant to have lines dropped.
            Form::Keys | Form::Undoing | Form::ChangedKeys => {
                Frame { opening: Vec::new(), closing: joint.clone(), joint }
            }
            Form::Report => Frame::default(),
        })
    }
}
