// Extended attributes in the `user`, `trusted` and `security` namespaces. The host's are not shown, none has an effect,
// and there are no ACLs.

#include <sys/syscall.h>
#include <sys/xattr.h>

#include "guest/kernel/files/calls/calls.h"
#include "guest/kernel/files/tree/node_extras.h"
#include "guest/kernel/files/tree/volume.h"

namespace simclock::kernel {
namespace {

// Each call comes in three forms, which differ in what their first argument is.
using FindNode = Result<std::shared_ptr<Node>> (*)(Thread&, uint64_t);

Result<std::shared_ptr<Node>> by_path(Thread& thread, uint64_t path) { return find_node(thread, AT_FDCWD, {path}); }

Result<std::shared_ptr<Node>> by_link(Thread& thread, uint64_t path) {
  return find_node(thread, AT_FDCWD, {path}, AT_SYMLINK_NOFOLLOW);
}

Result<std::shared_ptr<Node>> by_descriptor(Thread& thread, uint64_t fd) {
  return node_of_open_file(thread, static_cast<int>(fd));
}

Result<std::string> read_name(UserString pointer) {
  Result<std::string> name = machine::read_user_string(pointer.address, XATTR_NAME_MAX + 1);
  return name.is(ENAMETOOLONG) || (name && name->empty()) ? Errno{ERANGE} : std::move(name);
}

bool is_privileged(Thread& thread) { return thread.process().credentials.has(CAP_SYS_ADMIN); }

bool may_see(Thread& thread, const std::string& name) { return !name.starts_with("trusted.") || is_privileged(thread); }

// `wanted` is R_OK or W_OK. To a reader, what it may not have is not there.
Status check_can_use(Thread& thread, const Node& node, const std::string& name, int wanted) {
  const Credentials& who = thread.process().credentials;
  if (wanted == W_OK) {
    TRY(node.check_mount_is_writable());
  }
  const Errno refusal{wanted == W_OK ? EPERM : ENODATA};
  if (name.starts_with("trusted.") || name.starts_with("security.")) {
    return is_privileged(thread) || (wanted == R_OK && may_see(thread, name)) ? Status{} : refusal;
  }
  if (name.starts_with("system.posix_acl_") && wanted == R_OK) {
    return {};
  }
  if (!name.starts_with("user.")) {
    return Errno{EOPNOTSUPP};
  }
  const bool is_guarded =
      wanted == W_OK && node.is_folder() && (node.attributes().mode & S_ISVTX) != 0 && !node.owned_by(who);
  if ((node.type() != S_IFREG && !node.is_folder()) || is_guarded) {
    return refusal;
  }
  TRY(node.check_access(who, wanted));
  return node.mount() == Mount::kProc ? Errno{EOPNOTSUPP} : name == "user." ? Errno{EINVAL} : Status{};
}

bool has_attribute(const Node& node, const std::string& name) {
  return node.extras_if_any() != nullptr && node.extras_if_any()->extended_attributes.contains(name);
}

// A size of zero asks only for the length.
SyscallResult answer(const std::string& text, UserBytes buffer, size_t size) {
  if (size != 0 && !text.empty()) {
    TRY(text.size() <= size ? machine::copy_to_user(buffer.address, as_view(text)) : Errno{ERANGE});
  }
  return std::ssize(text);
}

template <FindNode kFind>
SyscallResult sys_setxattr(Thread& thread, uint64_t subject, UserString name_pointer, UserBytes bytes, size_t size,
                           int flags) {
  TRY(check_flags(flags, XATTR_CREATE | XATTR_REPLACE));
  const std::shared_ptr<Node> node = TRY(kFind(thread, subject));
  const std::string name = TRY(read_name(name_pointer));
  if (size > XATTR_SIZE_MAX) {
    return Errno{E2BIG};
  }
  Bytes value(size);
  TRY(UserBuffer(bytes, size).copy_in(value));
  TRY(check_can_use(thread, *node, name, W_OK));
  if (const bool exists = has_attribute(*node, name); (flags & (exists ? XATTR_CREATE : XATTR_REPLACE)) != 0) {
    return Errno{exists ? EEXIST : ENODATA};
  }
  node->drive().journal().note_extended_attribute(*node, name);
  node->extras().extended_attributes[name] = as_text(value);
  node->set_attributes(node->attributes());
  return 0;
}

template <FindNode kFind>
SyscallResult sys_getxattr(Thread& thread, uint64_t subject, UserString name_pointer, UserBytes buffer, size_t size) {
  const std::shared_ptr<Node> node = TRY(kFind(thread, subject));
  const std::string name = TRY(read_name(name_pointer));
  TRY(check_can_use(thread, *node, name, R_OK));
  return has_attribute(*node, name) ? answer(node->extras().extended_attributes[name], buffer, size) : Errno{ENODATA};
}

template <FindNode kFind>
SyscallResult sys_listxattr(Thread& thread, uint64_t subject, UserBytes buffer, size_t size) {
  const std::shared_ptr<Node> node = TRY(kFind(thread, subject));
  std::string names;
  if (const NodeExtras* extras = node->extras_if_any()) {
    for (const auto& [name, value] : extras->extended_attributes) {
      if (may_see(thread, name)) {
        names.append(name).push_back('\0');
      }
    }
  }
  return answer(names, buffer, size);
}

template <FindNode kFind>
SyscallResult sys_removexattr(Thread& thread, uint64_t subject, UserString name_pointer) {
  const std::shared_ptr<Node> node = TRY(kFind(thread, subject));
  const std::string name = TRY(read_name(name_pointer));
  TRY(check_can_use(thread, *node, name, W_OK));
  if (!has_attribute(*node, name)) {
    return Errno{ENODATA};
  }
  node->drive().journal().note_extended_attribute(*node, name);
  node->extras().extended_attributes.erase(name);
  node->set_attributes(node->attributes());
  return 0;
}

template <FindNode kFind>
void add_form(SyscallTable& table, int set, int get, int list, int remove) {
  table.add<sys_setxattr<kFind>>(set);
  table.add<sys_getxattr<kFind>>(get);
  table.add<sys_listxattr<kFind>>(list);
  table.add<sys_removexattr<kFind>>(remove);
}

}  // namespace

void add_extended_attribute_calls(SyscallTable& table) {
  add_form<by_path>(table, SYS_setxattr, SYS_getxattr, SYS_listxattr, SYS_removexattr);
  add_form<by_link>(table, SYS_lsetxattr, SYS_lgetxattr, SYS_llistxattr, SYS_lremovexattr);
  add_form<by_descriptor>(table, SYS_fsetxattr, SYS_fgetxattr, SYS_flistxattr, SYS_fremovexattr);
}

}  // namespace simclock::kernel
