//! Runs openraft's conformance suite on the log store and the state machine.

use openraft::StorageError;
use openraft::testing::log::{StoreBuilder, Suite};

use super::*;
use crate::executor::Executor;
use crate::storage::{Storage, Writer};

struct InMemoryBuilder;

impl StoreBuilder<Types, LogStore, StateMachine> for InMemoryBuilder {
    async fn build(&self) -> Result<((), LogStore, StateMachine), StorageError<Types>> {
        let storage = Storage::open_backend(redb::backends::InMemoryBackend::new()).unwrap();
        let writer = Writer::Inline(storage.clone());
        let log_store = LogStore::load(&storage, writer.clone()).unwrap();
        let replica = SharedReplica::new(Default::default());
        let executor = Executor::without_threads(Default::default());
        let state_machine = StateMachine::load(&storage, replica, writer, executor).await.unwrap();
        Ok(((), log_store, state_machine))
    }
}

#[tokio::test]
async fn storage_passes_the_suite_of_openraft() {
    Runtime::scope(1, Suite::test_all(InMemoryBuilder)).await.unwrap();
}
