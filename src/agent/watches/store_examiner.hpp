// Tells the protocol how the control store is, as this machine sees it.
#pragma once

#include "control/control.hpp"
#include "protocol/io.hpp"

namespace polder {

class StoreExaminer {
 public:
  void note_choice(bool is_chosen_keeper) { is_chosen_keeper_ = is_chosen_keeper; }

  // None if it is as the protocol last heard.
  std::optional<StoreHealth> examine(const Control& control) {
    const bool matters = is_chosen_keeper_ || control.keeps_store();
    const StoreHealth health = control.has_lost_keepers()        ? StoreHealth::kLost
                               : control.is_down()               ? StoreHealth::kDown
                               : matters && !control.is_healed() ? StoreHealth::kFragile
                                                                 : StoreHealth::kSound;
    return std::exchange(health_, health) == health ? std::nullopt : std::optional(health);
  }

 private:
  bool is_chosen_keeper_ = false;
  StoreHealth health_{};
};

}  // namespace polder
