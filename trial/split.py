import os,shutil
p='crates/core/src/node/sending.rs'; x=open(p).read(); a='self.cx.outbox.drain().chain(ping)'; assert a in x
open(p,'w').write(x.replace(a,'''let mut all = Vec::with_capacity(self.cx.outbox.len());
for (to, mut ms) in self.cx.outbox.drain() { let e = ms.is_empty();
 all.extend(ms.extract_if(.., |m| matches!(m, Message::Entry(_) | Message::Member(crate::wire::ToMember::Read(_)) | Message::Owner(crate::wire::ToOwner::Submit(_)))).map(|m| (to, vec![m])));
 if e || !ms.is_empty() { all.push((to, ms)); } }
all.into_iter().chain(ping)'''))
c='crates/net/src/transport/crowded.rs'
if not os.path.exists(c):
    shutil.copy('../candidate/'+c,c)
    open('crates/net/src/transport/mod.rs','a').write('#[cfg(test)] mod crowded;')
    os.system("sed -i 's/pub(super) ring_secret/pub(crate) ring_secret/' crates/net/src/keys/identity.rs")
