//! The memory of recent records by which a relay drops spare copies.

use flatwire_model::envelope::compute_fragment_key;

use super::FloodKey;

const HASH_FACTOR: u64 = 0x9E37_79B9_7F4A_7C15;
/// Entries of each table.
const TABLE_SIZE: usize = 2_048;

/// The last 8 bytes of the authentication tags of recent copies, in a direct-mapped table. A collision
/// costs only a repeated transmission. Guaranteed records never pass through this table.
#[derive(Debug)]
pub(super) struct DuplicateTable(Box<[u64; TABLE_SIZE]>);

impl Default for DuplicateTable {
    fn default() -> Self {
        Self(Box::new([u64::MAX; _]))
    }
}

impl DuplicateTable {
    /// Records the copy with this `body` and remaining `path`, and returns whether it is new.
    pub(super) fn insert_copy(&mut self, body: &[u8], path: &[u8]) -> bool {
        let read_word =
            |offset: usize| Some(u64::from_be_bytes(*body.get(offset..)?.first_chunk()?));
        let (Some(fields), Some(nonce), Some(tag)) =
            (read_word(0), read_word(3), read_word(body.len().saturating_sub(8)))
        else {
            return false;
        };
        let path_hash = path.iter().fold(0, |hash: u64, &port| {
            (hash + u64::from(port) + 1).wrapping_mul(HASH_FACTOR) >> 1
        });
        // The index does not depend on the secret key, so a simulation repeats its collisions.
        let hash = (fields ^ nonce.rotate_left(32) ^ path_hash).wrapping_mul(HASH_FACTOR);
        let index = hash >> (u64::BITS - TABLE_SIZE.ilog2());
        std::mem::replace(&mut self.0[index as usize], tag ^ path_hash) != tag ^ path_hash
    }
}

/// The keys of recent flooded copies, in sets of four with the newest first. A copy whose key is evicted
/// while it circulates is flooded again, so a direct-mapped table would let two copies multiply each other.
#[derive(Debug)]
pub(super) struct FloodKeySet(Box<[[FloodKey; 4]; TABLE_SIZE]>);

impl Default for FloodKeySet {
    fn default() -> Self {
        // A value other than zero makes the pages resident.
        Self(Box::new([[FloodKey(u32::MAX); 4]; _]))
    }
}

impl FloodKeySet {
    /// Returns whether `key` is new.
    pub(super) fn insert(&mut self, key: FloodKey) -> bool {
        let keys = &mut self.0[(key.0 >> (u32::BITS - TABLE_SIZE.ilog2())) as usize];
        let is_new = !keys.contains(&key);
        if is_new {
            *keys = [key, keys[0], keys[1], keys[2]];
        }
        is_new
    }
}

/// The key and age of the booked fragments that have recently ended at this relay, in a direct-mapped
/// table. A collision costs only the opening of a copy.
#[derive(Debug)]
pub(super) struct FragmentTable(Box<[(u64, u64); TABLE_SIZE]>);

impl Default for FragmentTable {
    fn default() -> Self {
        Self(Box::new([(0, u64::MAX); _]))
    }
}

impl FragmentTable {
    pub(super) fn insert_fragment(&mut self, body: &[u8], age_ns: u64) {
        if let Some(key) = compute_fragment_key(body) {
            self.0[key as usize % TABLE_SIZE] = (key, age_ns);
        }
    }

    /// Returns the age at which the fragment in `body` arrived on a booked route.
    pub(super) fn get_age_ns(&self, body: &[u8]) -> Option<u64> {
        let key = compute_fragment_key(body)?;
        let (known_key, age_ns) = self.0[key as usize % TABLE_SIZE];
        (known_key == key).then_some(age_ns)
    }
}
