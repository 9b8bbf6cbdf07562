// Names for what a Job declares. They are cheap to copy, and hold no data themselves.
#pragma once

#include "polder/core.hpp"

namespace polder {

// A value that can be saved and sent as its bytes. It must hold no pointers, and a struct should
// have no padding, whose bytes could differ in a replay.
template <class T>
concept Plain = std::is_trivially_copyable_v<T> && !std::is_pointer_v<T> && alignof(T) <= 64;

// A 32- or 64-bit integer or float.
template <class T>
concept Number = core::element_of<T>()
.type != core::Type::kPlain;

// One end of a transfer.
template <Plain T, std::size_t N>
struct Part {
  core::TransferEnd end;
};

// An array that starts as all zero bytes. Pages that are never written cost nothing.
template <Plain T, std::size_t N = 1>
struct Array {
  core::ArrayId id{};

  // A box of a job array.
  Part<T, N> part(const Box<N>& box) const { return {{id, -1, core::widen(box)}}; }
  // A box of one pod's copy of a pod array.
  Part<T, N> part(int pod, const Box<N>& box) const { return {{id, pod, core::widen(box)}}; }
};

// One value that is private to each worker, and survives rollbacks.
template <Plain T>
struct State {
  core::StateId id{};
};

// Private state that grows and shrinks.
template <Plain T>
struct List {
  core::StateId id{};
};

template <Plain T>
struct Mailbox {
  core::MailboxId id{};
};

template <Plain T>
struct Message {
  int from = 0;
  T value;
};

// All that one worker has sent, in order.
template <Plain T>
struct Run {
  int from = 0;
  std::vector<T> values;
};

// Parameters that take their types from the handle beside them, so that `{y, x}`, `1` or a vector
// converts as it should.
template <class T>
using Value = std::type_identity_t<T>;
template <class T>
using Values = std::type_identity_t<std::span<const T>>;

}  // namespace polder
