# Ordinary settings of a host failed a run, or went unseen

**Found by:** a model's field trial of 0.6.0.

| setting | cause | fix |
| --- | --- | --- |
| An `openssl.cnf` that caps the protocol, raises the level or loads other providers | The channel told OpenSSL to load no configuration, but the key's hash had used OpenSSL first, which loads it. | `main` says so before anything else. Doing it in `Key` would only have lasted until the next user of a hash. |
| `vm.memfd_noexec` of 1 | A VM's kernel runs from a sealed memfd that was made without `MFD_EXEC`. | The flag is given where Linux takes it. |
| `vm.memfd_noexec` of 2 | The administrator forbids running memfds. | The run fails with that setting's name. Process guests run. |
| Limits of cgroup v1, and `memory.high` | Only `memory.max` and `cpu.max` were read. | Both versions are read, in every group up to the top. A container without a cgroup namespace names a path that does not exist, and its limit is found at the top. |

**TLS keys** were never renewed, though RFC 8446 (5.5) allows AES-GCM about 24 million full records. Each end now renews its sending
key after 65,536 records. OpenSSL reads nothing while its update waits to go out, so two ends that began one on full sockets would
wait for each other for ever. The update therefore begins only when the socket has room. That came from reading, not from a failure.

**Tests.** `test_host_settings.py`, whose OpenSSL and VM tests fail on 0.6.0; `ControlGroups.*`, on mock files; and
`ChannelTest.RenewsItsKeysWhileBothEndsSendMoreThanTheSocketsHold`. No real v1 hierarchy was tried.
