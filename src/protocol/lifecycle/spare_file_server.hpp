// A spare's disk may hold files of the save that its run resumes from. This hands them out.
#pragma once

#include "protocol/saves/image_store.hpp"

namespace polder {

class SpareFileServer {
 public:
  SpareFileServer(Context& context, Copier& copier, const std::vector<SaveFile>& files)
      : copier_(copier), image_store_(context, copier_, std::nullopt, files) {}

  void receive(const Letter& letter) {
    if (const auto* want = std::get_if<WantImage>(&letter.message)) {
      image_store_.serve(letter.from, want->item);
    } else if (const auto* fetch = std::get_if<Fetch>(&letter.message)) {
      copier_.serve(letter.from, *fetch);
    }
  }

  ImageStore& image_store() { return image_store_; }

 private:
  Copier& copier_;
  ImageStore image_store_;
};

}  // namespace polder
