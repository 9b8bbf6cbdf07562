// The part of a worker's saves that its language's binding fills. See polder/binding.hpp.
#pragma once

#include <functional>
#include <optional>

#include "worker/saves/chain_builder.hpp"
#include "worker/saves/control_spaces.hpp"
#include "worker/saves/page_spaces.hpp"

namespace polder::worker {

class BindingSpace {
 public:
  void set_fill(std::function<std::string()> fill) { fill_ = std::move(fill); }
  PageSpaces& pages() { return pages_; }

  void take_from(Snapshot& state) {
    pages_.take_from(state);
    if (auto space = state.extract(space_id(ControlSpace::kBinding)))
      chain_ = std::move(space.mapped());
  }
  std::optional<std::string> saved() const {
    return chain_ ? std::optional(load_string(*chain_)) : std::nullopt;
  }

  void save(Snapshot& state, Allocator& allocator) {
    if (!fill_) return;
    if (!chain_) chain_.emplace();
    store_string(*chain_, fill_(), allocator);
    state[space_id(ControlSpace::kBinding)] = *chain_;
    pages_.save(state, allocator);
  }

 private:
  std::function<std::string()> fill_;
  std::optional<Chain> chain_;  // of the newest save, with which the next shares its pages
  PageSpaces pages_;
};

}  // namespace polder::worker
