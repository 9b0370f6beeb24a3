//! Datagrams that only the cluster's members can read or make, under the key that they share.

use std::path::Path;

use anyhow::{Context, Result, anyhow};
use chacha20poly1305::aead::Aead;
use chacha20poly1305::{KeyInit, XChaCha20Poly1305};

use crate::identity::GOSSIP_KEY_FILE;

pub const KEY_BYTES: usize = 32;
/// Long enough to be drawn at random by every node for the life of the key.
const NONCE_BYTES: usize = 24;
const TAG_BYTES: usize = 16;
/// What sealing adds to a datagram.
pub const OVERHEAD_BYTES: usize = NONCE_BYTES + TAG_BYTES;

pub struct Seal(XChaCha20Poly1305);

impl Seal {
    /// Reads the key from the folder of a node's identity.
    pub fn load(folder: &Path) -> Result<Self> {
        let path = folder.join(GOSSIP_KEY_FILE);
        let key = std::fs::read(&path).with_context(|| format!("reading {}", path.display()))?;
        let cipher = XChaCha20Poly1305::new_from_slice(&key);
        cipher.map(Self).map_err(|_| anyhow!("{} does not hold a key of {KEY_BYTES} bytes", path.display()))
    }

    pub fn close(&self, plain: &[u8]) -> Vec<u8> {
        let nonce: [u8; NONCE_BYTES] = crate::random_bytes();
        let mut sealed = self.0.encrypt(&nonce.into(), plain).expect("a datagram is far below the cipher's limit");
        sealed.extend(nonce);
        sealed
    }

    /// The contents, unless the datagram was altered or is not from this cluster.
    pub fn open(&self, sealed: &[u8]) -> Option<Vec<u8>> {
        let (secret, nonce) = sealed.split_last_chunk::<NONCE_BYTES>()?;
        self.0.decrypt(nonce.into(), secret).ok()
    }
}
