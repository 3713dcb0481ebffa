#pragma once

#include <cerrno>
#include <optional>
#include <type_traits>
#include <utility>
#include <variant>

namespace simclock {

// A Linux error number, for a guest.
struct Errno {
  int code;
};

template <class T>
class [[nodiscard]] Result {
 public:
  Result() requires std::is_same_v<T, std::monostate> : value_(T{}) {}
  template <class U = T>
  requires std::is_convertible_v<U, T> Result(U&& value)  // NOLINT(bugprone-forwarding-reference-overload)
      : value_(std::forward<U>(value)) {}
  Result(Errno error) : error_(error) {}

  explicit operator bool() const { return value_.has_value(); }
  T& operator*() { return *value_; }
  const T& operator*() const { return *value_; }
  T* operator->() { return &*value_; }
  const T* operator->() const { return &*value_; }
  [[nodiscard]] Errno error() const { return error_; }
  [[nodiscard]] bool is(int code) const { return error_.code == code; }

 private:
  std::optional<T> value_;
  Errno error_{0};
};

// Success (`return {};`) or an error.
using Status = Result<std::monostate>;

}  // namespace simclock

// Yields a Result's value, or returns its error from the enclosing function.
#define TRY(...)                    \
  ({                                \
    auto try_result = __VA_ARGS__;  \
    if (!try_result) [[unlikely]] { \
      return try_result.error();    \
    }                               \
    std::move(*try_result);         \
  })
