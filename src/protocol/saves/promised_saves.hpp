// A member's word on what its pod may have *promised*: counted, or announced to the root as a line.
// It outlasts views and leaders, and tells a new leader whether former members are worth a wait.
// A leader promises a save only once every member has reported all its images of that.
#pragma once

#include "protocol/saves/image_store.hpp"

namespace polder {

class PromisedSaves {
 public:
  PromisedSaves(const ImageStore& image_store, bool is_newcomer)
      : image_store_(image_store), newest_(is_newcomer ? kAnySave : 0) {}

  void note_first_orders(const Orders::Standing& orders);
  // For each report.
  std::uint64_t vouch();

 private:
  const ImageStore& image_store_;
  std::uint64_t newest_;
};

}  // namespace polder
