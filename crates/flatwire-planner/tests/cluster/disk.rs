//! An in-memory disk whose contents can be copied while a planner uses it.

use std::sync::Arc;

use redb::backends::InMemoryBackend;
use redb::{BackendError, StorageBackend};

#[derive(Clone, Debug, Default)]
pub struct Disk(Arc<InMemoryBackend>);

impl Disk {
    /// Returns an independent disk with the same contents.
    pub fn copy_contents(&self) -> Self {
        let copy = Self::default();
        let mut bytes = vec![0; self.len().unwrap() as usize];
        self.read(0, &mut bytes).unwrap();
        copy.set_len(bytes.len() as u64).unwrap();
        copy.write(0, &bytes).unwrap();
        copy
    }
}

impl StorageBackend for Disk {
    fn len(&self) -> Result<u64, BackendError> {
        self.0.len()
    }

    fn read(&self, offset: u64, output: &mut [u8]) -> Result<(), BackendError> {
        StorageBackend::read(&*self.0, offset, output)
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        self.0.set_len(length)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        StorageBackend::write(&*self.0, offset, data)
    }
}
