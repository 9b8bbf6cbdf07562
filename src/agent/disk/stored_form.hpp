// A record and a save's label as files hold them: with named fields, so that a later release can
// add some. docs/formats.md lists them.
#pragma once

#include <filesystem>

#include "agent/disk/folder.hpp"
#include "model/frame.hpp"
#include "protocol/messages/records.hpp"

namespace polder {

class Reserve;

// Where and how a folder's next record is to be written.
struct RecordPlace {
  std::filesystem::path path;
  std::string label;
};

RecordPlace place_for(const DiskRecord& record, const std::filesystem::path& directory);

// As in frame_file.hpp, these block and throw.
void write_record_file(const std::filesystem::path& path, const DiskRecord& record,
                       std::string_view label = kRecordFile, Reserve* reserve = nullptr);
void write_save_file(const std::filesystem::path& path, const SaveFile& file, const Frame& image);

// These also read format 1.
DiskRecord read_record_file(const std::filesystem::path& path);
SaveFile read_save_label(const std::filesystem::path& path);

}  // namespace polder
