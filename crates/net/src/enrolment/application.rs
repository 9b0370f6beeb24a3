//! What a newcomer sends, and the key that it keeps until it has had an answer.
//!
//! An answer can be lost after the token was spent. The next try then has the same key, and gets the same certificate.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use rcgen::{KeyPair, PublicKeyData, SigningKey};
use roam_protocol::NodeId;
use serde::{Deserialize, Deserializer, Serialize};

use super::authority::new_key;
use super::credentials::{SECRET, flush, write_file};
use super::token::Secret;
use crate::charter::Holder;

const PURPOSE: &[u8] = b"roam application";
/// The refusal after which a newcomer makes another key.
pub(super) const REVOKED_KEY: &str =
    "the key of this machine's last attempt has been revoked; try again, with the same token";

#[derive(Serialize, Deserialize)]
pub struct Application {
    pub(super) secret: Secret,
    pub(super) node: NodeId,
    pub(super) public_key: Vec<u8>,
    /// Of the secret. Anyone may know a member's public key and a spent token, and these must not buy the charter.
    #[serde(deserialize_with = "empty_if_absent")]
    signature: Vec<u8>,
}

impl Application {
    pub(super) fn new(secret: Secret, node: &NodeId, key: &KeyPair) -> Result<Self> {
        let signature = key.sign(&signed_text(secret))?;
        Ok(Self { secret, node: node.clone(), public_key: key.der_bytes().to_vec(), signature })
    }

    pub(super) fn is_from(&self, holder: &Holder) -> bool {
        let text = signed_text(self.secret);
        webpki::EndEntityCert::try_from(&holder.certificate)
            .is_ok_and(|it| it.verify_signature(webpki::ring::ECDSA_P256_SHA256, &text, &self.signature).is_ok())
    }
}

fn signed_text(secret: Secret) -> Vec<u8> {
    [PURPOSE, &secret.0].concat()
}

fn empty_if_absent<'de, D: Deserializer<'de>>(rest: D) -> Result<Vec<u8>, D::Error> {
    Ok(Vec::deserialize(rest).unwrap_or_default())
}

pub(super) struct PendingKey {
    pub key: KeyPair,
    /// Otherwise an earlier try has sent it.
    pub is_new: bool,
    path: PathBuf,
}

impl PendingKey {
    /// Each name has its own, so that machines which are made from one disk image do not share a key.
    pub fn open(node: &NodeId, folder: &Path) -> Result<Self> {
        let path = folder.join(format!("{node}.pending.key"));
        if let Some(key) = fs::read_to_string(&path).ok().and_then(|text| KeyPair::from_pem(&text).ok()) {
            return Ok(Self { key, is_new: false, path });
        }
        let key = new_key()?;
        write_file(&path, SECRET, key.serialize_pem().as_bytes())?;
        flush(&path).map(|()| Self { key, is_new: true, path })
    }

    pub fn remove(&self) {
        let _ = fs::remove_file(&self.path);
    }
}
