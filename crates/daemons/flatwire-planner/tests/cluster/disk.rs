//! An in-memory disk whose contents can be copied while a planner uses it.

use std::sync::Arc;

use redb::backends::InMemoryBackend;
use redb::{BackendError, StorageBackend};

#[derive(Clone, Debug, Default)]
pub(crate) struct Disk(Arc<InMemoryBackend>);

impl Disk {
    pub(crate) fn from_bytes(bytes: &[u8]) -> Self {
        let disk = Self::default();
        disk.set_len(bytes.len() as u64).unwrap();
        disk.write(0, bytes).unwrap();
        disk
    }

    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = vec![0; self.len().unwrap() as usize];
        self.read(0, &mut bytes).unwrap();
        bytes
    }

    /// Returns an independent disk with the same contents.
    pub(crate) fn copy_contents(&self) -> Self {
        Self::from_bytes(&self.to_bytes())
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
