// Any bytes, in a file of any format whose checksums hold, are read as a record and as a save's
// label, or are Malformed.
#include "agent/disk/stored_form.hpp"
#include "harness.hpp"
#include "os/files/files.hpp"
#include "os/files/frame_file.hpp"

using namespace polder;

namespace {

// See docs/formats.md.
constexpr std::size_t kVersionAt = 8;
constexpr std::size_t kFrontChecksumAt = 88;

void set_version(const std::filesystem::path& path, char version) {
  std::string file = read_file(path);
  file[kVersionAt] = version;
  const Digest checksum = digest_of(std::as_bytes(std::span(file).first(kFrontChecksumAt)));
  std::ofstream(path) << file.replace(kFrontChecksumAt, sizeof checksum, encode(checksum).header);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const fuzz::Folder folder;
  const std::filesystem::path record = folder.path() / "record";  // a label of format 1 needs it
  const std::filesystem::path save = folder.path() / "saves/file";
  const std::string bytes(fuzz::text_of(data, size));
  create_directories(save.parent_path());
  write_frame_file(record, bytes, {bytes, {}});
  create_hard_link(record, save);
  for (const char version : {'\3', '\2', '\1'}) {
    set_version(record, version);
    fuzz::passes<Malformed>([&] { read_record_file(record); });
    fuzz::passes<Malformed>([&] { read_save_label(save); });
  }
  return 0;
}
