//! A disk that loses unsynced writes when its power fails.

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use rand::RngExt;
use redb::{BackendError, StorageBackend};

use crate::Random;

/// The unit that a write persists atomically.
const SECTOR_BYTES: usize = 512;

#[derive(Default)]
struct DiskState {
    /// What reads return.
    cache: Vec<u8>,
    /// What survives a power loss.
    medium: Vec<u8>,
    dirty_sectors: BTreeSet<usize>,
    /// If false, `sync_data` succeeds and persists nothing.
    honors_sync: bool,
    is_full: bool,
    /// If set, the power fails during the next sync, and this selects the sectors that persist.
    power_loss: Option<Random>,
}

impl DiskState {
    fn persist_sectors(&mut self, mut is_persisted: impl FnMut() -> bool) {
        for start in
            std::mem::take(&mut self.dirty_sectors).into_iter().map(|index| index * SECTOR_BYTES)
        {
            let end = (start + SECTOR_BYTES).min(self.cache.len()).min(self.medium.len());
            if start < end && is_persisted() {
                self.medium[start..end].copy_from_slice(&self.cache[start..end]);
            }
        }
    }
}

/// The disk of one planner process. Clones refer to the same disk.
#[derive(Clone)]
pub(crate) struct Disk(Arc<Mutex<DiskState>>);

impl Disk {
    pub(crate) fn new(image: Vec<u8>) -> Self {
        let state = DiskState {
            cache: image.clone(),
            medium: image,
            honors_sync: true,
            ..DiskState::default()
        };
        Self(Arc::new(Mutex::new(state)))
    }

    fn lock_state(&self) -> MutexGuard<'_, DiskState> {
        self.0.lock().expect("no disk operation panics")
    }

    /// Leaves every later write unsynced.
    pub(crate) fn ignore_syncs(&self) {
        self.lock_state().honors_sync = false;
    }

    /// Makes writes fail or succeed again.
    pub(crate) fn set_full(&self, is_full: bool) {
        self.lock_state().is_full = is_full;
    }

    /// Returns the synced contents.
    pub(crate) fn copy_image(&self) -> Vec<u8> {
        self.lock_state().medium.clone()
    }

    /// Makes the next sync persist a random part of its sectors, and later syncs nothing.
    pub(crate) fn interrupt_next_sync(&self, random: Random) {
        self.lock_state().power_loss = Some(random);
    }
}

impl std::fmt::Debug for Disk {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Disk").finish_non_exhaustive()
    }
}

fn get_bytes(cache: &mut [u8], offset: u64, length: usize) -> io::Result<&mut [u8]> {
    cache
        .get_mut(offset as usize..offset as usize + length)
        .ok_or(io::ErrorKind::UnexpectedEof.into())
}

impl StorageBackend for Disk {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.lock_state().cache.len() as u64)
    }

    fn read(&self, offset: u64, output: &mut [u8]) -> Result<(), BackendError> {
        output.copy_from_slice(get_bytes(&mut self.lock_state().cache, offset, output.len())?);
        Ok(())
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        let mut state = self.lock_state();
        // A region that is truncated and extended again reads as zeros.
        let truncated = length as usize / SECTOR_BYTES..state.cache.len().div_ceil(SECTOR_BYTES);
        state.dirty_sectors.extend(truncated);
        state.cache.resize(length as usize, 0);
        Ok(())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        let state = &mut *self.lock_state();
        match (state.honors_sync, state.power_loss.take()) {
            (false, _) => {}
            (true, None) => {
                state.medium.resize(state.cache.len(), 0);
                state.persist_sectors(|| true);
            }
            (true, Some(mut random)) => {
                state.honors_sync = false;
                state.medium.resize(state.cache.len().max(state.medium.len()), 0);
                let probability = [0.1, 0.5, 0.95, 1.0][random.random_range(0..4)];
                state.persist_sectors(|| random.random_bool(probability));
            }
        }
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        let mut state = self.lock_state();
        if state.is_full {
            return Err(io::Error::from(io::ErrorKind::StorageFull).into());
        }
        get_bytes(&mut state.cache, offset, data.len())?.copy_from_slice(data);
        let offset = offset as usize;
        state
            .dirty_sectors
            .extend(offset / SECTOR_BYTES..(offset + data.len()).div_ceil(SECTOR_BYTES));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn only_synced_writes_are_certain_to_survive() {
        let disk = Disk::new(vec![0; 64 * SECTOR_BYTES]);
        let write_all = |value| disk.write(0, &[value; 64 * SECTOR_BYTES]).unwrap();
        let get_values = || BTreeSet::from_iter(disk.copy_image());
        write_all(1);
        disk.sync_data().unwrap();
        write_all(2);
        assert_eq!(get_values(), [1].into());
        disk.interrupt_next_sync(Random::seed_from_u64(1));
        disk.sync_data().unwrap();
        write_all(3);
        disk.sync_data().unwrap();
        assert_eq!(get_values(), [1, 2].into());
    }
}
