// The bytes of one private state, list or mailbox.
#pragma once

#include <string>
#include <utility>

#include "model/operations.hpp"
#include "polder/core.hpp"
#include "worker/saves/chain_builder.hpp"

namespace polder::worker {

// What load_string() reads as the parts, end to end. It shares the pieces that have not changed
// since `earlier`.
Chain chain_of(std::span<const Bytes> parts, Allocator& allocator, const Chain& earlier = {});
void load_into(core::Keepsake& keepsake, const Chain& chain);

class PrivateBytes {
 public:
  PrivateBytes(std::string_view name, core::Element element, Bytes initial)
      : name_(name), element_(element), bytes_(chars_in(initial)) {}

  const std::string& name() const { return name_; }
  const core::Element& element() const { return element_; }
  Bytes bytes() const { return bytes_in(bytes_); }
  std::string& edit() {
    dirty_ = true;
    return bytes_;
  }

  // From now on the bytes are the keepsake's, and exist only in saves.
  void stand_for(std::weak_ptr<core::Keepsake> keepsake) { keepsake_ = std::move(keepsake); }
  std::shared_ptr<const core::Keepsake> keepsake() const { return keepsake_.lock(); }

  Chain snapshot(Allocator& allocator) {
    if (const auto keepsake = keepsake_.lock())
      return chain_ = chain_of(keepsake->save(), allocator, chain_);
    if (std::exchange(dirty_, false)) store_string(chain_, bytes_, allocator);
    return chain_;
  }
  void restore(Chain chain) {
    chain_ = std::move(chain);
    if (const auto keepsake = keepsake_.lock()) return load_into(*keepsake, chain_);
    bytes_ = load_string(chain_);
    dirty_ = false;
  }

 private:
  std::string name_;
  core::Element element_;
  std::string bytes_;
  bool dirty_ = true;
  Chain chain_;
  std::weak_ptr<core::Keepsake> keepsake_;
};

}  // namespace polder::worker
