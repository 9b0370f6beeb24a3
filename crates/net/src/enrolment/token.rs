//! What an administrator carries from the first machine to a new one: one word that is safe to paste into a shell.

use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};

use crate::charter::Fingerprint;
use crate::link::Tag;

const PREFIX: &str = "roam1-";
/// Tells a slip of the mouse from a token that the cluster does not know.
const CHECKSUM_BYTES: usize = 4;

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token {
    /// Where the authority's daemon may be reached, each as `HOST:PORT`.
    pub(super) addresses: Vec<String>,
    /// The certificate that it must show. Any member's would not do, since a member could then collect tokens.
    pub(super) inviter: Fingerprint,
    pub(super) secret: Secret,
    /// Written after the rest, and absent from the tokens of earlier versions.
    #[serde(skip)]
    pub(super) cluster: Option<Fingerprint>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Secret(pub [u8; 16]);

impl Secret {
    /// Names the invitation in the clear.
    pub fn tag(self) -> Tag {
        Tag::derive("roam invitation tag", &self.0)
    }

    /// What the authority keeps in its place.
    pub fn digest(self) -> blake3::Hash {
        blake3::derive_key("roam invitation digest", &self.0).into()
    }
}

impl fmt::Display for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = postcard::to_stdvec(&(self, self.cluster)).map_err(|_| fmt::Error)?;
        bytes.extend(checksum(&bytes));
        write!(f, "{PREFIX}{}", URL_SAFE_NO_PAD.encode(bytes))
    }
}

impl FromStr for Token {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Token> {
        let parse = || {
            let bytes = URL_SAFE_NO_PAD.decode(text.trim().strip_prefix(PREFIX)?).ok()?;
            let (body, sum) = bytes.split_last_chunk()?;
            let (token, rest) = postcard::take_from_bytes(body).ok().filter(|_| checksum(body) == *sum)?;
            Some(Token { cluster: postcard::from_bytes(rest).unwrap_or_default(), ..token })
        };
        let advice = "copy the whole of what `roam invite` printed";
        parse().ok_or_else(|| anyhow::anyhow!("the token is damaged, or is not one of roam's; {advice}"))
    }
}

fn checksum(body: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let hash = blake3::hash(body);
    std::array::from_fn(|at| hash.as_bytes()[at])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_that_names_no_cluster_is_read() {
        let mut bytes = postcard::to_stdvec(&(["first:326"].as_slice(), [7_u8; 32], [9_u8; 16])).unwrap();
        bytes.extend(checksum(&bytes));
        let token: Token = format!("{PREFIX}{}", URL_SAFE_NO_PAD.encode(bytes)).parse().unwrap();
        assert!(token.addresses == ["first:326"] && token.secret.0 == [9; 16] && token.cluster.is_none());
    }
}
