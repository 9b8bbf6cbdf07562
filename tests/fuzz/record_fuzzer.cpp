// Any bytes, in a file of any format whose checksums hold, are read as a record and as a save's
// label, or are Malformed.
#include <unistd.h>

#include <fstream>

#include "agent/disk/stored_form.hpp"
#include "model/codec.hpp"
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

void read_or_refuse(auto read, const std::filesystem::path& path) try {
  read(path);
} catch (const Malformed&) {
  return;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::filesystem::path folder = "/dev/shm/polder-record-" + std::to_string(::getpid());
  const std::filesystem::path record = folder / "record";  // a label of format 1 depends on it
  const std::string bytes(reinterpret_cast<const char*>(data), size);
  create_directories(folder / "saves");
  write_frame_file(record, bytes, {bytes, {}});
  create_hard_link(record, folder / "saves/file");
  for (const char version : {'\3', '\2', '\1'}) {
    set_version(record, version);
    read_or_refuse(read_record_file, record);
    read_or_refuse(read_save_label, folder / "saves/file");
  }
  remove_all(folder);
  return 0;
}
