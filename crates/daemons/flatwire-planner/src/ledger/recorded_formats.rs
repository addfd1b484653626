//! The recorded encoding of snapshots and backups.

#[test]
fn image_keeps_its_encoding() {
    flatwire_formats::assert_recorded::<super::LedgerImage>("ledger-image");
}
