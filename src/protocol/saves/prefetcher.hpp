// A spare fetches the image of a suspect's seat while the witnesses are still being heard. If it is
// then given that seat, its workers start as soon as the survivors' do.
#pragma once

#include "protocol/saves/copier.hpp"

namespace polder {

class Prefetcher {
 public:
  Prefetcher(Context& context, Copier& copier) : context_(context), copier_(copier) {}

  void receive(const Letter& letter);
  void think();

  // The image, if it has come whole. One that is still on its way is the copier's to finish.
  std::optional<std::pair<Item, Frame>> take();

 private:
  void give_up();

  Context& context_;
  Copier& copier_;
  std::optional<Item> wanted_;
  Time warned_;
  std::optional<Frame> image_;
};

}  // namespace polder
