#include "cluster/migration/old_dates.hpp"

#include <fmt/format.h>

#include <fstream>
#include <sstream>

namespace flood::migration {

// A date's chunk has the bytes of its time's.
FrameStore with_earlier_dates(const FrameStore& store) {
  auto describe = [store, next = Index{0}](Index frame, double time,
                                           const std::string& zarray) mutable {
    StoreFiles files = store.describe(frame, time, zarray);
    const auto date_of = [](Index number) { return fmt::format("date/{}", number); };
    if (std::ranges::count(files, date_of(frame), &StoreFiles::value_type::first) == 0)
      return files;
    while (next < frame && exists(store.folder / date_of(next))) ++next;
    StoreFiles dates;
    for (Index number = next; number < frame; ++number) {
      if (exists(store.folder / date_of(number))) continue;
      if (const std::ifstream chunk(store.folder / fmt::format("time/{}", number)); chunk)
        dates.emplace_back(date_of(number), (std::ostringstream() << chunk.rdbuf()).str());
    }
    files.insert(files.begin(), dates.begin(), dates.end());
    return files;
  };
  return {store.folder, std::move(describe)};
}

}  // namespace flood::migration
