#include "zarr/withdrawal.hpp"

#include <nlohmann/json.hpp>

#include "zarr/files.hpp"

namespace polder::zarr {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;

// Null if the file is missing or is no JSON.
Json read_json(const fs::path& path) {
  Json content = Json::parse(read_file(path).value_or(""), nullptr, false);
  return content.is_discarded() ? Json() : content;
}

// False if that description has no more frames than so many.
bool shorten(Json& content, const Json::json_pointer& description, Index count) {
  const Json::json_pointer frames = description / "shape" / 0;
  if (!content.contains(frames) || content.at(frames) <= count) return false;
  content.at(frames) = count;
  return true;
}

void shorten_array(const fs::path& array, Index count, const Rewrite& rewrite) {
  Json description = read_json(array / ".zarray");
  if (shorten(description, Json::json_pointer(), count))
    rewrite(array / ".zarray", description.dump(2));
}

// A summary, which xarray would trust.
fs::path summary_of(const fs::path& array) { return array.parent_path() / ".zmetadata"; }

}  // namespace

Index shown_frames(const fs::path& array) {
  const Json description = read_json(array / ".zarray");
  const Json::json_pointer frames("/shape/0");
  return description.contains(frames) ? description.at(frames).get<Index>() : 0;
}

void hide_array(const fs::path& array) {
  remove_file(summary_of(array));
  remove_file(array / ".zarray");
}

void hide_frames(const fs::path& array, Index count, const Rewrite& rewrite) {
  remove_file(summary_of(array));
  shorten_array(array, count, rewrite);
}

void hide_frames_and_their_axis(const fs::path& array, Index count, const Rewrite& rewrite) {
  std::vector<std::string> names{array.filename()};
  const Json attributes = read_json(array / ".zattrs");
  const Json::json_pointer axis("/_ARRAY_DIMENSIONS/0");
  if (attributes.contains(axis) && attributes.at(axis).is_string())
    names.push_back(attributes.at(axis));
  Json summary = read_json(summary_of(array));
  bool has_changed = false;
  for (const std::string& name : names)
    has_changed |= shorten(summary, Json::json_pointer("/metadata") / (name + "/.zarray"), count);
  if (has_changed) rewrite(summary_of(array), summary.dump(2));
  for (const std::string& name : names) shorten_array(array.parent_path() / name, count, rewrite);
}

}  // namespace polder::zarr
