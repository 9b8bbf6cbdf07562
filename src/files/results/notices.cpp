#include "files/results/notices.hpp"

#include <fmt/core.h>

#include <random>
#include <utility>

#include "files/results/books.hpp"

namespace polder::results {

namespace fs = std::filesystem;

void Batch::add(const std::string& path, const Notice& notice) {
  Notice& known = notices.try_emplace(path, notice).first->second;
  if (precedes(notice.place, known.place)) return;
  Notice earlier = std::exchange(known, notice);
  if (!precedes(earlier.place, notice.place)) known.seals.merge(earlier.seals);
}

void Batch::add(const Stay& stay) {
  Stay& known = stays.try_emplace(stay.machine, stay).first->second;
  if (known.edition < stay.edition) known = stay;
}

void Batch::add(const Batch& other) {
  for (const auto& [path, notice] : other.notices) add(path, notice);
  for (const auto& [machine, stay] : other.stays) add(stay);
  add_arrivals(arrivals, other.arrivals);
  for (const auto& [visitor, visit] : other.visits) {
    for (const FileTime time : {visit.from, visit.until}) visits[visitor].include(time);
  }
  is_last |= other.is_last;
  fates.add(other.fates);
  custody.add(other.custody);
}

const Notice* Batch::find(std::string_view path) const {
  const Notice* latest = nullptr;
  for (; !notices.empty() && path.starts_with('/'); path = path.substr(0, path.rfind('/'))) {
    const auto found = notices.find(std::string(path));
    if (found != notices.end() && (!latest || precedes(latest->place, found->second.place)))
      latest = &found->second;
  }
  return latest;
}

fs::path post_batch(const fs::path& inbox, const Batch& batch) {
  std::random_device random;
  fs::path file = inbox / fmt::format("{:08x}{:08x}", random(), random());
  post(file, batch);
  return file;
}

Batch read_batches(const std::vector<fs::path>& files) {
  Batch all;
  for (const fs::path& file : files) all.add(load<Batch>(file).value_or(Batch()));
  return all;
}

void remove_batches(const std::vector<fs::path>& files) {
  std::error_code gone;
  for (const fs::path& file : files) fs::remove(file, gone);
}

}  // namespace polder::results
