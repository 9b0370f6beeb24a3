//! The authority's record of the tokens that it has given out. Only its own clock judges their age.

use std::fs::{self, File};
use std::io::{self, Write};
use std::num::NonZeroU32;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use roam_protocol::NodeId;
use serde::{Deserialize, Serialize};

use super::application::{Application, REVOKED_KEY};
use super::authority::{Authority, INVITATIONS, POINT_BYTES, PublicKey};
use super::credentials::{Credentials, SECRET, cluster_of, flush, write_file_with};
use super::token::{Secret, Token};
use crate::link::Tag;

/// An invitation is kept for this long after it expires, so that its holder can be told what is wrong.
const MEMORY: Duration = Duration::from_hours(30 * 24);
const ADVICE: &str = "get a new one with `roam invite`";

#[derive(Serialize, Deserialize)]
struct Invitation {
    digest: [u8; 32],
    expires: SystemTime,
    /// The machine that used it up.
    used_by: Option<NodeId>,
    /// How many may use it before the last. Written after the rest, and absent from the records of earlier versions.
    #[serde(skip)]
    spare_uses: u32,
    /// Its file is not the one that it was written to, so it may lack later uses.
    #[serde(skip)]
    is_copy: bool,
}

impl Authority {
    /// A token with which so many machines can join, by asking this one's daemon at any of `addresses`.
    pub fn invite(&self, addresses: Vec<String>, life: Duration, machines: NonZeroU32) -> Result<Token> {
        let _turn = self.take_turn()?;
        for entry in fs::read_dir(self.path(INVITATIONS))?.flatten() {
            if read(&entry.path()).is_ok_and(|old| old.expires.elapsed().is_ok_and(|age| age > MEMORY)) {
                fs::remove_file(entry.path())?;
            }
        }
        let secret = Secret(crate::random_bytes());
        let expires = SystemTime::now().checked_add(life).context("a token cannot last that long")?;
        let spare_uses = machines.get() - 1;
        self.keep(
            secret,
            &Invitation { digest: secret.digest().into(), expires, used_by: None, spare_uses, is_copy: false },
        )?;
        Ok(Token {
            addresses,
            inviter: self.own_holder()?.fingerprint,
            secret,
            cluster: Some(cluster_of(&self.identity)?),
        })
    }

    pub(super) fn has_invited(&self, tag: Tag) -> bool {
        self.invitation(tag).exists()
    }

    /// A refusal is for the applicant to read, and leaves the token as it was.
    pub(super) fn redeem(&self, application: &Application, was_met: bool) -> Result<Credentials> {
        let _turn = self.take_turn()?;
        let Application { secret, node, public_key, .. } = application;
        let known = read(&self.invitation(secret.tag())).ok().filter(|known| secret.digest() == known.digest);
        let Some(invitation) = known else { bail!("the cluster never gave out this token; {ADVICE}") };
        if let Some(credentials) = self.given_before(node, |holder| application.is_from(holder))? {
            return Ok(credentials);
        }
        if let Some(user) = &invitation.used_by {
            bail!("the token has been used already, by {user}; {ADVICE}");
        }
        if let Ok(late) = invitation.expires.elapsed() {
            bail!("the token expired {} s ago; {ADVICE}", late.as_secs());
        }
        ensure!(!invitation.is_copy, "the token's record is from a backup, so it may have been used since; {ADVICE}");
        ensure!(public_key.len() == POINT_BYTES, "the node's key is not of the kind that roam uses");
        self.check_vacancy(node, was_met)?;
        ensure!(!self.has_revoked(node, &PublicKey(public_key))?, REVOKED_KEY);
        let used = match invitation.spare_uses.checked_sub(1) {
            Some(spare_uses) => Invitation { spare_uses, ..invitation },
            None => Invitation { used_by: Some(node.clone()), ..invitation },
        };
        self.keep(*secret, &used)?;
        let credentials = self.certify(node, &PublicKey(public_key))?;
        flush(&self.record_of(node)).map(|()| credentials)
    }

    fn keep(&self, secret: Secret, invitation: &Invitation) -> Result<()> {
        Ok(write_file_with(&self.invitation(secret.tag()), SECRET, |file| {
            let record = (invitation, invitation.spare_uses, birth_of(file)?);
            file.write_all(&postcard::to_stdvec(&record).map_err(io::Error::other)?)
        })?)
    }

    fn invitation(&self, tag: Tag) -> PathBuf {
        self.path(INVITATIONS).join(tag.to_string())
    }
}

fn read(path: &Path) -> Result<Invitation> {
    let (bytes, birth) = (fs::read(path)?, birth_of(&File::open(path)?)?);
    let (invitation, rest) = postcard::take_from_bytes(&bytes)?;
    let (spare_uses, rest) = postcard::take_from_bytes(rest).unwrap_or_default();
    let is_copy = postcard::from_bytes::<Birth>(rest).is_ok_and(|written| written != birth);
    Ok(Invitation { spare_uses, is_copy, ..invitation })
}

/// What no copy of a file has: its inode, and when that was made. The records of earlier versions lack it.
type Birth = (u64, Option<SystemTime>);

fn birth_of(file: &File) -> io::Result<Birth> {
    file.metadata().map(|status| (status.ino(), status.created().ok()))
}

#[cfg(test)]
mod tests {
    use super::super::authority::new_key;
    use super::*;

    #[test]
    fn a_spent_token_serves_only_the_holder_of_the_key_until_that_is_revoked() {
        let (folder, node) = (tempfile::tempdir().unwrap(), NodeId("n1".into()));
        let authority = Authority::found(&NodeId("n0".into()), folder.path()).unwrap();
        let secret = authority.invite(Vec::new(), Duration::from_hours(1), NonZeroU32::MIN).unwrap().secret;
        let own = Application::new(secret, &node, &new_key().unwrap()).unwrap();
        let mut forged = Application::new(secret, &node, &new_key().unwrap()).unwrap();
        forged.public_key.clone_from(&own.public_key);

        assert_eq!(
            authority.redeem(&own, false).unwrap().certificate_pem,
            authority.redeem(&own, false).unwrap().certificate_pem
        );
        assert!(authority.redeem(&forged, false).is_err());
        let unsigned = postcard::to_stdvec(&(secret, &node, &own.public_key)).unwrap();
        assert!(authority.redeem(&postcard::from_bytes(&unsigned).unwrap(), false).is_err());
        authority.revoke(&node).unwrap();
        assert!(authority.redeem(&own, false).is_err());
    }
}
