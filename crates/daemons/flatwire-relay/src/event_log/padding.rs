//! Writes that make each round of the event log cost the same, however many rows it has stored.

use std::fs::File;
use std::io::{self, Seek, Write};
use std::path::{Path, PathBuf};

use flatwire_sys::memory::evict_cached_pages;

use super::segments::{SEGMENT_BYTES, WRITE_BYTES};

pub(super) struct WritePadding {
    path: PathBuf,
    file: Option<File>,
}

impl WritePadding {
    pub(super) fn new(state_directory: &Path) -> Self {
        Self { path: state_directory.join("events/padding"), file: None }
    }

    /// Completes a round in which the streams have stored `stream_bytes`. Every round then has the writes
    /// of `round_bytes`, and one sync more than there are streams.
    pub(super) fn pad_round(
        &mut self,
        round_bytes: u32,
        stream_bytes: impl Iterator<Item = usize>,
    ) {
        if round_bytes == 0 {
            return;
        }
        let mut remaining_count = round_bytes as usize / WRITE_BYTES;
        for byte_count in stream_bytes {
            if byte_count == 0 {
                self.append_blocks(1);
            }
            remaining_count =
                remaining_count.saturating_sub(byte_count.div_ceil(WRITE_BYTES).max(1));
        }
        self.append_blocks(remaining_count.max(1));
    }

    /// The streams report a failed disk, so an error only closes the file.
    fn append_blocks(&mut self, block_count: usize) {
        let file = self.file.take().map_or_else(|| File::create(&self.path), Ok);
        let append = |mut file: File| -> io::Result<Option<File>> {
            (0..block_count).try_for_each(|_| file.write_all(&[b' '; WRITE_BYTES]))?;
            file.sync_data()?;
            evict_cached_pages(&file);
            Ok((file.stream_position()? < SEGMENT_BYTES).then_some(file))
        };
        self.file = file.and_then(append).ok().flatten();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_and_padding_together_have_the_same_blocks_in_each_round() {
        const ROUND_BLOCK_COUNT: usize = 64;
        let directory = tempfile::tempdir().unwrap();
        std::fs::create_dir(directory.path().join("events")).unwrap();
        for stream_bytes in [[0, 0, 0], [300, 0, 0], [70_000, 100_000, 1]] {
            let mut padding = WritePadding::new(directory.path());
            padding.pad_round((ROUND_BLOCK_COUNT * WRITE_BYTES) as u32, stream_bytes.into_iter());
            let row_count: usize =
                stream_bytes.iter().map(|bytes| bytes.div_ceil(WRITE_BYTES)).sum();
            let padding_count = padding.path.metadata().unwrap().len() as usize / WRITE_BYTES;
            assert_eq!(row_count + padding_count, ROUND_BLOCK_COUNT);
        }
    }
}
