//! Compressed files: recognised by their first bytes when read, and by their names when written.

use std::io::{self, Cursor, Read, Write};
use std::path::Path;

use liblzma::stream::{CONCATENATED, Stream};

pub const EXTENSIONS: [&str; 4] = [".gz", ".zst", ".xz", ".bz2"];

/// What a file may make its decoder hold: enough for `xz -9`, `zstd --ultra -22` and plain `zstd --long`.
pub const WINDOW_MAX: u64 = 128 << 20;
/// An xz decoder's tables count against its limit too.
const XZ_TABLES_LEN: u64 = 1 << 20;

/// Streams that were joined with `cat` read as one.
pub fn unpacked(source: impl Read + Send + 'static, window_max: u64) -> io::Result<Box<dyn Read + Send>> {
    Ok(open(source, window_max)?.0)
}

/// Reads a compressed source to its end, as a decoder gives out bytes before it has seen their checksum.
pub fn check(source: impl Read + Send + 'static) -> io::Result<()> {
    match open(source, WINDOW_MAX)? {
        (mut bytes, true) => io::copy(&mut bytes, &mut io::sink()).map(drop),
        _ => Ok(()),
    }
}

/// Also says whether the source is compressed.
pub fn open(
    mut source: impl Read + Send + 'static,
    window_max: u64,
) -> io::Result<(Box<dyn Read + Send>, bool)> {
    let mut head = Vec::new();
    source.by_ref().take(6).read_to_end(&mut head)?;
    let whole = Cursor::new(head.clone()).chain(source);
    let decoder: Box<dyn Read + Send> = match head[..] {
        [0x1f, 0x8b, ..] => Box::new(flate2::read::MultiGzDecoder::new(whole)),
        // The second is a skippable frame, with which `pzstd` begins.
        [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => {
            let mut decoder = zstd::Decoder::new(whole)?;
            decoder.window_log_max(window_max.ilog2())?;
            Box::new(Bounded { decoder, cure: "zstd -dc --long=31" })
        }
        [0xfd, b'7', b'z', b'X', b'Z', 0] => {
            let stream = Stream::new_stream_decoder(window_max + XZ_TABLES_LEN, CONCATENATED)?;
            Box::new(Bounded { decoder: liblzma::read::XzDecoder::new_stream(whole, stream), cure: "xz -dc" })
        }
        [b'B', b'Z', b'h', b'1'..=b'9', 0x31, 0x41] | [b'B', b'Z', b'h', b'1'..=b'9', 0x17, 0x72] => {
            Box::new(bzip2::read::MultiBzDecoder::new(whole))
        }
        [b'P', b'K', 3, 4, ..] => {
            return Err(io::Error::other(
                "this is a ZIP archive or a workbook; unpack it, or save it as CSV",
            ));
        }
        _ => return Ok((Box::new(whole), false)),
    };
    Ok((decoder, true))
}

/// Says what to do about a stream that asks for too long a window.
struct Bounded<R> {
    decoder: R,
    cure: &'static str,
}

impl<R: Read> Read for Bounded<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        // zstd gives its errors only as text.
        self.decoder.read(buffer).map_err(|error| match error.to_string().contains("memory") {
            true => io::Error::other(format!(
                "it was compressed with a window that needs too much memory ({error}); \
                 unpack it with `{} FILE`, into a pipe or a file",
                self.cure
            )),
            false => error,
        })
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Packing {
    #[default]
    Plain,
    Gzip,
    Zstd,
}

impl Packing {
    pub fn of(name: &Path) -> anyhow::Result<Packing> {
        Ok(match name.extension().and_then(|extension| extension.to_str()) {
            Some("gz") => Packing::Gzip,
            Some("zst") => Packing::Zstd,
            Some("xz" | "bz2") => {
                anyhow::bail!("exports are compressed as .gz or .zst; for others, use a pipe")
            }
            _ => Packing::Plain,
        })
    }

    /// One whole stream, so that a resumed export can append another.
    pub fn pack(self, bytes: Vec<u8>) -> io::Result<Vec<u8>> {
        match self {
            Packing::Plain => Ok(bytes),
            Packing::Gzip => {
                let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::new(3));
                encoder.write_all(&bytes)?;
                encoder.finish()
            }
            Packing::Zstd => {
                let mut compressor = zstd::bulk::Compressor::new(3)?;
                compressor.include_checksum(true)?;
                compressor.compress(&bytes)
            }
        }
    }
}
